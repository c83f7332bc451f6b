package io.tidemark.format.part;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ObjectStore;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Uploads one part: its data file and, in parallel, its {@link Sidecar}. Safe to share between threads. */
public final class PartWriter {
    /** Bounds the memory that a part's keys and entries take, in its writer and in the server that commits it. */
    public static final int MAX_ROWS = 1 << 23;

    /** @param movable the file's bytes, if they are to be stored together with the sidecar */
    private record Encoded(
            Optional<ParquetSource> data,
            Optional<byte[]> movable,
            Omissions omissions,
            Optional<Ranks> ranks,
            CoarseNumbers ofDeletes) {}

    private final ObjectStore store;
    private final Scheduler scheduler;

    public PartWriter(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    /** Returns the part's token. Each row holds the values of {@link PartKind#columns}. */
    public String write(TableSpec table, PartKind kind, Iterator<Object[]> rows) {
        return write(table, kind, rows, new Omissions(), 0);
    }

    /** @param earlierRows of the same upload, which count in its limit and in the numbers of bad rows */
    String write(TableSpec table, PartKind kind, Iterator<Object[]> rows, Omissions omissions, int earlierRows) {
        return write(table.schema(), CompletableFuture.completedFuture(table), kind, rows, omissions, earlierRows);
    }

    /**
     * Begins to encode rows while the current spec is still on its way.
     *
     * @param schema that of the rows: the table's, or an earlier one
     */
    public String write(
            Schema schema,
            CompletableFuture<TableSpec> table,
            PartKind kind,
            Iterator<Object[]> rows,
            Omissions omissions) {
        return write(schema, table, kind, rows, omissions, 0);
    }

    private String write(
            Schema schema,
            CompletableFuture<TableSpec> table,
            PartKind kind,
            Iterator<Object[]> rows,
            Omissions omissions,
            int earlierRows) {
        List<Column> columns = kind.columns(schema);
        Placement placement = new Placement(store, scheduler, kind);
        CompletableFuture<UploadName> name = table.thenApply(placement::choose);
        CompletableFuture<String> location =
                table.thenCombine(name, (spec, chosen) -> new TablePaths(spec.id()).upload(chosen, "parquet"));
        // Each of the two objects is encoded and stored by one thread.
        // They meet only to pass on the rows and the file's size.
        CompletableFuture<Encoded> encoded = new CompletableFuture<>();
        try (RowFeed feed = new RowFeed(scheduler);
                DeferredUpload upload = new DeferredUpload(scheduler, store, location)) {
            CompletableFuture<PartToken> stored = scheduler.fork(() -> {
                TableSpec spec = scheduler.await(table);
                SidecarBuilder sidecar = new SidecarBuilder(spec, kind, columns);
                feed.read(sidecar::add);
                return storeSidecar(placement, spec, scheduler.await(name), sidecar, columns, encoded);
            });
            ParquetWriter file = !kind.deletes() && rows.hasNext() ? new ParquetWriter(columns, upload) : null;
            // The file trails the sidecar, so that entries are sorted while it is still being encoded.
            DelayedRows forFile = new DelayedRows(file == null ? row -> {} : file::write);
            RowCheck check = new RowCheck(columns);
            Optional<Ranks.Builder> ranks = ranksOf(schema, kind, omissions);
            CoarseNumbers ofDeletes = new CoarseNumbers(kind.deletes() ? columns : List.of());
            int count = earlierRows;
            for (; rows.hasNext(); count++) {
                Object[] row = check.copyOf(rows.next(), countRow(count));
                if (ranks.isPresent()) {
                    ranks.get().add(row, count + 1L);
                }
                ofDeletes.add(row);
                feed.add(row, stored);
                forFile.add(row);
            }
            feed.end();
            forFile.end();
            Optional<ParquetSource> data =
                    Optional.ofNullable(file).map(writer -> writer.finish(scheduler.await(location)));
            Optional<byte[]> movable = upload.movable();
            encoded.complete(new Encoded(
                    data,
                    movable,
                    omissions.takeFirst(count - earlierRows),
                    ranks.map(Ranks.Builder::build),
                    ofDeletes));
            if (file != null && movable.isEmpty()) {
                upload.finish();
            }
            return scheduler.await(stored).toString();
        } finally {
            // Frees the other thread if encoding failed.
            encoded.cancel(false);
        }
    }

    private static Optional<Ranks.Builder> ranksOf(Schema schema, PartKind kind, Omissions omissions) {
        int place = kind.columns(schema).stream().map(Column::id).toList().indexOf(schema.latestBy());
        return place < 0
                ? Optional.empty()
                : Optional.of(new Ranks.Builder(schema.rankColumn(), place, kind.deletes() ? omissions : null));
    }

    private PartToken storeSidecar(
            Placement placement,
            TableSpec table,
            UploadName name,
            SidecarBuilder builder,
            List<Column> columns,
            CompletableFuture<Encoded> encoded) {
        Sidecar alone = Meanings.of(columns, table.indexes()).addTo(builder.finish(scheduler));
        Encoded file = scheduler.await(encoded);
        Sidecar described = file.data()
                .map(alone::beside)
                .map(file.omissions()::addTo)
                .orElseGet(() ->
                        file.ofDeletes().addTo(file.omissions().onlyUnits().addTo(alone)));
        Sidecar complete = file.ranks().map(ranks -> ranks.addTo(described)).orElse(described);
        byte[] sidecar = complete.encode();
        PartToken token = new PartToken(table.id(), name, complete.dataSize(), sidecar.length);
        if (file.movable().isEmpty()) {
            placement.putSidecar(table, token, sidecar);
            return token;
        }
        return placement.put(table, token, file.movable().get(), sidecar);
    }

    private static int countRow(int earlierRows) {
        if (earlierRows == MAX_ROWS) {
            throw ErrorCode.TOO_LARGE.error(
                    "Cannot write a part of more than " + MAX_ROWS + " rows. Split its rows over several parts.");
        }
        return earlierRows + 1;
    }
}
