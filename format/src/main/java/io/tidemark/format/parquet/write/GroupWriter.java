package io.tidemark.format.parquet.write;

import io.tidemark.format.parquet.footer.FileSchema;
import io.tidemark.format.parquet.page.PlainValues;
import io.tidemark.format.schema.Column;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Buffers one row group, compressed. */
public final class GroupWriter {
    /** What a column needs only while it ends a page. They do that one at a time, so thousands need no more than one. */
    static final class Workspace {
        final Bytes body = new Bytes();
        final PlainValues values = new PlainValues();
        int[] ids = {};
        byte[] compressed = {};
    }

    private final LeafWriter[] leaves;
    private final FieldWriter[] fields;
    private int rows;

    public GroupWriter(List<Column> columns, FileSchema schema) {
        Workspace workspace = new Workspace();
        List<LeafWriter> writers = schema.leaves().stream()
                .map(leaf -> new LeafWriter(leaf, workspace))
                .toList();
        this.leaves = writers.toArray(LeafWriter[]::new);
        this.fields = new FieldWriter[columns.size()];
        Arrays.setAll(
                fields, i -> new FieldWriter(columns.get(i), schema.fields().get(i), "", writers));
    }

    public void write(@Nullable Object[] row) {
        for (int i = 0; i < fields.length; i++) {
            fields[i].write(row[i], 0);
        }
        rows++;
    }

    public int rows() {
        return rows;
    }

    public long sizeInBytes() {
        long bytes = 0;
        for (LeafWriter leaf : leaves) {
            bytes += leaf.sizeInBytes();
        }
        return bytes;
    }

    public long memoryBytes() {
        return Arrays.stream(leaves).mapToLong(LeafWriter::memoryBytes).sum();
    }

    public void finish(FileWriter file) throws IOException {
        for (LeafWriter leaf : leaves) {
            leaf.finish(file);
        }
        file.endGroup(rows);
    }
}
