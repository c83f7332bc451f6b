package io.tidemark.simulation.workload;

import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.simulation.world.Dice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows with few keys and values, so that they meet often. Each has a serial number, so no version passes for another. */
final class RowMaker {
    /** The first two have the same 48-bit hash, and so have the other two when each is joined with leg 0. */
    static final List<String> COLLIDING_IDS = List.of("a1071rl4qey", "aocumfvbiz", "bqqi571oas", "bnoinrg3jq");

    static final ColumnDefinition LOAD =
            new ColumnDefinition("load", "struct<code:string,parcels:list<struct<code:string,kg:long>>>", false);

    private static final List<String> CODES = Arrays.asList(null, "", "N1", "n1", "N 1", "n12", "É", "é");
    private static final List<String> TAGS =
            Arrays.asList(null, "", "N1", "n1", "N1 2", "N2", "é", "\uE000", "\uD840\uDC00");
    private static final int FIRST_COLUMNS = 5;

    private final Dice dice;
    private final List<String> ids = new ArrayList<>(COLLIDING_IDS);
    private final int mostRows;
    private long serial;

    RowMaker(Dice dice) {
        this.dice = dice;
        this.mostRows = dice.among(2, 4, 8);
        IntStream.range(0, dice.among(2, 10, 40)).forEach(i -> ids.add("k" + i));
    }

    List<Object[]> rows(Schema schema) {
        return Stream.generate(() -> row(schema))
                .limit(dice.between(1, mostRows))
                .toList();
    }

    List<Object[]> keys(Schema schema) {
        return rows(schema).stream()
                .map(row -> Arrays.copyOf(row, schema.key().size()))
                .toList();
    }

    /** Most have a time after the key. */
    List<Object[]> timedKeys(Schema schema) {
        return rows(schema).stream()
                .map(row -> new Object[] {row[0], dice.chance(0.8) ? row[1] : null})
                .toList();
    }

    /** The required columns, and some others. */
    List<Integer> columnsOfAnUpdate(Schema schema) {
        return IntStream.range(0, schema.columns().size())
                .filter(i -> schema.columns().get(i).required() || dice.nextBoolean())
                .boxed()
                .toList();
    }

    List<Object[]> updates(Schema schema, List<Integer> named) {
        return rows(schema).stream()
                .map(row -> IntStream.range(0, row.length)
                        .mapToObj(i -> named.contains(i) ? row[i] : null)
                        .toArray())
                .toList();
    }

    /** Time goes on, but events come shuffled and often tie. Some are very late, and a few are from a clock that is far ahead. */
    private int eventTime() {
        int now = (int) (serial / 6);
        return dice.chance(0.01) ? now + 1000 : dice.chance(0.15) ? dice.between(-5, now) : now - dice.between(0, 4);
    }

    private Object[] row(Schema schema) {
        Object[] row = Arrays.copyOf(
                new Object[] {dice.oneOf(ids), dice.between(0, 1), serial++, dice.oneOf(TAGS), load()},
                schema.columns().size());
        if (schema.ranked()) {
            row[1] = eventTime();
        }
        if (schema.columns().get(1).type() == Type.Primitive.LONG) {
            row[1] = ((Integer) row[1]).longValue();
        }
        for (int added = FIRST_COLUMNS; added < row.length; added++) {
            if (dice.chance(0.7)) {
                row[added] = dice.nextLong(-2, 3);
            }
        }
        return row;
    }

    private @Nullable Object load() {
        List<@Nullable Object> parcels = new ArrayList<>();
        for (int left = dice.between(0, 3); left > 0; left--) {
            parcels.add(struct("kg", dice.nextLong(0, 3)));
        }
        return struct("parcels", dice.chance(0.1) ? null : parcels);
    }

    private @Nullable Object struct(String field, @Nullable Object value) {
        Map<String, @Nullable Object> struct = new LinkedHashMap<>();
        struct.put("code", dice.oneOf(CODES));
        struct.put(field, value);
        return dice.chance(0.1) ? null : struct;
    }
}
