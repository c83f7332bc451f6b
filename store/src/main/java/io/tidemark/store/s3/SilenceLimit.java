package io.tidemark.store.s3;

import io.tidemark.core.Scheduler;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * The only way to a bucket. It breaks off every request once the store has been asked for ten seconds and has answered nothing.
 * One long request is no silence, so it sends pings when in doubt. Time is counted in ticks, so that a pause of this process is none either.
 */
final class SilenceLimit implements SdkHttpClient {
    private static final Duration TICK = Duration.ofMillis(500);
    private static final int TICKS_UNTIL_DOUBT = 4;
    private static final int TICKS_UNTIL_SILENT = 20;

    /** Time for a ping to show that the store is back. Also longer than the pause between two attempts. */
    private static final int TICKS_OF_GRACE = 3;

    /** A socket's own time-out covers only reading, and not a body that nobody takes. */
    private static final int TICKS_UNTIL_STUCK = 64;

    private static final ThreadLocal<Boolean> IS_PING = ThreadLocal.withInitial(() -> false);

    /** It is no {@link IOException}, so the SDK makes no further attempt. */
    static final class Passed extends Exception {
        private static final long serialVersionUID = 1;
    }

    private interface Step<T> {
        T run() throws IOException;
    }

    private final SdkHttpClient http;
    private final Scheduler scheduler;
    private final Runnable ping;
    private final Set<Exchange> waiting = ConcurrentHashMap.newKeySet();
    private final AtomicInteger quietTicks = new AtomicInteger();
    private final AtomicBoolean ticking = new AtomicBoolean();

    /** @param ping makes a small request through this client, on the calling thread */
    SilenceLimit(SdkHttpClient http, Scheduler scheduler, Runnable ping) {
        this.http = http;
        this.scheduler = scheduler;
        this.ping = ping;
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        return new Exchange(request);
    }

    @Override
    public String clientName() {
        return http.clientName();
    }

    @Override
    public void close() {
        http.close();
    }

    private void keepTicking() {
        if (!waiting.isEmpty() && !ticking.get() && ticking.compareAndSet(false, true)) {
            scheduler.after(TICK, () -> tick(0));
        }
    }

    private void tick(int idleTicks) {
        boolean idle = waiting.isEmpty();
        if (idle && idleTicks == TICKS_OF_GRACE) {
            quietTicks.set(0);
            ticking.set(false);
            keepTicking();
            return;
        }
        scheduler.after(TICK, () -> tick(idle ? idleTicks + 1 : 0));
        if (!idle) {
            int quiet = quietTicks.incrementAndGet();
            if (quiet >= TICKS_UNTIL_DOUBT) {
                scheduler.start(this::sendPing);
            }
            waiting.forEach(exchange -> exchange.tick(quiet >= TICKS_UNTIL_SILENT));
        }
    }

    private void sendPing() {
        IS_PING.set(true);
        try {
            ping.run();
        } finally {
            IS_PING.remove();
        }
    }

    /** One attempt of a request. A ping is never broken off, so that a store which comes back slow is noticed. */
    private final class Exchange implements ExecutableHttpRequest {
        private final boolean limited = !IS_PING.get();
        private final AtomicInteger stillTicks = new AtomicInteger();
        private final ExecutableHttpRequest sent;
        private volatile boolean givenUp;

        Exchange(HttpExecuteRequest request) {
            HttpExecuteRequest.Builder watched = HttpExecuteRequest.builder().request(request.httpRequest());
            request.metricCollector().ifPresent(watched::metricCollector);
            request.contentStreamProvider()
                    .ifPresent(body -> watched.contentStreamProvider(() -> new RequestBody(body.newStream())));
            this.sent = http.prepareRequest(watched.build());
        }

        @Override
        public HttpExecuteResponse call() throws IOException {
            HttpExecuteResponse reply = answerTo(sent::call);
            HttpExecuteResponse.Builder watched = HttpExecuteResponse.builder().response(reply.httpResponse());
            reply.responseBody()
                    .ifPresent(body -> watched.responseBody(AbortableInputStream.create(new ReplyBody(body), body)));
            return watched.build();
        }

        @Override
        public void abort() {
            sent.abort();
        }

        void tick(boolean storeIsSilent) {
            if (stillTicks.incrementAndGet() >= (storeIsSilent ? TICKS_OF_GRACE : TICKS_UNTIL_STUCK)) {
                givenUp = storeIsSilent;
                waiting.remove(this);
                // Closing a connection with TLS may itself wait.
                scheduler.start(this::abort);
            }
        }

        private <T> T answerTo(Step<T> step) throws IOException {
            T answer = await(step);
            quietTicks.set(0);
            stillTicks.set(0);
            return answer;
        }

        private <T> T await(Step<T> step) throws IOException {
            if (limited) {
                waiting.add(this);
                keepTicking();
            }
            try {
                return step.run();
            } catch (IOException | RuntimeException e) {
                if (givenUp) {
                    throw SdkClientException.create("The store does not answer", new Passed());
                }
                throw e;
            } finally {
                waiting.remove(this);
            }
        }

        private final class RequestBody extends FilterInputStream {
            RequestBody(InputStream body) {
                super(body);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                stillTicks.set(0);
                return in.read(target, offset, length);
            }
        }

        private final class ReplyBody extends FilterInputStream {
            ReplyBody(InputStream body) {
                super(body);
            }

            @Override
            public int read() throws IOException {
                return answerTo(in::read);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                return answerTo(() -> in.read(target, offset, length));
            }

            /** That reads what is left. */
            @Override
            public void close() throws IOException {
                await(() -> {
                    in.close();
                    return true;
                });
            }
        }
    }
}
