package io.tidemark.engine.command;

import io.tidemark.engine.job.Effort;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One full round of cleanup.
 *
 * @param retainSeconds in place of the table's retention, for this round only
 * @param purge rewrites every run that has an entry of an expired file
 */
public record Clean(@Nullable Long retainSeconds, boolean purge) implements Command {
    @Override
    public long run(Leadership leader) {
        Retention retention = leader.term().confirmedState().header().retention();
        leader.jobs()
                .clean(
                        retainSeconds == null ? retention : retention.withInstantSeconds(retainSeconds),
                        purge ? Effort.PURGE : Effort.REQUESTED);
        return leader.term().state().instant();
    }

    @Override
    public Duration timeout() {
        return Duration.ofHours(12);
    }
}
