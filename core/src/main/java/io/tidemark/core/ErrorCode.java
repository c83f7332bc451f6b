package io.tidemark.core;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kinds of error that users see, with their HTTP status. */
public enum ErrorCode {
    INVALID(400),
    UNAUTHORIZED(401),
    /** The token is right, but lacks the access that the request needs. */
    FORBIDDEN(403),
    NOT_FOUND(404),
    EXISTS(409),
    NOT_READY(409),
    /** The request did not commit and never will. */
    REFUSED(409),
    EXPIRED(410),
    TOO_LARGE(413),
    /** A stored object is corrupt, truncated, missing or changed. */
    DAMAGED(500),
    INTERNAL(500),
    /** Try again. For a commit, the outcome is unknown. */
    UNAVAILABLE(503);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int httpStatus() {
        return httpStatus;
    }

    @JsonValue
    public String wireName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public TidemarkException error(String message) {
        return new TidemarkException(this, message, null);
    }

    public TidemarkException error(String message, Throwable cause) {
        return new TidemarkException(this, message, cause);
    }
}
