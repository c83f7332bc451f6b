package io.tidemark.engine.command;

import io.tidemark.engine.job.Effort;
import java.time.Duration;

/** One full round of settling and compaction. {@code purge} rewrites every file that has a dead row. */
public record Compact(boolean purge) implements Command {
    @Override
    public long run(Leadership leader) {
        leader.term().confirmedState();
        leader.jobs().compact(purge ? Effort.PURGE : Effort.REQUESTED);
        return leader.term().state().instant();
    }

    @Override
    public Duration timeout() {
        return Duration.ofHours(12);
    }
}
