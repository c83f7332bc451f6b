package io.tidemark.core;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An error with a code that callers can act on. */
public class TidemarkException extends RuntimeException {
    private final ErrorCode code;

    public TidemarkException(ErrorCode code, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.code = code;
    }

    public ErrorCode code() {
        return code;
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }
}
