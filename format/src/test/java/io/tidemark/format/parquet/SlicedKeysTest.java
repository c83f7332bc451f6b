package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row's entries come in slices, and are the same as if they came whole. */
class SlicedKeysTest {
    private static final Schema SCHEMA =
            Fixture.schema("depot string", "parcels list<struct<code:long,label:string>>", "n long");

    private final Fixture fixture = new Fixture();
    private final Random random = new Random(1);
    private final List<Object[]> rows = IntStream.of(0, 3, 16_384, 16_385, 0, 17, 90_000, 1, 0, 40_000)
            .mapToObj(length -> new Object[] {"d".repeat(random.nextInt(60)), parcels(length), (long) length})
            .toList();
    private final ParquetReader file = fixture.files.open(fixture.write("lists", SCHEMA.columns(), rows));

    @ParameterizedTest
    @ValueSource(strings = {"parcels[].code", "depot,parcels[].label", "parcels[].label,depot,parcels[].code"})
    void slicesAreSmallAndAddUpToTheRows(String texts) {
        IndexTerms terms = IndexTerms.parse(SCHEMA, List.of(texts.split(",")), "index");
        List<Column> carried = List.of(SCHEMA.column("depot"), SCHEMA.column("n"));
        KeyBatchBuilder keys = terms.keysOfRows(SCHEMA.columns(), new KeyBuffer());
        KeyBatchBuilder values = new KeyBatchBuilder(SCHEMA.columns(), carried);
        rows.forEach(keys::add);
        rows.forEach(values::add);
        List<String> whole = new ArrayList<>();
        new CoveringKeys(Allowance.CLAIMED)
                .join(keys.batch(), values.batch(), 0)
                .forEach(0, into(whole));
        List<String> withRepeats = new ArrayList<>();
        IntStream.range(0, rows.size()).forEach(i -> keys.visit(rows.get(i), i, into(withRepeats)));

        List<String> sliced = new ArrayList<>();
        terms.scan(file, carried).forEach(into(sliced));

        assertThat(sliced.equals(whole)).isTrue();
        assertThat(sliced.size()).isEqualTo(new HashSet<>(withRepeats).size());
        terms.scan(file, carried)
                .run(batch -> assertThat(batch.offsets()[batch.count()]).isLessThan(2 << 20));
    }

    @Test
    void aRefusalOfMemoryIsNeverTakenForDamageOrForAnUnreadableValue() {
        IndexTerms terms = IndexTerms.parse(SCHEMA, List.of("upper(parcels[].label)", "parcels[].code"), "index");
        List<Column> carried = List.of(SCHEMA.column("n"));
        Consumer<Allowance> scan = memory -> terms.scan(file, carried)
                .markingUnreadable(carried)
                .countedIn(memory)
                .run(batch -> {});
        AtomicInteger claims = new AtomicInteger();
        scan.accept(bytes -> claims.incrementAndGet());

        assertThat(claims.get()).isPositive();
        for (int granted = 0; granted < claims.get(); granted++) {
            AtomicInteger left = new AtomicInteger(granted);
            assertThatThrownBy(() -> scan.accept(bytes -> {
                        if (left.getAndDecrement() == 0) {
                            throw new NoRoomException(ErrorCode.UNAVAILABLE, "Not now");
                        }
                    }))
                    .isInstanceOf(NoRoomException.class);
        }
    }

    private List<Map<String, Object>> parcels(int length) {
        return random.ints(length, 0, Math.max(1, length))
                .mapToObj(i -> i % 50 == 0
                        ? Map.<String, Object>of()
                        : Map.<String, Object>of("code", (long) i, "label", "x".repeat(i % 200) + i % 1000))
                .toList();
    }

    private static KeyVisitor into(List<String> entries) {
        return (position, bytes, start, end) -> entries.add(position + " " + KeyDigest.of(bytes, start, end));
    }
}
