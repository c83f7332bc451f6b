package io.tidemark.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The highest instant that this client was given for one table. It shows a loss of commits that has left no trace in the stores or
 * the servers. It costs a request only once a reply has gone backwards, or has leapt ahead as after a restart.
 */
final class GivenInstants {
    /** A restart skips to the clock's microseconds, and no server starts within so few. */
    private static final long LEAST_SKIP = 10_000;

    private static final long LEAST_AFTER_A_SKIP = 1L << 36;

    /** @param missed an instant that the table was found to lack, or 0 */
    private record Memory(String tableId, AtomicLong highest, AtomicLong missed) {
        Memory(String tableId) {
            this(tableId, new AtomicLong(), new AtomicLong());
        }
    }

    /** What was known when a request was sent, since other replies may overtake its own. */
    final class Request {
        private final Memory memory = current;
        private final long given = memory.highest().get();

        /** Takes the instant of a reply that should have all earlier ones. Returns false if the table has lost some. */
        boolean accepts(long instant) {
            memory.highest().accumulateAndGet(instant, Math::max);
            if ((instant >= given && !mayHaveSkipped(given, instant))
                    || memory.tableId().isEmpty()) {
                return true;
            }
            try {
                JsonNode table = describe.get();
                if (stillBinds(memory, given, table) && lacks(table, given)) {
                    memory.missed().set(given);
                }
            } catch (TidemarkException unanswered) {
                // The next reply that goes backwards asks again.
            }
            return memory.missed().get() == 0;
        }

        TidemarkException loss() {
            return lossOf(memory);
        }
    }

    private final Supplier<JsonNode> describe;
    private volatile Memory current = new Memory("");
    /** The instant at which the table was last identified, or 0 if it must be read again. */
    private long sighted;

    /** @param describe asks a server for the table of this name */
    GivenInstants(Supplier<JsonNode> describe) {
        this.describe = describe;
    }

    /** Instants count from now on, since another table may have had the name before. */
    synchronized void identify(String tableId, long instant) {
        sighted = instant;
        if (!current.tableId().equals(tableId)) {
            current = new Memory(tableId);
        }
    }

    /** The table as this client last saw it, if that will do for a commit. */
    synchronized LastSeen.@Nullable Sight lastSight() {
        return sighted == 0
                ? null
                : new LastSeen.Sight(
                        current.tableId(), Math.max(sighted, current.highest().get()));
    }

    /** For a commit whose call identified the table. A later call with the same request id must not pass for a copy of it. */
    synchronized void sight(String tableId, long instant) {
        if (sighted != 0 && current.tableId().equals(tableId)) {
            sighted = Math.max(sighted, instant);
        }
    }

    synchronized void forgetSight() {
        sighted = 0;
    }

    /** Throws {@code damaged} from the finding of a loss until the store is restored or the table replaced. */
    Request begin() {
        Memory memory = current;
        long missed = memory.missed().get();
        if (missed > 0 && stillBinds(memory, missed, describe.get())) {
            throw lossOf(memory);
        }
        return new Request();
    }

    private static boolean mayHaveSkipped(long from, long to) {
        return from > 0 && to >= LEAST_AFTER_A_SKIP && to - from >= LEAST_SKIP;
    }

    private static boolean lacks(JsonNode table, long instant) {
        boolean lacks = table.path("instant").asLong() < instant;
        for (JsonNode skip : table.path("skipped")) {
            lacks |= skip.path("after").asLong() < instant
                    && instant < skip.path("before").asLong();
        }
        return lacks;
    }

    private synchronized boolean stillBinds(Memory memory, long instant, JsonNode table) {
        String id = table.path("id").asText();
        if (id.equals(memory.tableId()) && table.path("restored_instant").asLong() <= instant) {
            return true;
        }
        current = new Memory(id);
        forgetSight();
        return false;
    }

    private static TidemarkException lossOf(Memory memory) {
        return ErrorCode.DAMAGED.error(
                "The table has lost commits: this client was given instant " + memory.missed()
                        + ", and later found its log shorter. Restore the store, or stop every node and run `tidemark restored` to do without them.");
    }
}
