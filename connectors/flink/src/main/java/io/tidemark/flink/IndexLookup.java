package io.tidemark.flink;

import io.tidemark.client.Index;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.LogicalType;
import org.jspecify.annotations.Nullable;

/** Finds the rows of many keys by one lookup, and so at one instant. A key has a {@linkplain KeyTexts text} for each column. */
final class IndexLookup {
    private final Join join;
    private final Index index;
    private final List<String> terms;
    private final Read read;
    private final List<Column> columns;
    private final int[] keysInRow;
    private final int[] probeInKey;

    /** Throws unless an index fits the join, and the table has its columns. */
    IndexLookup(TidemarkClient client, Join join) {
        Table table = client.table(join.options().table());
        IndexChoice choice = IndexChoice.best(table.info(), join);
        List<String> names = join.row().getFieldNames();
        this.join = join;
        this.index = table.index(choice.index().name());
        this.terms = choice.index().columns();
        this.read = join.options().read().columns(names);
        this.keysInRow = join.keys().stream().mapToInt(names::indexOf).toArray();
        this.probeInKey = choice.keys().stream().mapToInt(join.keys()::indexOf).toArray();
        try (Rows none = index.lookup(Match.in(List.of()), read)) {
            this.columns = none.columns();
        }
        requireDeclaredTypes(columns);
    }

    /** Empty if no row can match. It shares no memory with Flink's row, which may be used again. */
    Optional<List<Object>> keyOf(GenericRowData values) {
        List<Object> key = new ArrayList<>(keysInRow.length);
        for (int i = 0; i < keysInRow.length; i++) {
            Object text = KeyTexts.ofFlinks(columns.get(keysInRow[i]).type(), values.getField(i));
            if (text == null) {
                return Optional.empty();
            }
            key.add(text);
        }
        return Optional.of(key);
    }

    Map<List<Object>, Collection<RowData>> find(Set<List<Object>> keys) {
        Map<List<Object>, Collection<RowData>> found = new HashMap<>();
        Set<List<Object>> probes = new HashSet<>();
        for (List<Object> key : keys) {
            found.put(key, new ArrayList<>(1));
            probes.add(IntStream.of(probeInKey)
                    .mapToObj(key::get)
                    .map(text -> text instanceof RawText ? RawText.bytesOf(text) : text)
                    .toList());
        }

        try (Rows rows = index.lookupExactText(Match.in(probes), read)) {
            if (!rows.hasExactText()) {
                throw join.refusal("its server is older than 0.5.0. Upgrade the servers.");
            }
            rows.indexTerms().ifPresent(this::requireProbedTerms);
            if (!rows.columns().equals(columns)) {
                requireDeclaredTypes(rows.columns());
            }
            for (Object[] row : rows) {
                List<@Nullable Object> key = keyIn(row);

                // Flink does not compare the keys again.
                Collection<RowData> matches = found.get(key);
                if (matches != null) {
                    requireDeclaredNulls(row);
                    matches.add(FlinkValues.rowOf(columns, row));
                }
            }
        }
        return found;
    }

    private List<@Nullable Object> keyIn(Object[] row) {
        List<@Nullable Object> key = new ArrayList<>(keysInRow.length);
        for (int position : keysInRow) {
            key.add(KeyTexts.ofOurs(columns.get(position).type(), row[position]));
        }
        return key;
    }

    private void requireProbedTerms(List<String> now) {
        if (!now.stream().limit(probeInKey.length).toList().equals(terms.subList(0, probeInKey.length))) {
            throw join.refusal("its index was on %s, and is now on %s. A restart chooses again.".formatted(terms, now));
        }
    }

    private void requireDeclaredTypes(List<Column> served) {
        for (int i = 0; i < served.size(); i++) {
            Column column = served.get(i);
            LogicalType wanted = FlinkValues.typeOf(column.type()).getLogicalType();
            LogicalType declared = join.row().getTypeAt(i);
            if (!declared.copy(true).equals(wanted)) {
                throw join.refusal("column '%s' is %s, so declare it as %s, not %s"
                        .formatted(column.name(), Types.name(column.type()), wanted, declared));
            }
        }
    }

    private void requireDeclaredNulls(@Nullable Object[] row) {
        for (int i = 0; i < row.length; i++) {
            if (row[i] == null && !join.row().getTypeAt(i).isNullable()) {
                throw join.refusal("column '" + columns.get(i).name() + "' is declared NOT NULL, but has a null");
            }
        }
    }
}
