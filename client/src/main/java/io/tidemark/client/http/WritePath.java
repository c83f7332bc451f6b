package io.tidemark.client.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the calls of one table's writers: first to its sequencer, to which any other server would only pass them on. */
public final class WritePath {
    /**
     * The others wait in order. An outage piles up thousands, whose repeats would starve the servers as they start, and
     * which would then all fall on cold code at once.
     */
    public static final int MOST_CALLS = 64;

    private record Answered(String path, long sentNanos, JsonNode reply) {}

    private final Semaphore places = new Semaphore(MOST_CALLS, true);
    private final Servers servers;
    private final Duration patience;
    private volatile @Nullable Endpoint sequencer;
    private volatile @Nullable Answered lastRead;

    WritePath(Servers servers, Duration patience) {
        this.servers = servers;
        this.patience = patience;
    }

    /** A lengthy one takes no place, which it could hold for any time. */
    public JsonNode commit(Call call) {
        return call.lengthy() ? send(call) : inTurn(() -> send(call));
    }

    /** One that had to wait takes the reply of an equal read, if that was sent after this one began. */
    public JsonNode read(String path) {
        long startNanos = System.nanoTime();
        return inTurn(() -> {
            Answered last = lastRead;
            if (last == null || !last.path().equals(path) || last.sentNanos() - startNanos <= 0) {
                last = new Answered(path, System.nanoTime(), send(Call.get(path)));
                lastRead = last;
            }
            return last.reply();
        });
    }

    private JsonNode send(Call call) {
        return servers.send(call, sequencer, server -> reply -> {
            sequencer = reply.header("Tidemark-Sequencer").isPresent() ? server : null;
            return Servers.readJson(reply);
        });
    }

    private JsonNode inTurn(Supplier<JsonNode> call) {
        try {
            if (!places.tryAcquire(patience.toNanos(), TimeUnit.NANOSECONDS)) {
                throw ErrorCode.UNAVAILABLE.error("Earlier calls held this one up for " + patience.toSeconds() + " s");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw ErrorCode.UNAVAILABLE.error("Interrupted while waiting for a server", e);
        }
        try {
            return call.get();
        } finally {
            places.release();
        }
    }
}
