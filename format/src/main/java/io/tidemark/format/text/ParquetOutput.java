package io.tidemark.format.text;

import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;

/** Rows as one Parquet file. */
final class ParquetOutput implements RowOutput {
    private final ParquetWriter file;

    ParquetOutput(OutputStream output, List<Column> columns, long groupBytes) {
        this.file = new ParquetWriter(columns, output, groupBytes);
    }

    @Override
    public void write(Object[] row) {
        file.write(row);
    }

    @Override
    public long heldBytes() {
        return file.heldBytes();
    }

    @Override
    public long memoryBytes() {
        return file.memoryBytes();
    }

    @Override
    public void flush() {
        // Parquet is of no use before its footer.
    }

    @Override
    public void finishWith(Map<String, ?> fields) {
        file.finish("output");
    }
}
