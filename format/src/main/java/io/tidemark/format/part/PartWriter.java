package io.tidemark.format.part;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Uploads one part: its data file and, in parallel, its {@link Sidecar}. Safe to share between threads. */
public final class PartWriter {
    /** Bounds the memory that a part's keys and entries take, in its writer and in the server that commits it. */
    public static final int MAX_ROWS = 1 << 23;

    private final ObjectStore store;
    private final Scheduler scheduler;

    public PartWriter(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    /** Returns the part's token. Each row holds the values of {@link PartKind#columns}. */
    public String write(TableSpec table, PartKind kind, Iterator<Object[]> rows) {
        return write(table.schema(), CompletableFuture.completedFuture(table), kind, rows);
    }

    /**
     * Begins to encode rows while the current spec is still on its way.
     *
     * @param schema that of the rows: the table's, or an earlier one
     */
    public String write(Schema schema, CompletableFuture<TableSpec> table, PartKind kind, Iterator<Object[]> rows) {
        List<Column> columns = kind.columns(schema);
        String unique = scheduler.uniqueName();
        CompletableFuture<String> location =
                table.thenApply(spec -> PartToken.dataLocation(spec.id(), new UploadName(spec.instant(), unique)));
        SidecarBuilder sidecar = new SidecarBuilder(scheduler, table, kind, columns);
        try (Upload upload = new DeferredUpload(scheduler, store, location)) {
            ParquetWriter file = kind == PartKind.ROWS && rows.hasNext() ? new ParquetWriter(columns, upload) : null;
            RowCheck check = new RowCheck(columns);
            int count = 0;
            while (rows.hasNext()) {
                Object[] row = check.copyOf(rows.next(), countRow(count++));
                sidecar.add(row);
                if (file != null) {
                    file.write(row);
                }
            }
            CompletableFuture<Map<Long, byte[]>> sections =
                    count == 0 ? CompletableFuture.completedFuture(Map.of()) : sidecar.finish();
            ParquetSource data = file == null ? null : file.finish(scheduler.await(location));
            TableSpec spec = scheduler.await(table);
            PartToken token =
                    new PartToken(spec.id(), new UploadName(spec.instant(), unique), data == null ? 0 : data.size());
            CompletableFuture<?> sidecarStored = putSidecar(token, count, data, sections);
            if (data != null) {
                upload.finish();
            }
            scheduler.await(sidecarStored);
            return token.toString();
        }
    }

    private CompletableFuture<?> putSidecar(
            PartToken token, int rows, @Nullable ParquetSource data, CompletableFuture<Map<Long, byte[]>> sections) {
        int footerChecksum = data == null ? 0 : data.footerChecksum();
        return scheduler.start(() -> store.put(
                token.sidecarLocation(),
                new Sidecar(rows, token.dataSize(), footerChecksum, scheduler.await(sections)).encode()));
    }

    private static int countRow(int earlierRows) {
        if (earlierRows == MAX_ROWS) {
            throw ErrorCode.TOO_LARGE.error(
                    "Cannot write a part of more than " + MAX_ROWS + " rows. Split its rows over several parts.");
        }
        return earlierRows + 1;
    }
}
