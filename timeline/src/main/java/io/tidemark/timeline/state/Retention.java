package io.tidemark.timeline.state;

import io.tidemark.core.ErrorCode;
import java.time.Duration;

/**
 * How long a table keeps things.
 *
 * @param instantSeconds how long an instant stays readable after a later one replaced it
 * @param requestSeconds how long request ids are remembered and uploads can be committed
 * @param eraseSeconds how long a dead row, or a dead file's index entries, may stay in a file that is otherwise fine
 * @param keepsImports the owner did not choose that period, so it does not have imported files rewritten
 */
public record Retention(long instantSeconds, long requestSeconds, long eraseSeconds, boolean keepsImports) {
    private static final long MAX_SECONDS = Duration.ofDays(36_500).toSeconds();
    private static final long MOST_LEAD_MILLIS = Duration.ofMinutes(1).toMillis();

    public static final Retention DEFAULT = new Retention(
            Duration.ofHours(1).toSeconds(),
            Duration.ofDays(1).toSeconds(),
            Duration.ofDays(10).toSeconds(),
            true);

    public Retention {
        for (long seconds : new long[] {instantSeconds, requestSeconds, eraseSeconds}) {
            if (seconds < 0 || seconds > MAX_SECONDS) {
                throw ErrorCode.INVALID.error(
                        "Invalid retention " + seconds + ": give 0 to " + MAX_SECONDS + " seconds");
            }
        }
    }

    public Retention(long instantSeconds, long requestSeconds, long eraseSeconds) {
        this(instantSeconds, requestSeconds, eraseSeconds, false);
    }

    /** A stamp well ahead of the clock tells no age, and erasing early loses nothing, so such contents are due at once. */
    public long erasureDeadline(long sinceMillis, long nowMillis) {
        long period = eraseSeconds * 1000;
        return sinceMillis - nowMillis > Math.min(period / 16, MOST_LEAD_MILLIS) ? nowMillis : sinceMillis + period;
    }

    public Retention withInstantSeconds(long seconds) {
        return new Retention(seconds, requestSeconds, eraseSeconds, keepsImports);
    }
}
