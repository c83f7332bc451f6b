package io.tidemark.engine.job;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Lets compaction put its outputs in place between two rounds of settling. An output that lands during a round has missed it,
 * and the next must read that round's keys again. Only speed is at stake, so neither side waits for long.
 */
public final class RoundGaps {
    private static final Duration LONGEST_WAIT_FOR_GAP = Duration.ofMinutes(1);
    private static final Duration LONGEST_GAP = Duration.ofSeconds(10);

    private final Term term;
    private final AtomicInteger swaps = new AtomicInteger();
    private volatile boolean inRound;

    public RoundGaps(Term term) {
        this.term = term;
    }

    public void round(Effort effort, Runnable round) {
        term.awaitCondition(effort == Effort.BACKGROUND ? LONGEST_GAP : Duration.ZERO, () -> swaps.get() == 0);
        inRound = true;
        try {
            round.run();
        } finally {
            inRound = false;
            term.changes().raise();
        }
    }

    public <T> T inGap(Effort effort, Supplier<T> swap) {
        swaps.incrementAndGet();
        try {
            term.awaitCondition(effort == Effort.BACKGROUND ? LONGEST_WAIT_FOR_GAP : Duration.ZERO, () -> !inRound);
            return swap.get();
        } finally {
            swaps.decrementAndGet();
            term.changes().raise();
        }
    }
}
