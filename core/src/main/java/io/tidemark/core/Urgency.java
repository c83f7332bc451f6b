package io.tidemark.core;

/** The classes of requests to a store, the most urgent first. A store that is short of room gets fewer of the last. */
public enum Urgency {
    /** Also whatever keeps the cluster together, such as its logs and leases. It never waits. */
    COMMIT,
    /** What a caller waits for, and all that has no other class. */
    READ,
    /** Background work that callers wait for: the parts of a large read, and upkeep that has fallen behind. */
    AWAITED,
    /** Upkeep that takes milliseconds. */
    SETTLING,
    UPKEEP,
    BUILD;

    public boolean isBackground() {
        return compareTo(READ) > 0;
    }
}
