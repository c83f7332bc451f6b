package io.tidemark.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.http.Json;
import io.tidemark.core.Lookahead;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Types;
import io.tidemark.format.text.JsonRowReader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a scan or lookup as they arrive, in bounded memory. Iterate once, on one thread. If a server fails they go on from
 * another. If that fails too, the iterator throws; it never just ends. Read again at {@link #instant} for the same answer.
 */
public final class Rows implements Iterable<Object[]>, AutoCloseable {
    private final ResumingReply reply;
    private final JsonParser json;
    private final ObjectNode fields = Json.object();
    private final List<Column> columns = new ArrayList<>();
    private final Iterator<Object[]> rows;
    private boolean complete;
    private boolean iterated;

    /** Reads through the first row, so that a failure up to there can still be retried unseen. */
    Rows(ResumingReply reply) throws IOException {
        this.reply = reply;
        this.json = Json.MAPPER.createParser(reply);
        if (json.nextToken() != JsonToken.START_OBJECT || !readFieldsUntilRows()) {
            throw new IOException("the reply has no rows");
        }
        for (JsonNode column : fields.path("columns")) {
            columns.add(new Column(
                    columns.size() + 1,
                    column.path("name").asText(),
                    Types.parseServed(column.path("type").asText()),
                    false));
        }
        reply.noteColumns(columns.stream().map(Column::name).toList());
        JsonRowReader reader = new JsonRowReader(columns);
        this.rows = new Lookahead<>() {
            @Override
            protected Object @Nullable [] read() {
                return readRow(reader);
            }
        };
        var unused = rows.hasNext();
    }

    public long instant() {
        return reply.instant();
    }

    /** For a followed table: the source's snapshot that was read, if it has any. */
    public Optional<Long> snapshotId() {
        return reply.snapshotId();
    }

    /** For a lookup: the terms that its index had as it answered. They change if it is made again, or a source renames a column. */
    public Optional<List<String>> indexTerms() {
        return reply.indexTerms();
    }

    /** Whether text that is not UTF-8 keeps its bytes, as {@link Index#lookupExactText} asks. */
    public boolean hasExactText() {
        return reply.hasExactText();
    }

    /** The names and types of each row's values. */
    public List<Column> columns() {
        return Collections.unmodifiableList(columns);
    }

    @Override
    public Iterator<Object[]> iterator() {
        if (iterated) {
            throw new IllegalStateException("Cannot iterate over the rows twice");
        }
        iterated = true;
        return rows;
    }

    /** Closing the stream closes this. */
    public Stream<Object[]> stream() {
        return StreamSupport.stream(spliterator(), false).onClose(this::close);
    }

    public List<Object[]> toList() {
        try (Stream<Object[]> all = stream()) {
            return all.toList();
        }
    }

    /** Known after the last row. */
    public ReadStats stats() {
        return Json.as(ReadStats.class, trailer().path("stats"));
    }

    /** Known after the last row: for {@link Read#after}, if the limit may have left rows out. */
    public Optional<String> nextPage() {
        return Optional.ofNullable(trailer().path("next").textValue());
    }

    /** Known after the last row: which runs and files were read and why, if {@link Read#explain} asked. */
    public List<String> explanation() {
        return Json.listOf(String.class, trailer().path("explain"));
    }

    /** Needed only to stop before the last row. */
    @Override
    public void close() {
        reply.close();
    }

    private JsonNode trailer() {
        if (!complete) {
            throw new IllegalStateException("Cannot tell before the last row has been read");
        }
        return fields;
    }

    private Object @Nullable [] readRow(JsonRowReader reader) {
        try {
            JsonToken next = json.nextToken();
            if (next == null) {
                throw new IOException("the reply ended");
            }
            if (next != JsonToken.END_ARRAY) {
                return reader.read(json);
            }
            readFieldsUntilRows();
            // Reading to the end lets the connection be used again.
            reply.transferTo(OutputStream.nullOutputStream());
            json.close();
            complete = true;
            return null;
        } catch (IOException e) {
            close();
            throw reply.cutShort(e);
        }
    }

    private boolean readFieldsUntilRows() throws IOException {
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            if (name.equals("rows")) {
                return true;
            }
            fields.set(name, json.readValueAsTree());
        }
        return false;
    }
}
