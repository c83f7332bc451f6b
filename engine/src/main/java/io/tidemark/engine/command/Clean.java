package io.tidemark.engine.command;

import io.tidemark.engine.job.Effort;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One full round of cleanup.
 *
 * @param retainSeconds in place of the table's retention, for this round only
 * @param purge rewrites every run that has an entry of an expired file
 * @param seen the horizon does not pass this instant, so a late copy cannot expire what came after the request
 */
public record Clean(
        @Nullable Long retainSeconds,
        boolean purge,
        @Nullable Long seen) implements Command {
    public Clean(@Nullable Long retainSeconds, boolean purge) {
        this(retainSeconds, purge, null);
    }

    @Override
    public Command asOf(LongSupplier latest) {
        return seen == null ? new Clean(retainSeconds, purge, latest.getAsLong()) : this;
    }

    @Override
    public long run(Leadership leader) {
        Retention retention = leader.term().confirmedState().header().retention();
        leader.jobs()
                .clean(
                        retainSeconds == null ? retention : retention.withInstantSeconds(retainSeconds),
                        Objects.requireNonNullElse(seen, Long.MAX_VALUE),
                        purge ? Effort.PURGE : Effort.REQUESTED);
        return leader.term().state().instant();
    }

    @Override
    public Duration timeout() {
        return Duration.ofHours(12);
    }
}
