package io.tidemark.engine.cluster.rpc;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An exception on its way to another node. {@code location} is set when an object is damaged or missing. */
public record Failure(
        ErrorCode code, String message, @Nullable String location) {
    private static final Logger LOG = LoggerFactory.getLogger(Failure.class);

    public static Failure of(Throwable thrown) {
        return switch (thrown) {
            case DamagedObjectException damage -> new Failure(ErrorCode.DAMAGED, damage.problem(), damage.location());
            case TidemarkException error -> new Failure(error.code(), error.getMessage(), null);
            default -> {
                LOG.error("Unexpected failure", thrown);
                yield new Failure(ErrorCode.INTERNAL, thrown.toString(), null);
            }
        };
    }

    public TidemarkException toException() {
        if (location == null) {
            return code.error(message);
        }
        return message.equals(MissingObjectException.PROBLEM)
                ? new MissingObjectException(location)
                : new DamagedObjectException(location, message);
    }

    /** Whether the same node may do better next time. */
    public boolean mayPass() {
        return code == ErrorCode.UNAVAILABLE || code == ErrorCode.INTERNAL;
    }
}
