package io.tidemark.engine.command;

import io.tidemark.engine.job.Term;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.log.Completion;
import io.tidemark.timeline.log.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Hands a keyed table's commits to its sequencer, and shows them to those that must know what comes before them. */
public final class CommitQueue {
    private record Queued(List<OfferedPart> parts, CompletableFuture<Outcome> outcome) {}

    private final Term term;
    private final Deque<Queued> undecided = new ArrayDeque<>();
    private final List<Watch> watches = new ArrayList<>();

    /** Collects the parts of each commit that a state may lack which is read after the watch began. */
    public final class Watch implements AutoCloseable {
        private final List<OfferedPart> unseen = new ArrayList<>();

        public List<OfferedPart> takeNew() {
            synchronized (CommitQueue.this) {
                List<OfferedPart> taken = List.copyOf(unseen);
                unseen.clear();
                return taken;
            }
        }

        @Override
        public void close() {
            synchronized (CommitQueue.this) {
                watches.remove(this);
            }
        }
    }

    CommitQueue(Term term) {
        this.term = term;
    }

    public synchronized Watch watch() {
        Watch watch = new Watch();
        forgetDecided();
        undecided.forEach(commit -> watch.unseen.addAll(commit.parts));
        watches.add(watch);
        return watch;
    }

    /** Empty, and queues nothing, if the table's columns are no longer these or the commit's own watch has news. */
    public synchronized Optional<CompletableFuture<Outcome>> add(
            Committed change,
            List<OfferedPart> parts,
            Schema schema,
            @Nullable Watch own,
            Runnable premise,
            Completion completion) {
        if (!term.state().schema().equals(schema) || (own != null && !own.unseen.isEmpty())) {
            return Optional.empty();
        }
        CompletableFuture<Outcome> outcome = term.sequencer().submit(change, Duration.ZERO, premise, completion);
        undecided.add(new Queued(parts, outcome));
        watches.forEach(watch -> watch.unseen.addAll(parts));
        var unused = outcome.whenComplete((_, _) -> forgetDecided());
        return Optional.of(outcome);
    }

    private synchronized void forgetDecided() {
        while (!undecided.isEmpty() && undecided.getFirst().outcome.isDone()) {
            undecided.removeFirst();
        }
    }
}
