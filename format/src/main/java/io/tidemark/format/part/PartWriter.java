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
import java.util.Optional;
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
            long rowsEndNanos = scheduler.nanoTime();
            TableSpec spec = scheduler.await(table);
            return finish(spec.id(), new UploadName(spec.instant(), unique), count, sidecar, file, upload)
                    .storedIn(scheduler.since(rowsEndNanos))
                    .toString();
        }
    }

    /** Each of the two objects is encoded and stored by a thread of its own. They meet only to pass on the file's size. */
    private PartToken finish(
            String tableId,
            UploadName name,
            int rows,
            SidecarBuilder sidecar,
            @Nullable ParquetWriter file,
            Upload upload) {
        CompletableFuture<Optional<ParquetSource>> encoded = new CompletableFuture<>();
        CompletableFuture<PartToken> stored = scheduler.fork(() -> {
            Map<Long, byte[]> sections = rows == 0 ? Map.of() : sidecar.finish();
            Optional<ParquetSource> data = scheduler.await(encoded);
            PartToken token =
                    new PartToken(tableId, name, data.map(ParquetSource::size).orElse(0L));
            int footerChecksum = data.map(ParquetSource::footerChecksum).orElse(0);
            store.put(token.sidecarLocation(), new Sidecar(rows, token.dataSize(), footerChecksum, sections).encode());
            return token;
        });
        try {
            encoded.complete(
                    Optional.ofNullable(file).map(writer -> writer.finish(PartToken.dataLocation(tableId, name))));
        } finally {
            // Frees the other thread if encoding failed.
            encoded.cancel(false);
        }
        if (file != null) {
            upload.finish();
        }
        return scheduler.await(stored);
    }

    private static int countRow(int earlierRows) {
        if (earlierRows == MAX_ROWS) {
            throw ErrorCode.TOO_LARGE.error(
                    "Cannot write a part of more than " + MAX_ROWS + " rows. Split its rows over several parts.");
        }
        return earlierRows + 1;
    }
}
