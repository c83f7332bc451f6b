package io.tidemark.node.http;

import io.tidemark.core.HeapAccount;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.query.Query;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.text.MediaType;
import io.tidemark.format.text.RowOutput;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Claims heap for reads. The figures are estimates from how far the engine reads ahead. */
public final class ReadMemory {
    private static final long MIB = 1 << 20;
    private static final int FEW_VALUES = 16;
    private static final long SEARCH_BYTES = 20 * MIB;
    private static final long SMALL_SORT_BYTES = MIB;
    private static final long COUNT_BYTES = 32 * MIB;
    private static final int ROWS_BETWEEN_MEASURES = 16;
    private static final int SMALL_ANSWER_ROWS = 1024;
    private static final int SMALL_ANSWER_BYTES = 128 << 10;
    private static final long SMALL_ANSWER_PAGE_BYTES = 4 * MIB;
    private static final long LARGE_ANSWER_BYTES = 48 * MIB;
    private static final long MOST_SCAN_BYTES = 160 * MIB;
    private static final long ROW_GROUP_BYTES = 96 * MIB;
    /** Several files at once, and their pages decoded. */
    private static final int SCAN_BYTES_PER_FILE_BYTE = 8;

    private ReadMemory() {}

    /** A lookup of a few values claims nothing, so that it never waits. */
    public static void reserveSearch(Exchange exchange, Fields request) {
        boolean few = request.value("equals").isPresent()
                || request.value("in")
                        .filter(values -> values.size() <= FEW_VALUES)
                        .isPresent();
        if (!few) {
            exchange.reserveMemory(HeapAccount.SEARCHES, SEARCH_BYTES);
        }
    }

    /** For the queries by which an engine's scan is planned. */
    public static Query.Memory ofPlan(Exchange exchange, TableState table) {
        return ofQuery(exchange, () -> reserveScan(exchange, table, MediaType.JSON, ReadOptions.LATEST));
    }

    /** For one query, on its request's thread. */
    public static Query.Memory ofQuery(Exchange exchange, Runnable reserveScan) {
        return new Query.Memory() {
            @Override
            public void forSearch(long keyBytes) {
                exchange.reserveMemory(HeapAccount.SEARCHES, SEARCH_BYTES + keyBytes);
            }

            @Override
            public void forScan() {
                reserveScan.run();
            }

            @Override
            public void forManyMatches() {
                exchange.stepAside();
                exchange.awaitMemory(HeapAccount.LARGE_READS, LARGE_ANSWER_BYTES);
            }

            @Override
            public void forSort(long bytes) {
                if (bytes > SMALL_SORT_BYTES) {
                    exchange.reserveMemory(HeapAccount.LARGE_READS, LARGE_ANSWER_BYTES + bytes);
                }
            }
        };
    }

    public static void reserveCount(Exchange exchange) {
        exchange.reserveMemory(HeapAccount.SEARCHES, COUNT_BYTES);
    }

    /** A lookup reads further ahead as its answer grows. */
    public static void followAnswer(Exchange exchange, long rows, long heldBytes, long pageBytes) {
        if (rows > SMALL_ANSWER_ROWS
                || exchange.bytesStreamed() + heldBytes > SMALL_ANSWER_BYTES
                || pageBytes > SMALL_ANSWER_PAGE_BYTES) {
            exchange.reserveMemory(HeapAccount.LARGE_READS, Math.max(LARGE_ANSWER_BYTES, pageBytes));
            exchange.releaseMemory(HeapAccount.SEARCHES);
        }
    }

    /** Of a scan's row groups. Their arrays may be twice as large. */
    public static long groupBytes(Exchange exchange) {
        return Math.min(ParquetWriter.GROUP_BYTES, exchange.sizeOf(HeapAccount.LARGE_READS) / 2);
    }

    /** What an output takes depends on the values, so it can outgrow any estimate. */
    public static void followOutput(Exchange exchange, long rows, RowOutput output) {
        long bytes = rows % ROWS_BETWEEN_MEASURES == 1 ? output.memoryBytes() : 0;
        if (bytes > SMALL_ANSWER_PAGE_BYTES) {
            exchange.requireMemoryForAnswer(bytes / MIB * MIB);
        }
    }

    public static void reserveScan(Exchange exchange, TableState table, MediaType format, ReadOptions options) {
        FileSet.Totals stored = table.files().stored();
        long reading =
                Math.min(MOST_SCAN_BYTES, SCAN_BYTES_PER_FILE_BYTE * stored.bytes() / Math.max(1, stored.files()));
        long writing = format == MediaType.PARQUET ? parquetBytes(table, options) : 0;
        exchange.reserveMemory(HeapAccount.LARGE_READS, reading + writing);
    }

    private static long parquetBytes(TableState table, ReadOptions options) {
        FileSet.Totals stored = table.files().stored();
        List<String> named = options.columns();
        List<Column> columns = named == null
                ? table.schema().columns()
                : named.stream()
                        .flatMap(name -> FieldPaths.named(table.schema(), name).stream())
                        .toList();
        return Math.min(ROW_GROUP_BYTES, 2 * stored.bytes())
                + ParquetWriter.pageBytes(columns, Math.min(stored.rows(), options.limit()));
    }

    public static void reserveVerify(Exchange exchange, TableState table) {
        exchange.reserveMemory(
                HeapAccount.LARGE_READS,
                Math.min(MOST_SCAN_BYTES, table.files().stored().bytes()));
    }
}
