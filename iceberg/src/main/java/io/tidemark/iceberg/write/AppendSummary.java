package io.tidemark.iceberg.write;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.iceberg.SnapshotSummary;

/**
 * What a snapshot's summary tells about its writer. A writer that notes its own progress there may have decided what
 * to append by reading earlier notes, so its append is not blind.
 *
 * @param notes the entries that the writer added to Iceberg's own
 * @param rebasesItself Iceberg Java made it, which answers a conflict by committing the same files on the newer snapshot
 * @param byEngine it is the result of a statement, which may have been a {@code MERGE} that found nothing to change
 * @param bySpark unlike Trino, it loads the table again before its first attempt
 */
record AppendSummary(Map<String, String> notes, boolean rebasesItself, boolean byEngine, boolean bySpark) {
    private static final Pattern ROUTINE = Pattern.compile("(added|total|manifests)-.*|changed-partition-count"
            + "|entries-processed|partition-summaries-included|partitions\\..*|engine-(name|version)|iceberg-version"
            + "|app-(id|name)|spark\\.app\\..*|trino_(query_id|user)|tidemark\\.(read-at|left-out)");
    private static final String QUERY = "spark.sql.streaming.queryId";
    private static final String EPOCH = "spark.sql.streaming.epochId";
    private static final String FLINK_JOB = "flink.job-id";
    private static final String FLINK_OPERATOR = "flink.operator-id";
    private static final Pattern CONNECT_OFFSETS = Pattern.compile("kafka\\.connect\\.(control\\.)?offsets\\..*");
    private static final int MAX_CHARACTERS = 4_096;

    static AppendSummary of(List<org.apache.iceberg.Snapshot> snapshots) {
        Map<String, String> notes = new TreeMap<>();
        snapshots.forEach(snapshot -> notes.putAll(snapshot.summary()));
        boolean rebasesItself = notes.getOrDefault("iceberg-version", "").startsWith("Apache Iceberg");
        boolean bySpark = "spark".equals(notes.get("engine-name")) || notes.containsKey("spark.app.id");
        boolean byEngine = bySpark || notes.containsKey("engine-name") || notes.containsKey("trino_query_id");
        notes.keySet().removeIf(name -> ROUTINE.matcher(name).matches());
        if (notes.toString().length() > MAX_CHARACTERS) {
            throw Updates.refuse("keep the snapshot's properties", "they are over " + MAX_CHARACTERS + " characters");
        }
        return new AppendSummary(notes, rebasesItself, byEngine, bySpark);
    }

    /** Spark's streaming writer reads earlier snapshots only to skip a repeated epoch, which the request id does too. */
    boolean blind() {
        return Set.of(QUERY, EPOCH).containsAll(notes.keySet());
    }

    /** Other statements of its session may have run at the same time. */
    boolean ofStatement() {
        return byEngine && rebasesItself && !ofStream();
    }

    boolean ofStream() {
        return notes.containsKey(QUERY) || job().isPresent();
    }

    /** Flink commits a checkpoint with no deletes as an overwrite if it is due together with one that has some. */
    boolean isFlinkCheckpoint() {
        return notes.containsKey(FLINK_JOB) && !notes.containsKey(SnapshotSummary.REPLACE_PARTITIONS_PROP);
    }

    /** A job that is known to read no rows, and no notes but its own. */
    Optional<String> job() {
        if (notes.containsKey(FLINK_JOB)) {
            return Optional.of("flink " + notes.get(FLINK_JOB) + " " + notes.getOrDefault(FLINK_OPERATOR, ""));
        }
        return notes.keySet().stream()
                .filter(CONNECT_OFFSETS.asMatchPredicate())
                .findFirst()
                .map(name -> "connect " + name);
    }

    /** The name under which the table keeps the notes. Unknown writers are told apart by the names of theirs. */
    Optional<String> writer() {
        if (notes.isEmpty()) {
            return Optional.empty();
        }
        return job().or(() -> Optional.of(
                notes.containsKey(QUERY) ? "spark " + notes.get(QUERY) : "other " + String.join(" ", notes.keySet())));
    }

    /** Not Flink's job and checkpoint: a job with a fixed id that starts afresh counts its checkpoints from 1 again. */
    String requestId(long snapshotId) {
        return notes.containsKey(QUERY) && notes.containsKey(EPOCH)
                ? "spark-" + notes.get(QUERY) + "-" + notes.get(EPOCH)
                : "iceberg-" + snapshotId;
    }
}
