package io.tidemark.format.parquet.write;

import io.tidemark.format.parquet.footer.FileSchema;
import io.tidemark.format.schema.Column;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Buffers one row group, compressed. */
public final class GroupWriter {
    private final LeafWriter[] leaves;
    private final FieldWriter[] fields;
    private int rows;

    public GroupWriter(List<Column> columns, FileSchema schema) {
        List<LeafWriter> writers = schema.leaves().stream().map(LeafWriter::new).toList();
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

    public void finish(FileWriter file) throws IOException {
        for (LeafWriter leaf : leaves) {
            leaf.finish(file);
        }
        file.endGroup(rows);
    }
}
