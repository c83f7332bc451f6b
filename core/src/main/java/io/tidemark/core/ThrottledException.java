package io.tidemark.core;

/** A store has asked for fewer requests. It is {@code unavailable}, and says nothing against the object. */
public final class ThrottledException extends TidemarkException {
    public ThrottledException(String message, Throwable cause) {
        super(ErrorCode.UNAVAILABLE, message, cause);
    }
}
