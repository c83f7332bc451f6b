package io.tidemark.format.run;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Since;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to write an index's entries. The id is the plan's instant, so it is never reused.
 *
 * @param columns the fields of the {@link #terms}
 * @param included null unless it is a covering index, which is always sorted
 * @param functions of the terms, or null if none has any
 * @param keys of the terms that are values of maps, or null if none is
 */
public record IndexSpec(
        long id,
        Layout layout,
        List<Column> columns,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Included included,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<Integer, List<TextFunction>> functions,

        @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        Map<Integer, String> keys) {
    public IndexSpec(long id, Layout layout, List<Column> columns, @Nullable Included included) {
        this(id, layout, columns, included, null, null);
    }

    public IndexSpec(long id, Layout layout, List<Column> columns) {
        this(id, layout, columns, null);
    }

    public IndexSpec(long id, Layout layout, IndexTerms terms, @Nullable Included included) {
        this(
                id,
                layout,
                terms.fields(),
                included,
                terms.functions().isEmpty() ? null : terms.functions(),
                terms.keys().isEmpty() ? null : terms.keys());
    }

    public IndexTerms terms() {
        return new IndexTerms(columns, functions == null ? Map.of() : functions, keys == null ? Map.of() : keys);
    }

    /** Whether this index's keys are byte for byte those that commits carry. */
    public boolean encodesKeyOf(Schema schema) {
        return terms().encode(schema.key());
    }

    public boolean covering() {
        return included != null;
    }

    public List<Column> carried() {
        return included == null ? List.of() : included.carried();
    }

    /** The terms' values and then the carried columns. A column may be both. */
    public List<Column> entryColumns() {
        return Stream.concat(terms().values().stream(), carried().stream()).toList();
    }

    /** Whether entries give the exact values of all these columns. */
    public boolean holds(List<Column> wanted) {
        return wanted.stream().allMatch(column -> placeOf(column) >= 0);
    }

    /** The keys of a file's entries, in row order. */
    public KeyScan entries(ParquetReader file) {
        return terms().scan(file, carried());
    }

    /** What to look for in the runs, to find the entries of these keys. */
    public List<KeyRange> entryRanges(List<KeyRange> keys) {
        if (!covering()) {
            return keys;
        }
        List<KeyRange> entries = new ArrayList<>(keys);
        entries.replaceAll(CoveringKeys::entriesIn);
        return entries;
    }

    /** Where among the {@link #entryColumns} its exact value is, or -1. */
    int placeOf(Column column) {
        List<Column> all = entryColumns();
        return IntStream.range(0, layout == Layout.SORTED ? all.size() : 0)
                .filter(place -> all.get(place).id() == column.id()
                        && (place >= columns.size() || !Included.hasSignedZero(column)))
                .findFirst()
                .orElse(-1);
    }
}
