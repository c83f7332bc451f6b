package io.tidemark.timeline.log;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a log's {@link Witness} up with one sequencer. No commit fails for it. */
public final class WitnessWriter {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessWriter.class);
    public static final Duration LONGEST_WAIT = Duration.ofMillis(250);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final int MOST_PUTS = 8;
    private static final int ENTRIES_PER_TIDYING = 64;

    /** A reader that has seen the end within {@link LossCheck#GAP} asks for one entry by its name. */
    private static final Duration ENTRIES_KEPT = LossCheck.GAP.multipliedBy(2);

    private final Witness witness;
    private final Scheduler scheduler;
    private final CompletableFuture<?> ended;

    /** A log has a store of its own so that commits do not wait for the main one. */
    private final boolean awaited;

    private long wanted;
    private long untidyEntries;
    private long begun;
    private long highestNoted;
    private int writing;
    private volatile boolean overdue;
    private boolean tidying;

    public static List<WitnessWriter> allOf(TableLog log, Scheduler scheduler, CompletableFuture<?> ended) {
        return log.witnesses().stream()
                .map(witness -> new WitnessWriter(witness, witness.equals(log.nearWitness()), scheduler, ended))
                .toList();
    }

    private WitnessWriter(Witness witness, boolean awaited, Scheduler scheduler, CompletableFuture<?> ended) {
        this.witness = witness;
        this.scheduler = scheduler;
        this.ended = ended;
        this.awaited = awaited;
    }

    /** Starts to note a slot that is stored. Running the result waits for that, unless an earlier put is overdue. */
    public Runnable begin(long slot) {
        synchronized (this) {
            wanted = slot;
            if (writing > 0 && (overdue || !awaited || writing == MOST_PUTS)) {
                return () -> {};
            }
            writing++;
            overdue = false;
            begun = slot;
        }
        CompletableFuture<Boolean> tried = new CompletableFuture<>();
        scheduler.start(() -> catchUp(slot, tried));
        return () -> {
            if (awaited && !scheduler.awaitDone(tried, LONGEST_WAIT)) {
                overdue = true;
            }
        };
    }

    private void catchUp(long first, CompletableFuture<Boolean> tried) {
        long slot = first;
        boolean more = true;
        while (more) {
            boolean noted = attempt(slot);
            synchronized (this) {
                highestNoted = noted ? Math.max(highestNoted, slot) : highestNoted;
                more = wanted > begun || (!noted && slot == begun && !ended.isDone());
                writing -= more ? 0 : 1;
                overdue = overdue || !noted;
                begun = wanted;
                slot = wanted;
                untidyEntries += noted ? 1 : 0;
            }
            tried.complete(true);
            tidyIfDue();
            if (more && !noted) {
                scheduler.sleep(RETRY_PAUSE);
            }
        }
    }

    /** What this leaves goes with the next, or when the table rests. */
    private void tidyIfDue() {
        long through;
        synchronized (this) {
            if (tidying || untidyEntries < ENTRIES_PER_TIDYING) {
                return;
            }
            tidying = true;
            untidyEntries = 0;
            through = highestNoted;
        }
        scheduler.start(() -> tidyLater(through));
    }

    private void tidyLater(long through) {
        if (scheduler.awaitDone(ended, ENTRIES_KEPT)) {
            return;
        }
        try {
            witness.forgetThrough(through);
        } catch (TidemarkException e) {
            LOG.debug("Tidying the witness is put off: {}", e.getMessage());
        }
        synchronized (this) {
            tidying = false;
        }
        tidyIfDue();
    }

    private boolean attempt(long slot) {
        try {
            witness.note(slot);
            return true;
        } catch (TidemarkException e) {
            LOG.debug("The witness of slot {} is put off: {}", slot, e.getMessage());
            return false;
        }
    }
}
