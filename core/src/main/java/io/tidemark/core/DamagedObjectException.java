package io.tidemark.core;

import org.jspecify.annotations.Nullable;

/** A stored object is not what was written. */
public class DamagedObjectException extends TidemarkException {
    private final String location;
    private final String problem;

    public DamagedObjectException(String location, String problem) {
        this(location, problem, null);
    }

    public DamagedObjectException(String location, String problem, @Nullable Throwable cause) {
        super(ErrorCode.DAMAGED, "Cannot read " + location + ": " + problem, cause);
        this.location = location;
        this.problem = problem;
    }

    public String location() {
        return location;
    }

    public String problem() {
        return problem;
    }
}
