package io.tidemark.core;

/** A read was refused memory: for now if the code is {@code unavailable}, and else for good. A smaller one may fit. */
public final class NoRoomException extends TidemarkException {
    public NoRoomException(ErrorCode code, String message) {
        super(code, message, null);
    }
}
