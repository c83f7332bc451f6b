package io.tidemark.core;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An error with a code that callers can act on. */
public class TidemarkException extends RuntimeException {
    private static final int MOST_CHARACTERS = 32 << 10;

    private final ErrorCode code;

    public TidemarkException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(shortened(message), cause);
        this.code = code;
    }

    /** A message may quote its input, and is copied into replies and logs. Its end often has the remedy. */
    private static String shortened(String message) {
        int kept = MOST_CHARACTERS / 8;
        return message.length() <= MOST_CHARACTERS
                ? message
                : message.substring(0, message.offsetByCodePoints(0, kept)) + " ... "
                        + message.substring(message.offsetByCodePoints(message.length(), -kept));
    }

    public ErrorCode code() {
        return code;
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }
}
