package io.tidemark.format.parquet;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.footer.FileSchema;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.parquet.write.FileWriter;
import io.tidemark.format.parquet.write.GroupWriter;
import io.tidemark.format.parquet.write.StoredTypes;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as plain Parquet, in small pages so that one row is cheap to fetch. Holds one row group in memory.
 * After an error the writer refuses all calls, so a file never has half a row. It does not close the stream.
 */
public final class ParquetWriter {
    public static final long GROUP_BYTES = 64 << 20;
    private static final int GROUP_ROWS = 1 << 20;

    /** Levels, values and a dictionary, in arrays that double. */
    private static final long PAGE_BYTES_PER_ROW = 64;

    private static final long MOST_PAGE_BYTES = 320 << 10;
    private static final int ENTRIES_PER_LIST = 16;

    private final List<Column> columns;
    private final List<SchemaElement> elements;
    private final FileSchema schema;
    private final FileWriter file;
    private final Binding binding;
    private final long groupBytes;
    private @Nullable GroupWriter group;
    private int rows;
    private boolean usable = true;

    public ParquetWriter(List<Column> columns, OutputStream out) {
        this(columns, out, GROUP_BYTES);
    }

    public ParquetWriter(List<Column> columns, OutputStream out, long groupBytes) {
        this(columns, out, groupBytes, Set.of());
    }

    /** @param fineTimes the ids of the timestamp fields that are stored as INT96, and so may have nanoseconds */
    public ParquetWriter(List<Column> columns, OutputStream out, Set<Integer> fineTimes) {
        this(columns, out, GROUP_BYTES, fineTimes);
    }

    private ParquetWriter(List<Column> columns, OutputStream out, long groupBytes, Set<Integer> fineTimes) {
        if (columns.isEmpty()) {
            throw ErrorCode.INVALID.error("Cannot write Parquet with no columns");
        }
        this.columns = List.copyOf(columns);
        this.elements = StoredTypes.elements(columns);
        elements.stream()
                .filter(element -> element.isSetField_id() && fineTimes.contains(element.getField_id()))
                .forEach(StoredTypes::declareAsInt96);
        this.binding = fineTimes.isEmpty()
                ? Binding.BY_FIELD_ID
                : Binding.BY_FIELD_ID.inspected(Binding.CUT_TIMES, false, false);
        this.schema = new FileSchema(elements);
        this.groupBytes = groupBytes;
        this.file = new FileWriter(out);
    }

    /**
     * About how much a writer holds for its columns' open pages, beside {@link #heldBytes} and however well they compress.
     */
    public static long pageBytes(List<Column> columns, long rows) {
        return columns.stream()
                .mapToLong(column -> pageBytes(column.type(), rows))
                .sum();
    }

    private static long pageBytes(Type type, long rows) {
        long entries = Math.min(rows, GROUP_ROWS) * ENTRIES_PER_LIST;
        if (type instanceof Type.Struct struct) {
            return pageBytes(struct.fields(), rows);
        }
        if (type instanceof Type.ListOf list) {
            return pageBytes(list.element().type(), entries);
        }
        if (type instanceof Type.MapOf map) {
            return pageBytes(List.of(map.key(), map.value()), entries);
        }
        return PAGE_BYTES_PER_ROW * Math.min(rows, MOST_PAGE_BYTES / PAGE_BYTES_PER_ROW);
    }

    /** Keeps no reference to the row or its values. */
    public void write(@Nullable Object[] row) {
        begin();
        if (row.length != columns.size()) {
            throw ErrorCode.INVALID.error(
                    "Invalid row: it has " + row.length + " values for " + columns.size() + " columns");
        }
        if (rows == Integer.MAX_VALUE) {
            throw ErrorCode.TOO_LARGE.error("Cannot write more than " + rows + " rows to one file");
        }
        if (group == null) {
            group = new GroupWriter(columns, schema);
        }
        group.write(row);
        rows++;
        if (group.rows() == GROUP_ROWS || heldBytes() >= groupBytes) {
            endGroup();
        }
        usable = true;
    }

    /** The size of the row group that has not been written yet. */
    public long heldBytes() {
        return group == null ? 0 : group.sizeInBytes();
    }

    /** All the heap that it takes, with its open pages and the footer so far. */
    public long memoryBytes() {
        return file.memoryBytes() + (group == null ? 0 : group.memoryBytes());
    }

    /** @param location where the caller stores the bytes */
    public ParquetSource finish(String location) {
        return finish(location, Map.of());
    }

    /** @param notes for the footer */
    public ParquetSource finish(String location, Map<String, String> notes) {
        return finish(location, notes, null);
    }

    /** @param original a lost file that this one is meant to equal, also if an earlier release wrote it */
    public ParquetSource finish(String location, Map<String, String> notes, @Nullable ParquetSource original) {
        begin();
        endGroup();
        try {
            Trailer trailer = file.finish(
                    location,
                    elements,
                    notes,
                    original == null ? null : tried -> tried.checksum() == original.footerChecksum());
            int length = trailer.bytes().length;
            return new ParquetSource(
                    location, trailer.start() + length, null, length, trailer.checksum(), rows, binding);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void begin() {
        if (!usable) {
            throw new IllegalStateException("This Parquet writer has finished or failed");
        }
        usable = false;
    }

    private void endGroup() {
        try {
            if (group != null) {
                group.finish(file);
                group = null;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
