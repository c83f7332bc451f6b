package io.tidemark.engine.rpc;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An exception on its way to another node.
 *
 * @param location is set when an object is damaged or missing
 * @param cause null if there is no more to say, or the sender is older. {@link Result} carries it.
 */
public record Failure(
        ErrorCode code,
        String message,
        @Nullable String location,
        @JsonIgnore @Nullable Cause cause) {
    private static final Logger LOG = LoggerFactory.getLogger(Failure.class);

    /**
     * @param fault what a store did, or null if the object was too large for the heap
     * @param object the one that was to be read
     */
    public record Cause(
            StoreFault.@Nullable Kind fault, @Nullable String object) {
        private static @Nullable Cause of(TidemarkException error) {
            return StoreFault.behind(error)
                    .map(fault ->
                            new Cause(fault.kind(), StoreFault.unreadIn(fault).orElse(null)))
                    .or(() -> NoRoomException.fileTooLargeIn(error).map(file -> new Cause(null, file)))
                    .orElse(null);
        }
    }

    public Failure(ErrorCode code, String message, @Nullable String location) {
        this(code, message, location, null);
    }

    public static Failure of(Throwable thrown) {
        return switch (thrown) {
            case DamagedObjectException damage ->
                new Failure(ErrorCode.DAMAGED, damage.problem(), damage.location(), Cause.of(damage));
            case TidemarkException error -> new Failure(error.code(), error.getMessage(), null, Cause.of(error));
            default -> {
                LOG.error("Unexpected failure", thrown);
                yield new Failure(ErrorCode.INTERNAL, thrown.toString(), null);
            }
        };
    }

    public TidemarkException toException() {
        StoreFault fault = cause != null && cause.fault() instanceof StoreFault.Kind kind
                ? new StoreFault(kind, cause.object(), message, null)
                : null;
        if (location != null) {
            // That constant is how every release encodes a missing object.
            return message.equals(MissingObjectException.PROBLEM)
                    ? new MissingObjectException(location)
                    : new DamagedObjectException(location, message, fault);
        }
        if (fault != null) {
            return code == fault.code() ? fault : code.error(message, fault);
        }
        return cause == null ? code.error(message) : new NoRoomException(code, message, cause.object());
    }

    /** Whether the same node may do better next time. */
    public boolean mayPass() {
        return code == ErrorCode.UNAVAILABLE || code == ErrorCode.INTERNAL;
    }
}
