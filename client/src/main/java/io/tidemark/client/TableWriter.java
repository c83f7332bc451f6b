package io.tidemark.client;

import io.tidemark.format.part.PartKind;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Uploads rows as parts, which no reader sees until {@link Table#commit}. A part is plain text, so tasks can prepare
 * parts and a driver commit them together. One that is never committed is cleaned up by itself.
 *
 * <p>A row holds a value for each of {@link #columns}, of the Java class that {@link Type} gives. Writers read nothing
 * and never conflict.
 */
public final class TableWriter {
    private final Table table;
    private final Schema schema;
    private final Uploader uploader;

    TableWriter(Table table, Schema schema, Uploader uploader) {
        this.table = table;
        this.schema = schema;
        this.uploader = uploader;
    }

    /** The table's columns when this writer was made. Columns added since are null in its rows. */
    public List<Column> columns() {
        return schema.columns();
    }

    /** The values of a row of this kind: all columns, or those of the key. */
    public List<Column> columns(PartKind kind) {
        return kind.columns(schema);
    }

    /** Uploads one part of rows to append or, on a keyed table, to upsert. */
    public String prepare(Iterable<Object[]> rows) {
        return uploader.upload(PartKind.ROWS, rows.iterator());
    }

    /** Uploads one part of record keys to delete. */
    public String prepareDeletes(Iterable<Object[]> keys) {
        return uploader.upload(PartKind.DELETES, keys.iterator());
    }

    /** Uploads any number of rows, as parts of a good size, in order. */
    public List<String> prepareAll(PartKind kind, Iterator<Object[]> rows) {
        List<String> parts = new ArrayList<>();
        do {
            parts.add(uploader.upload(kind, new NextPart(rows, uploader.partBytes())));
        } while (rows.hasNext());
        return parts;
    }

    /** Prepares and commits rows. */
    public CommitOutcome write(String requestId, Iterable<Object[]> rows) {
        return table.commit(requestId, prepareAll(PartKind.ROWS, rows.iterator()));
    }

    /** Prepares and commits deletes. */
    public CommitOutcome delete(String requestId, Iterable<Object[]> keys) {
        return table.commit(requestId, prepareAll(PartKind.DELETES, keys.iterator()));
    }
}
