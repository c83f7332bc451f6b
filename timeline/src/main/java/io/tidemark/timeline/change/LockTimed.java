package io.tidemark.timeline.change;

import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;

/** How long a locked step took. That includes writing the step's own record, so it needs a later one. */
public record LockTimed(long index, Step step, double millis) implements Change {
    public enum Step {
        PLAN,
        FINAL
    }

    public static LockTimed of(long index, Step step, Duration time) {
        return new LockTimed(index, step, time.toNanos() / 1000 / 1000.0);
    }

    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(state.indexes().containsKey(index), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.updateIndex(
                index,
                timed -> timed.with(
                        switch (step) {
                            case PLAN ->
                                new Index.LockTimes(millis, timed.lockTimes().finalMillis());
                            case FINAL -> new Index.LockTimes(timed.lockTimes().planMillis(), millis);
                        }));
    }
}
