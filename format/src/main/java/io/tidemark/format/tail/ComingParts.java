package io.tidemark.format.tail;

import io.tidemark.core.FifoMap;
import io.tidemark.core.Scheduler;
import io.tidemark.core.Signal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Hands the parts that this server is about to commit to the servers that are waiting for them. It keeps none of other tables. */
public final class ComingParts {
    public static final Duration LONGEST_WAIT = Duration.ofMillis(500);

    private static final long MOST_BYTES_EACH = 4 << 20;
    private static final long MOST_BYTES = 16 << 20;
    private static final int MOST_PARTS = 256;
    private static final int MOST_TABLES = 1024;

    private record Kept(String tableId, ComingPart part) {}

    private record Audience(Signal arrivals, long askedNanos) {}

    private final Scheduler scheduler;
    private final FifoMap<Long, Kept> parts =
            new FifoMap<>(MOST_BYTES, kept -> Math.max(kept.part().bytes().length, MOST_BYTES / MOST_PARTS));
    private final FifoMap<String, Audience> audiences = new FifoMap<>(MOST_TABLES);
    private long last;

    ComingParts(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void add(String tableId, ComingPart part) {
        Audience audience;
        synchronized (this) {
            audience = audiences.get(tableId);
            if (audience == null
                    || scheduler.since(audience.askedNanos()).compareTo(LONGEST_WAIT.multipliedBy(4)) > 0
                    || part.bytes().length > MOST_BYTES_EACH) {
                return;
            }
            parts.put(++last, new Kept(tableId, part));
        }
        audience.arrivals().raise();
    }

    /** Waits a little for some. A caller that is new here, and so gives {@link Long#MAX_VALUE}, gets those from now on. */
    public ComingPart.Some after(String tableId, long number) {
        Signal arrivals;
        long known;
        synchronized (this) {
            Audience audience = audiences.get(tableId);
            arrivals = audience == null ? new Signal() : audience.arrivals();
            audiences.put(tableId, new Audience(arrivals, scheduler.nanoTime()));
            known = Math.min(number, last);
        }
        arrivals.await(
                scheduler, LONGEST_WAIT, () -> !kept(tableId, known).parts().isEmpty());
        return kept(tableId, known);
    }

    private synchronized ComingPart.Some kept(String tableId, long after) {
        List<ComingPart> found = new ArrayList<>();
        for (long number = Math.max(after, last - MOST_PARTS) + 1; number <= last; number++) {
            Kept kept = parts.get(number);
            if (kept != null && kept.tableId().equals(tableId)) {
                found.add(kept.part());
            }
        }
        return new ComingPart.Some(found, last);
    }
}
