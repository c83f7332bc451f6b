package io.tidemark.core;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A read was refused memory: for now if the code is {@code unavailable}, and else for good. A smaller one may fit. */
public final class NoRoomException extends TidemarkException {
    private final @Nullable String file;

    public NoRoomException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public NoRoomException(ErrorCode code, String message, @Nullable String file) {
        super(code, message, null);
        this.file = file;
    }

    public static NoRoomException forNow(String reason) {
        return new NoRoomException(
                ErrorCode.UNAVAILABLE, "This server is overloaded: " + reason + ". Try again, or use another server.");
    }

    /** The location of the file that can never fit, if that is what the error says. */
    public static Optional<String> fileTooLargeIn(TidemarkException error) {
        return error instanceof NoRoomException refusal && error.code() == ErrorCode.TOO_LARGE
                ? Optional.ofNullable(refusal.file)
                : Optional.empty();
    }
}
