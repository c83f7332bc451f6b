package io.tidemark.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Reply;
import io.tidemark.client.http.Servers;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.text.MediaType;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The body of a scan or lookup. When its server fails, it asks again at the same instant and skips what it has given
 * out, once a checksum has shown that to be the same: the table or index may have been replaced.
 */
final class ResumingReply extends InputStream {
    /** A reply that keeps ending at one place has a fault that no other server will mend. */
    private static final int MOST_TRIES_AT_ONE_PLACE = 3;

    private static final String TERMS = "Tidemark-Terms";
    private static final int SKIP_BYTES = 1 << 16;

    interface Reader<T> {
        T read(ResumingReply body) throws IOException;
    }

    private final Servers servers;
    private final Read read;
    private final Function<Read, Call> call;
    private final long instant;
    private final Optional<Long> snapshotId;
    private final Optional<Long> columnCount;
    private final Optional<String> terms;
    private final CRC32C given = new CRC32C();
    private List<String> columns = List.of();
    private long position;
    private final boolean exactText;
    private volatile Reply reply;
    private InputStream rows;
    private volatile boolean closed;

    private ResumingReply(Servers servers, Read read, Function<Read, Call> call, Reply reply) throws IOException {
        this.servers = servers;
        this.read = read;
        this.call = call;
        this.reply = reply;
        this.rows = reply.rows();
        this.instant = Long.parseLong(
                reply.header("Tidemark-Instant").orElseThrow(() -> new IOException("the reply names no instant")));
        this.snapshotId = snapshotOf(reply);
        this.terms = reply.header(TERMS);
        this.exactText = reply.header(MediaType.EXACT_HEADER).isPresent();
        this.columnCount = reply.header("Tidemark-Columns").map(Long::valueOf);
    }

    private static Optional<Long> snapshotOf(Reply reply) {
        return reply.header("Tidemark-Snapshot").map(Long::valueOf);
    }

    static <T> T open(Servers servers, Read read, Function<Read, Call> call, Reader<T> reader) {
        return servers.send(call.apply(read), reply -> reader.read(new ResumingReply(servers, read, call, reply)));
    }

    long instant() {
        return instant;
    }

    Optional<Long> snapshotId() {
        return snapshotId;
    }

    boolean hasExactText() {
        return exactText;
    }

    Optional<List<String>> indexTerms() {
        return terms.map(all -> Stream.of(all.split(","))
                .map(term -> URLDecoder.decode(term, StandardCharsets.UTF_8))
                .toList());
    }

    private boolean hasSameForm(Reply again) {
        return again.header(TERMS).equals(terms)
                && again.header(MediaType.EXACT_HEADER).isPresent() == exactText;
    }

    void noteColumns(List<String> names) {
        columns = names;
    }

    TidemarkException cutShort(IOException cause) {
        return ErrorCode.UNAVAILABLE.error(
                "The rows at instant " + instant + " were cut short, so they are incomplete (" + cause.getMessage()
                        + "). Read them again; if that fails too, the server's log has the cause.",
                cause);
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (closed) {
            throw new IOException("The reply was closed");
        }
        for (int tries = 1; ; tries++) {
            if (tries == MOST_TRIES_AT_ONE_PLACE) {
                reply.keepToItsServer();
            }
            try {
                int count = rows.read(target, offset, length);
                if (count > 0) {
                    given.update(target, offset, count);
                    position += count;
                }
                return count;
            } catch (IOException cut) {
                if (closed || tries == MOST_TRIES_AT_ONE_PLACE || !resume()) {
                    throw cut;
                }
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        reply.close();
    }

    private boolean resume() {
        boolean same = rejoin(read) || rejoinWithFirstColumns();
        if (!closed && same && read.isByTime()) {
            requireTimeIsRetained();
        }
        if (closed || !same) {
            close();
        }
        return !closed;
    }

    private boolean rejoin(Read asked) {
        return servers.send(call.apply(asked.pinnedAt(instant)), again -> {
            reply = again;
            rows = again.rows();

            return closed
                    || (snapshotOf(again).equals(snapshotId) && hasSameForm(again) && skipGiven() == given.getValue());
        });
    }

    /** An old instant is read with today's columns. Naming them comes second, since a wide table's may not fit a URL. */
    private boolean rejoinWithFirstColumns() {
        if ((columns.isEmpty() && columnCount.isEmpty()) || !read.takesAllColumns()) {
            return false;
        }
        reply.close();
        try {
            return rejoin(read.columns(columns.isEmpty() ? firstColumns(columnCount.orElseThrow()) : columns));
        } catch (TidemarkException e) {
            // The caller never named these columns, so what it hears of is the cut.
            return false;
        }
    }

    /** A download does not parse its reply. But columns are added at the end, so it had the first of today's. */
    private List<String> firstColumns(long count) {
        return firstRow(read.pinnedAt(instant))
                .path("columns")
                .valueStream()
                .limit(count)
                .map(column -> column.path("name").asText())
                .toList();
    }

    private JsonNode firstRow(Read asked) {
        return servers.json(call.apply(asked.limit(1)).accepting(MediaType.JSON.contentType()));
    }

    /** The next table of the name may begin with the same rows, but it has no instant from that time. */
    private void requireTimeIsRetained() {
        try {
            firstRow(read);
        } catch (TidemarkException e) {
            close();
            throw e;
        }
    }

    /** Returns the checksum of what it skips, or -1 if the reply is shorter. */
    private long skipGiven() throws IOException {
        CRC32C skipped = new CRC32C();
        byte[] buffer = new byte[SKIP_BYTES];
        for (long left = position; left > 0; ) {
            int count = rows.read(buffer, 0, (int) Math.min(left, buffer.length));
            if (count < 0) {
                return -1;
            }
            skipped.update(buffer, 0, count);
            left -= count;
        }
        return skipped.getValue();
    }
}
