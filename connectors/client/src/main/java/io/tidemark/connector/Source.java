package io.tidemark.connector;

/** A table as an engine knows it, whatever it is called there or in Tidemark. */
public record Source(String format, String id, String location) {
    public static Source iceberg(String uuid, String location) {
        return new Source("iceberg", uuid, location);
    }

    /** @param location not percent-encoded, as Hadoop prints a path */
    public static Source delta(String id, String location) {
        return new Source("delta", id, location);
    }
}
