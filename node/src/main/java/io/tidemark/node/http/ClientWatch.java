package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Audience;
import java.io.IOException;
import java.time.Duration;
import org.eclipse.jetty.io.EofException;

/** Looks now and then whether a request's client is still there, for reads that have nothing to send for a while. */
final class ClientWatch implements Audience {
    private static final long INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final Exchange exchange;
    private long lookedNanos = System.nanoTime();
    private boolean left;
    private boolean ended;

    private ClientWatch(Exchange exchange) {
        this.exchange = exchange;
    }

    static void during(Exchange exchange, Route.Action action) throws IOException {
        ClientWatch watch = new ClientWatch(exchange);
        try {
            ScopedValue.where(OF_THIS_THREAD, watch).call(() -> {
                action.handle(exchange);
                return true;
            });
        } finally {
            watch.end();
        }
    }

    @Override
    public synchronized void check() {
        if (!left && !ended && System.nanoTime() - lookedNanos > INTERVAL_NANOS) {
            lookedNanos = System.nanoTime();
            left = !exchange.clientWaiting();
        }
        if (left) {
            throw ErrorCode.UNAVAILABLE.error("The client has closed its connection", new EofException());
        }
    }

    /** Reading ahead may outlast the request, and the connection then belongs to the next one. */
    private synchronized void end() {
        ended = true;
    }
}
