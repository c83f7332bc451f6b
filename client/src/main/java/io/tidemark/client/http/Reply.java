package io.tidemark.client.http;

import io.tidemark.format.text.MediaType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.jspecify.annotations.Nullable;

/**
 * A reply's body as it arrives. It never waits blindly: while nothing comes, it lets a {@link Watch} decide whether to
 * give up on the server.
 */
public final class Reply extends InputStream {
    interface Watch {
        /** Throws to give up. Nothing has come since {@code sinceNanos}. It must not block. */
        void check(long sinceNanos) throws IOException;
    }

    private interface Wait {
        int run() throws IOException;
    }

    private static final int SEND_STEP_BYTES = 256 << 10;

    private final Connections connections;
    private final HttpUriRequestBase request;
    private volatile Watch watch;
    private volatile @Nullable IOException failure;
    private volatile Thread waiter = Thread.currentThread();
    private volatile long waitingSinceNanos;
    private volatile long progressNanos;
    private @Nullable ClassicHttpResponse head;
    private InputStream body = InputStream.nullInputStream();
    private volatile boolean ended;
    private volatile boolean mayMove = true;

    Reply(Connections connections, HttpUriRequestBase request, Watch watch) {
        this.connections = connections;
        this.request = request;
        this.watch = watch;
    }

    static Watch within(Duration limit) {
        long deadline = System.nanoTime() + limit.toNanos();
        return since -> {
            if (System.nanoTime() - deadline > 0) {
                throw new IOException("it took too long");
            }
        };
    }

    /** A body whose going out counts as progress. */
    HttpEntity bodyOf(byte[] bytes) {
        return new EntityTemplate(bytes.length, null, null, out -> {
            for (int sent = 0; sent < bytes.length; sent += SEND_STEP_BYTES) {
                out.write(bytes, sent, Math.min(SEND_STEP_BYTES, bytes.length - sent));
                progressNanos = System.nanoTime();
            }
        });
    }

    /** When the present wait began, or the last piece of the request went out. */
    long progressNanos() {
        return progressNanos;
    }

    /** Sends the request, waits for the head, and returns its status. */
    int send() throws IOException {
        return watched(() -> {
            head = connections.open(request);
            if (head.getEntity() != null) {
                body = bodyAfterWholeHead(head.getEntity());
            }
            return head.getCode();
        });
    }

    /** HttpClient takes a closed connection for the end of the headers, and then for that of a body with no length. */
    private static InputStream bodyAfterWholeHead(HttpEntity entity) throws IOException {
        if (!entity.isChunked() && entity.getContentLength() < 0) {
            throw new IOException("the reply has neither a length nor chunks, so it may have been cut short");
        }
        InputStream content = entity.getContent();
        // Only the body's start, or its proper end, shows that the last header is whole.
        return new SequenceInputStream(new ByteArrayInputStream(content.readNBytes(1)), content);
    }

    public Optional<String> header(String name) {
        return Optional.ofNullable(Objects.requireNonNull(head).getFirstHeader(name))
                .map(Header::getValue);
    }

    /** The body of a scan or lookup. An error that a server puts after its last rows is thrown, and never read as one. */
    public InputStream rows() {
        boolean json = request.getFirstHeader("Accept").getValue().startsWith(MediaType.JSON.contentType());
        return json ? new JsonUntilError(this) : this;
    }

    boolean isJson() {
        return header("Content-Type").flatMap(MediaType::find).equals(Optional.of(MediaType.JSON));
    }

    /** It will not be asked for again, so its body is not given up just because another server is prompter. */
    public void keepToItsServer() {
        mayMove = false;
    }

    boolean mayMove() {
        return mayMove;
    }

    void watchWith(Watch next) {
        watch = next;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        int count = ended ? -1 : watched(() -> body.read(target, offset, length));
        ended = count < 0;
        return count;
    }

    /** Closes the connection, unless the body was read to its end. */
    @Override
    public void close() {
        if (!ended) {
            giveUp(new IOException("The reply was closed"));
        }
    }

    /** Called from another thread. */
    void checkIfWaitingFor(Duration least) {
        long since = waitingSinceNanos;
        try {
            if (waiter.isInterrupted()) {
                throw new InterruptedIOException("Interrupted");
            }
            if (System.nanoTime() - since >= least.toNanos()) {
                watch.check(since);
            }
        } catch (IOException reason) {
            giveUp(reason);
        }
    }

    private void giveUp(IOException reason) {
        if (failure == null) {
            failure = reason;
        }
        request.cancel();
    }

    private int watched(Wait wait) throws IOException {
        waiter = Thread.currentThread();
        waitingSinceNanos = System.nanoTime();
        progressNanos = waitingSinceNanos;
        connections.watch(this);
        try {
            if (failure == null) {
                return wait.run();
            }
        } catch (IOException e) {
            giveUp(e);
        } catch (RuntimeException cancelled) {
            // HttpClient fails in several ways if another thread cancels its request.
            if (failure == null && !(cancelled instanceof IllegalStateException)) {
                throw cancelled;
            }
            giveUp(new IOException(cancelled.getMessage(), cancelled));
        } finally {
            connections.unwatch(this);
        }
        throw Objects.requireNonNull(failure);
    }
}
