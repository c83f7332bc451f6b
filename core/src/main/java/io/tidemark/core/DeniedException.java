package io.tidemark.core;

/**
 * A store refused a request for a reason that only an operator can mend, such as a missing permission. Requests treat it as
 * {@code unavailable}, because an earlier attempt of a write may have landed. A task does not wait for it to pass.
 */
public final class DeniedException extends TidemarkException {
    public DeniedException(String message, Throwable cause) {
        super(ErrorCode.UNAVAILABLE, message, cause);
    }
}
