package io.tidemark.core;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A store has not done what it was asked, and has said nothing against the object. It is {@code unavailable} of whatever kind,
 * because an earlier attempt of a write may have landed.
 */
public final class StoreFault extends TidemarkException {
    public enum Kind {
        /** No answer, or an error. An outage and a bad sector both look so. */
        FAILED,
        /** The store has asked for fewer requests. */
        THROTTLED,
        /** Only an operator can mend it, as with a missing permission. A task does not wait for that. */
        DENIED,
        /** The whole store is not at its address. It may come back. */
        AWAY
    }

    private final Kind kind;
    private final @Nullable String unread;

    /** @param unread the location of the object that was to be read, or null for any other request */
    public StoreFault(Kind kind, @Nullable String unread, String message, @Nullable Throwable cause) {
        super(ErrorCode.UNAVAILABLE, message, cause);
        this.kind = kind;
        this.unread = unread;
    }

    public static StoreFault ofRead(Kind kind, String location, String problem) {
        return new StoreFault(kind, location, "Cannot read " + location + ": " + problem, null);
    }

    /** The fault that an error is, or was made from. */
    public static Optional<StoreFault> behind(@Nullable Throwable error) {
        if (error instanceof StoreFault fault) {
            return Optional.of(fault);
        }
        return error instanceof TidemarkException ? behind(error.getCause()) : Optional.empty();
    }

    public static boolean is(Kind kind, @Nullable Throwable error) {
        return behind(error).filter(fault -> fault.kind == kind).isPresent();
    }

    /** The object that a store has failed to give, if that is behind the error. */
    public static Optional<String> unreadIn(@Nullable Throwable error) {
        return behind(error).map(fault -> fault.unread);
    }

    /** A whole store's fault does not know which object was wanted. */
    public StoreFault ofReading(String location, String uri) {
        return unread != null ? this : new StoreFault(kind, location, "Cannot read " + uri + ". " + getMessage(), this);
    }

    public Kind kind() {
        return kind;
    }
}
