package io.tidemark.engine.commit;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.merge.MergeRule;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Rank;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Values;
import io.tidemark.format.text.InputRules;
import io.tidemark.timeline.state.TableHeader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that one commit writes to a key that it updates. */
final class UpdatedKey {
    enum Kind {
        ROW,
        UPDATE,
        DELETE,
        RANKED_DELETE
    }

    /**
     * @param values for the columns that the table had when the commit was loaded
     * @param leftOut the ids of the fields that it does not name
     * @param guarded it must make no value null by leaving its field out, but for a whole column of an update
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Write(Kind kind, long rank, Object[] values, Set<Integer> leftOut, boolean guarded) {}

    final byte[] encoded;
    private final List<Write> writes = new ArrayList<>(1);

    UpdatedKey(byte[] encoded) {
        this.encoded = encoded;
    }

    void add(Write write) {
        writes.add(write);
    }

    long leastRank() {
        return writes.stream().mapToLong(Write::rank).min().orElseThrow();
    }

    /**
     * The row that the key ends with, if an update has made it. Otherwise the commit's other parts do the same without the updates.
     * Several, if that depends on which of the stored rows is taken.
     *
     * @param stored the live rows before the commit, and {@code marker} the rank of the key's greatest marker
     */
    List<Object[]> merge(TableHeader table, List<Object[]> stored, long marker) {
        if (stored.size() < 2) {
            return mergeInto(table, stored.isEmpty() ? null : stored.getFirst(), marker).stream()
                    .toList();
        }
        Set<@Nullable Object> seen = new HashSet<>();
        return stored.stream()
                .flatMap(one -> mergeInto(table, one, marker).stream())
                .filter(row -> seen.add(Values.comparable(Arrays.asList(row))))
                .toList();
    }

    static TidemarkException refuseToChoose(TableHeader table, Object[] row) {
        return refuse(
                table,
                row,
                "the table has several rows of that key, which differ in columns that the update does not set."
                        + " Write the whole row instead");
    }

    private Optional<Object[]> mergeInto(TableHeader table, Object @Nullable [] stored, long marker) {
        Schema schema = table.schema();
        MergeRule rule = new MergeRule(stored == null ? Rank.LEAST : rankOf(schema, stored), marker);
        Object[] row = stored;
        boolean updated = false;
        for (Write write : writes) {
            boolean admitted = switch (write.kind) {
                case ROW, UPDATE -> rule.admitsRow(write.rank);
                case DELETE -> rule.admitsDelete();
                case RANKED_DELETE -> rule.admitsDelete(write.rank);
            };
            if (admitted) {
                updated = write.kind == Kind.UPDATE;
                row = updated || write.kind == Kind.ROW ? applied(table, write, row) : null;
            }
        }
        return Optional.ofNullable(updated ? row : null);
    }

    static long rankOf(Schema schema, Object[] row) {
        return schema.ranked()
                ? Rank.of(schema.rankColumn(), row[schema.columns().indexOf(schema.rankColumn())])
                : Rank.LEAST;
    }

    private static Object[] applied(TableHeader table, Write write, Object @Nullable [] old) {
        List<Column> columns = table.schema().columns();
        Object[] row = Arrays.copyOf(write.values, columns.size());
        for (int i = 0; i < row.length; i++) {
            Column column = columns.get(i);
            boolean named = i < write.values.length && !write.leftOut.contains(column.id());
            if (old != null && !named && write.kind == Kind.UPDATE) {
                row[i] = old[i];
            } else if (old != null && write.guarded && (!named || column.type().nested())) {
                List<Column> lost = new LostValues(named ? write.leftOut : Set.of(column.id()))
                        .of(column, old[i], row[i])
                        .distinct()
                        .toList();
                if (!lost.isEmpty()) {
                    throw write.kind == Kind.ROW
                            ? InputRules.refuseMissing(
                                    table.name(), lost, "and one of those has values there, which would be lost")
                            : refuse(
                                    table,
                                    row,
                                    "it sets '" + column.name() + "' without its fields "
                                            + lost.stream().map(Column::name).toList()
                                            + ", whose values would be lost. An update replaces a whole column, so name all its fields");
                }
            }
            if (row[i] == null && column.required()) {
                throw refuse(
                        table,
                        row,
                        named
                                ? "it sets the required column '" + column.name() + "' to null"
                                : "the table has no row of that key, and a new one needs the required column '"
                                        + column.name() + "'");
            }
        }
        return row;
    }

    private static TidemarkException refuse(TableHeader table, Object[] row, String why) {
        List<Column> key = table.schema().keyColumns();
        Object[] values = key.stream()
                .map(column -> row[table.schema().columns().indexOf(column)])
                .toArray();
        return ErrorCode.INVALID.error(
                "Cannot update the key " + OfferedKeys.describe(key, values) + ": " + why + ". Nothing was changed.");
    }
}
