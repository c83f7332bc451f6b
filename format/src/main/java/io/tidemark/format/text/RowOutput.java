package io.tidemark.format.text;

import io.tidemark.core.Scheduler;
import io.tidemark.format.schema.Column;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;

/**
 * Writes rows to a stream, which it never closes. JSON and Parquet lack their ends until {@link #finishWith}. A failure of
 * the stream is an {@link UncheckedIOException}.
 */
public interface RowOutput {
    /** A server writes many lookups at once, and each holds its row group. */
    long SHORT_GROUP_BYTES = 8 << 20;

    static RowOutput open(MediaType type, OutputStream output, List<Column> columns, long instant) {
        return open(type, output, columns, instant, CsvOptions.DEFAULT);
    }

    static RowOutput open(MediaType type, OutputStream output, List<Column> columns, long instant, CsvOptions options) {
        return switch (type) {
            case JSON -> JsonOutput.document(output, columns, instant, false);
            case JSON_LINES -> JsonOutput.lines(output, columns);
            case CSV -> new CsvOutput(output, columns, options);
            case PARQUET -> new ParquetOutput(output, columns, SHORT_GROUP_BYTES);
            case ARROW -> new ArrowOutput(output, columns);
        };
    }

    /** As {@link MediaType#EXACT_JSON}. */
    static RowOutput openExactJson(OutputStream output, List<Column> columns, long instant) {
        return JsonOutput.document(output, columns, instant, true);
    }

    /** For long answers. The caller must not change a row once it is written. */
    static RowOutput openParallel(
            MediaType type,
            OutputStream output,
            List<Column> columns,
            long instant,
            CsvOptions options,
            long groupBytes,
            Scheduler scheduler) {
        if (type == MediaType.PARQUET) {
            return new ParquetOutput(output, columns, groupBytes);
        }
        RowOutput plain = open(type, output, columns, instant, options);
        return plain instanceof TextOutput text ? new ParallelOutput(text, output, scheduler) : plain;
    }

    void write(Object[] row);

    /** What it has taken and even a flush cannot send on. */
    default long heldBytes() {
        return 0;
    }

    /** The heap that it takes for those. */
    default long memoryBytes() {
        return 0;
    }

    /** Sends on the rows so far, where the format allows it. */
    void flush();

    /** Ends the output. JSON has a place for the fields that follow the rows, such as {@code stats}, and Arrow for those of text. */
    void finishWith(Map<String, ?> fields);
}
