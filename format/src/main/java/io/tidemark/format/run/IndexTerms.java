package io.tidemark.format.run;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.HashSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What an index's keys are made of, and the only class that knows how a row becomes a key. Every term is a flat column, but
 * callers must not count on that: they ask for what is compared, what is read, or what equals a column of the table.
 */
public final class IndexTerms {
    private final List<Column> columns;

    private IndexTerms(List<Column> columns) {
        this.columns = columns;
    }

    public static IndexTerms of(List<Column> columns) {
        return new IndexTerms(columns);
    }

    /** Throws {@code invalid} unless the texts name terms of the schema. */
    public static IndexTerms parse(Schema schema, List<String> texts, String use) {
        if (texts.isEmpty() || new HashSet<>(texts).size() < texts.size()) {
            throw ErrorCode.INVALID.error("Invalid columns " + texts + ": name at least one, and each only once");
        }
        List<Column> columns = texts.stream().map(schema::column).toList();
        for (Column column : columns) {
            if (column.type().nested()) {
                throw ErrorCode.INVALID.error("Cannot " + use + " column '" + column.name() + "': it is nested");
            }
        }
        return new IndexTerms(columns);
    }

    public int size() {
        return columns.size();
    }

    /** As {@link #parse} takes them. */
    public List<String> texts() {
        return columns.stream().map(Column::name).toList();
    }

    /** The name and type of each term's value, which a condition is parsed by and an entry holds. */
    public List<Column> values() {
        return columns;
    }

    /** The table's columns that must be read to make a key. */
    public List<Column> sources() {
        return columns;
    }

    /** The first terms, as far as their values are a column's own, so that a filter on the one is a condition on the other. */
    public List<Column> leadingColumns() {
        return columns;
    }

    /** Whether the keys are byte for byte those of these columns. */
    public boolean encode(List<Integer> columnIds) {
        return columns.stream().map(Column::id).toList().equals(columnIds);
    }

    /** Whether two rows have one key just if they have one record key. */
    public boolean identifyRowsOf(Schema schema) {
        return schema.isKey(columns);
    }

    /** For {@link #values}. */
    public KeyEncoder encoder() {
        return new KeyEncoder(columns);
    }

    /** Makes the keys of rows of the input, which must have the {@link #sources}. */
    public KeyBatchBuilder keysOfRows(List<Column> input, KeyBuffer buffer) {
        return new KeyBatchBuilder(input, columns, buffer);
    }

    /** The keys of a file's rows, each followed by the carried columns. */
    public KeyScan scan(ParquetReader file, List<Column> carried) {
        return file.entries(columns, carried);
    }

    /** The same terms, of columns that were renamed or widened. */
    public IndexTerms withSources(UnaryOperator<Column> now) {
        return new IndexTerms(columns.stream().map(now).toList());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IndexTerms terms && columns.equals(terms.columns);
    }

    @Override
    public int hashCode() {
        return columns.hashCode();
    }

    @Override
    public String toString() {
        return texts().toString();
    }
}
