package io.tidemark.connector;

/** Fails a query that would scan, where its session has asked for that. */
public final class IndexRequired extends RuntimeException {
    private static final long serialVersionUID = 1;

    IndexRequired(String message) {
        super(message);
    }
}
