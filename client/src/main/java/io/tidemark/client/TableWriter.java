package io.tidemark.client;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Uploads rows as parts, which no reader sees until {@link Table#commit}. A part is plain text, so tasks can prepare
 * parts and a driver commit them together. One that is never committed is cleaned up by itself.
 *
 * <p>A row holds a value for each of {@link #columns}, of the Java class that {@link Type} gives. Writers read nothing
 * and never conflict.
 */
public final class TableWriter {
    private static final int PARALLEL_UPLOADS = 4;

    private final Table table;
    private final Schema schema;
    private final Uploader uploader;
    private final Scheduler scheduler;

    TableWriter(Table table, Schema schema, Uploader uploader, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.table = table;
        this.schema = schema;
        this.uploader = uploader;
    }

    /** The table's columns when this writer was made. Later ones are null in its rows, and a commit that would wipe a value there is refused. */
    public List<Column> columns() {
        return schema.columns();
    }

    /** The values of a row of this kind: all columns, or those of the key. */
    public List<Column> columns(PartKind kind) {
        return kind.columns(schema);
    }

    /** Uploads one part of rows to append or, on a keyed table, to upsert. */
    public String prepare(Iterable<Object[]> rows) {
        Omissions omissions = new Omissions();
        return uploader.upload(PartKind.ROWS, noting(omissions, PartKind.ROWS, rows.iterator()), omissions);
    }

    /** Uploads one part of record keys to delete. */
    public String prepareDeletes(Iterable<Object[]> keys) {
        return uploader.upload(PartKind.DELETES, keys.iterator(), new Omissions());
    }

    /** Uploads any number of rows as several parts at a time, in bounded memory. The parts are in row order. */
    public List<String> prepareAll(PartKind kind, Iterator<Object[]> rows) {
        Omissions omissions = new Omissions();
        return prepareAll(kind, noting(omissions, kind, rows), omissions);
    }

    /** The same for rows whose reader notes the fields that they leave out. */
    public List<String> prepareAll(PartKind kind, Iterator<Object[]> rows, Omissions omissions) {
        List<CompletableFuture<String>> parts = new ArrayList<>();
        new PartBatches(rows, columns(kind)).forEachRemaining(batch -> {
            if (parts.size() >= PARALLEL_UPLOADS) {
                scheduler.await(parts.get(parts.size() - PARALLEL_UPLOADS));
            }
            Omissions ofBatch = omissions.takeFirst(batch.size());
            parts.add(scheduler.fork(() -> upload(kind, batch, ofBatch)));
        });
        return parts.isEmpty()
                ? List.of(uploader.upload(kind, Collections.emptyIterator(), omissions))
                : parts.stream().map(scheduler::await).toList();
    }

    /** Prepares and commits rows. */
    public CommitOutcome write(String requestId, Iterable<Object[]> rows) {
        return table.commit(requestId, prepareAll(PartKind.ROWS, rows.iterator()));
    }

    /** Prepares and commits deletes. */
    public CommitOutcome delete(String requestId, Iterable<Object[]> keys) {
        return table.commit(requestId, prepareAll(PartKind.DELETES, keys.iterator()));
    }

    private Iterator<Object[]> noting(Omissions omissions, PartKind kind, Iterator<Object[]> rows) {
        boolean mayWipe = schema.keyed()
                && columns(kind).stream().anyMatch(column -> column.type().nested());
        return mayWipe ? new SparseRows(rows, columns(kind), omissions) : rows;
    }

    /** A large part cannot leave a store that fails under it, but a second try passes that store over. */
    private String upload(PartKind kind, List<Object[]> rows, Omissions omissions) {
        try {
            return uploader.upload(kind, rows.iterator(), omissions.copy());
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE || !uploader.mayDoBetter()) {
                throw e;
            }
            return uploader.upload(kind, rows.iterator(), omissions);
        }
    }
}
