package io.tidemark.client;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.RowCheck;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;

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

    /** Those columns with the key and {@code latest_by}. */
    public Schema schema() {
        return schema;
    }

    /** Whether the table has {@code latest_by}. */
    public boolean ranked() {
        return schema.ranked();
    }

    /** The values of a row of this kind. */
    public List<Column> columns(PartKind kind) {
        return kind.columns(schema);
    }

    /** Uploads one part of rows to append or, on a keyed table, to upsert. */
    public String prepare(Iterable<Object[]> rows) {
        Omissions omissions = new Omissions();
        return uploader.upload(PartKind.ROWS, noting(omissions, PartKind.ROWS, rows.iterator()), omissions);
    }

    /**
     * Uploads rows that set only some columns, also to null. A key's row keeps its other values, and those of a new key are null.
     *
     * @param columns those of each row, with the key's and any {@code latest_by} among them
     */
    public List<String> prepareUpdates(List<String> columns, Iterable<Object[]> rows) {
        List<Column> all = columns(PartKind.UPDATES);
        List<Column> named = columns.stream().map(schema::column).toList();
        int[] places = named.stream().mapToInt(schema.columns()::indexOf).toArray();
        if (Set.copyOf(named).size() < named.size() || !named.containsAll(schema.keyColumns())) {
            throw ErrorCode.INVALID.error("Invalid columns " + columns + ": name those of the key, and none twice");
        }
        Omissions omissions = new Omissions();
        omissions.addToAllRows(schema.columns().stream()
                .filter(column -> !named.contains(column))
                .toList());
        RowCheck check = new RowCheck(Arrays.stream(places).mapToObj(all::get).toList());
        long[] count = {0};
        Iterator<Object[]> widened = StreamSupport.stream(rows.spliterator(), false)
                .map(given -> {
                    Object[] values = check.copyOf(given, ++count[0]);
                    Object[] row = new Object[all.size()];
                    IntStream.range(0, places.length).forEach(i -> row[places[i]] = values[i]);
                    return row;
                })
                .iterator();
        return prepareAll(PartKind.UPDATES, noting(omissions, PartKind.UPDATES, widened), omissions);
    }

    /** Uploads one part of record keys to delete. */
    public String prepareDeletes(Iterable<Object[]> keys) {
        return uploader.upload(PartKind.DELETES, keys.iterator(), new Omissions());
    }

    /**
     * For a table with {@code latest_by}. Each key is followed by a value of that column, and loses its row only if that is not
     * newer. Older rows that come later are kept out.
     */
    public String prepareDeletesUpTo(Iterable<Object[]> keysAndValues) {
        return uploader.upload(PartKind.RANKED_DELETES, keysAndValues.iterator(), new Omissions());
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

    /** Prepares and commits what {@link #prepareUpdates} takes. */
    public CommitOutcome update(String requestId, List<String> columns, Iterable<Object[]> rows) {
        return table.commit(requestId, prepareUpdates(columns, rows));
    }

    /** Prepares and commits deletes. */
    public CommitOutcome delete(String requestId, Iterable<Object[]> keys) {
        return table.commit(requestId, prepareAll(PartKind.DELETES, keys.iterator()));
    }

    /** Prepares and commits what {@link #prepareDeletesUpTo} takes. */
    public CommitOutcome deleteUpTo(String requestId, Iterable<Object[]> keysAndValues) {
        return table.commit(requestId, prepareAll(PartKind.RANKED_DELETES, keysAndValues.iterator()));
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
