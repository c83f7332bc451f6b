package io.tidemark.store;

/**
 * The log of another program's table, which says which of the files around it are live.
 *
 * @param table the folder that holds the log's own
 */
public record ForeignLog(Kind kind, String table) {
    public enum Kind {
        DELTA("_delta_log/"),
        HUDI(".hoodie/"),
        SPARK_STREAM("_spark_metadata/"),
        ICEBERG("metadata/");

        final String folder;

        Kind(String folder) {
            this.folder = folder;
        }
    }

    public String folder() {
        return table + kind.folder;
    }

    /** Why its files cannot be taken as they lie. */
    public String objection() {
        return kind == Kind.ICEBERG
                ? "it is part of an Iceberg table, whose snapshots decide which of its rows are live."
                        + " Import the current metadata file in " + folder() + " instead."
                : decidedBy(kind == Kind.HUDI ? "its table's " + kind.folder : folder());
    }

    static String decidedBy(String log) {
        return log + " decides which of its rows are live. Write the table out as plain Parquet first.";
    }
}
