package io.tidemark.client;

import java.util.List;
import java.util.Objects;

/**
 * What a round of upkeep leaves.
 *
 * @param left after a purge, and in a listing: what may still hold deleted or overwritten rows
 * @param more the list was cut short
 */
public record UpkeepOutcome(long instant, long oldestInstant, List<Holder> left, boolean more) {
    /** @param rows how many erased rows it is known to hold */
    public record Holder(String location, String reason, long rows, String advice) {}

    public UpkeepOutcome {
        left = Objects.requireNonNullElse(left, List.of());
    }
}
