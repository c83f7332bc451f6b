package io.tidemark.simulation.world;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A broken invariant. It is an error, so that no handler in the product takes it for a passing fault. */
public final class Violation extends AssertionError {
    /** In the message of an error that the simulation has thrown on purpose, and that a node may rightly log. */
    public static final String PLANNED = "a planned fault";

    public Violation(String message) {
        super(message);
    }

    public Violation(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    public static void unless(boolean holds, Supplier<String> message) {
        if (!holds) {
            throw new Violation(message.get());
        }
    }
}
