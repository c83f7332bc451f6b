package io.tidemark.core;

/** An object is gone. That is damage only if a fresh table state still names it. */
public final class MissingObjectException extends DamagedObjectException {
    public static final String PROBLEM = "it is missing";

    public MissingObjectException(String location) {
        super(location, PROBLEM);
    }
}
