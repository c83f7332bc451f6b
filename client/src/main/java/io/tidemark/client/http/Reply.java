package io.tidemark.client.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A reply's body as it arrives. Unlike the JDK's own stream it never waits blindly: while nothing comes, it lets a
 * {@link Watch} decide whether to give up on the server.
 */
public final class Reply extends InputStream {
    private static final long CHECK_MILLIS = 100;
    private static final List<ByteBuffer> END = List.of(ByteBuffer.allocate(0));

    interface Watch {
        /** Throws to give up. Nothing has come since {@code sinceNanos}. */
        void check(long sinceNanos) throws IOException;
    }

    private final BlockingQueue<List<ByteBuffer>> arrived = new LinkedBlockingQueue<>();
    private final CompletableFuture<HttpResponse.ResponseInfo> head = new CompletableFuture<>();
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private final CompletableFuture<?> exchange;
    private volatile @Nullable Throwable failure;
    private Watch watch;
    private Iterator<ByteBuffer> buffers = Collections.emptyIterator();
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private boolean ended;

    Reply(HttpClient http, HttpRequest request, Watch watch) {
        this.watch = watch;
        this.exchange = http.sendAsync(request, info -> {
            head.complete(info);
            return new Subscriber();
        });
        exchange.exceptionally(error -> {
            fail(error instanceof CompletionException ? Objects.requireNonNull(error.getCause()) : error);
            return null;
        });
    }

    /** Waits for the head. */
    int status() throws IOException {
        long since = System.nanoTime();
        while (true) {
            try {
                return head.get(CHECK_MILLIS, TimeUnit.MILLISECONDS).statusCode();
            } catch (TimeoutException e) {
                watch.check(since);
            } catch (ExecutionException e) {
                throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
            } catch (InterruptedException e) {
                throw interrupted();
            }
        }
    }

    public Optional<String> header(String name) {
        return head.join().headers().firstValue(name);
    }

    void watchWith(Watch next) {
        watch = next;
    }

    @Override
    public int read() throws IOException {
        return fill() ? Byte.toUnsignedInt(buffer.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length > 0 && !fill()) {
            return -1;
        }
        int count = Math.min(length, buffer.remaining());
        buffer.get(target, offset, count);
        return count;
    }

    /** Closes the connection, unless the body was read to its end. */
    @Override
    public void close() {
        if (!ended) {
            fail(new IOException("The reply was closed"));
            subscription.thenAccept(Flow.Subscription::cancel);
            exchange.cancel(true);
        }
    }

    private boolean fill() throws IOException {
        while (!buffer.hasRemaining() && !ended) {
            if (buffers.hasNext()) {
                buffer = buffers.next();
            } else {
                take();
            }
        }
        return buffer.hasRemaining();
    }

    private void take() throws IOException {
        long since = System.nanoTime();
        try {
            List<ByteBuffer> next;
            while ((next = arrived.poll(CHECK_MILLIS, TimeUnit.MILLISECONDS)) == null) {
                watch.check(since);
            }
            if (next != END) {
                buffers = next.iterator();
                subscription.join().request(1);
            } else if (failure == null) {
                ended = true;
            } else {
                arrived.add(END);
                throw new IOException(failure.getMessage(), failure);
            }
        } catch (InterruptedException e) {
            throw interrupted();
        }
    }

    private void fail(Throwable error) {
        failure = error;
        head.completeExceptionally(error);
        arrived.add(END);
    }

    private static InterruptedIOException interrupted() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("Interrupted");
    }

    private final class Subscriber implements HttpResponse.BodySubscriber<Boolean> {
        private static final int READ_AHEAD = 16;

        // Completing it only at the end keeps the exchange, and so its cancellation, alive.
        private final CompletableFuture<Boolean> done = new CompletableFuture<>();

        @Override
        public CompletionStage<Boolean> getBody() {
            return done;
        }

        @Override
        public void onSubscribe(Flow.Subscription body) {
            subscription.complete(body);
            body.request(READ_AHEAD);
        }

        @Override
        public void onNext(List<ByteBuffer> next) {
            arrived.add(next);
        }

        @Override
        public void onError(Throwable error) {
            fail(error);
            done.completeExceptionally(error);
        }

        @Override
        public void onComplete() {
            arrived.add(END);
            done.complete(true);
        }
    }
}
