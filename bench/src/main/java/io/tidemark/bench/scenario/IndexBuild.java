package io.tidemark.bench.scenario;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.bench.measure.Usage;
import io.tidemark.bench.measure.UsageMeter;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.client.IndexDefinition;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds indexes side by side, and times them from the request until the last one is ready. */
final class IndexBuild {
    /**
     * @param rows in the table when the build was planned, once for each index
     * @param indexes each one's final status
     */
    record Result(
            List<IndexKind> built,
            long rows,
            double seconds,
            long rowsPerSecondPerCore,
            long rowsPerCoreSecond,
            double indexBytesPerRow,
            double sortedTwicePercent,
            Usage usage,
            List<JsonNode> indexes,
            @JsonIgnore Window window) {}

    private static final Duration SHORTEST_POLL = Duration.ofMillis(10);
    private static final Duration LONGEST_POLL = Duration.ofMillis(200);

    private final Trial trial;
    private final List<IndexKind> kinds;
    private final UsageMeter meter;
    private final long startNanos;
    /** By index. A ready one also counts the files that expired before their turn, which were never sorted. */
    private final Map<String, Long> rowsSorted = new HashMap<>();

    /** @param maxRowsPerSecond for each index; zero for no limit */
    IndexBuild(Trial trial, List<IndexKind> kinds, long maxRowsPerSecond) {
        this(trial, kinds);
        List<IndexDefinition> definitions = kinds.stream()
                .map(kind -> kind.definition(trial.workload().shape()))
                .map(definition -> maxRowsPerSecond > 0 ? definition.maxRowsPerSecond(maxRowsPerSecond) : definition)
                .toList();
        if (trial.rig().plansIndexesTogether()) {
            trial.table().createIndexes(definitions);
        } else {
            trial.rig().scheduler().map(definitions, definitions.size(), trial.table()::createIndex);
        }
    }

    /** For builds that the take-in has just begun. */
    IndexBuild(Trial trial, List<IndexKind> kinds) {
        this.trial = trial;
        this.kinds = kinds;
        this.meter = trial.rig().meter();
        this.startNanos = System.nanoTime();
    }

    UsageMeter meter() {
        return meter;
    }

    List<JsonNode> status() {
        return status("");
    }

    private List<JsonNode> status(String query) {
        List<JsonNode> indexes = kinds.stream()
                .map(kind -> trial.get("/indexes/" + kind.indexName() + query))
                .toList();
        for (JsonNode index : indexes) {
            if (index.path("state").asText().equals("failed")) {
                throw ErrorCode.INTERNAL.error("The build failed: " + index);
            }
            if (index.path("phase").asText().equals("merging")) {
                rowsSorted.merge(
                        index.path("name").asText(), index.path("rows_done").asLong(), Math::max);
            }
        }
        return indexes;
    }

    /** Returns once this share of the rows is durably done, or everything is ready. */
    List<JsonNode> awaitShare(double share) {
        while (true) {
            List<JsonNode> indexes = status();
            if (showProgress(indexes) >= share || ready(indexes)) {
                return indexes;
            }
            // Polling adds at most 0.5% to the time.
            trial.rig()
                    .scheduler()
                    .sleep(Duration.ofNanos(Math.clamp(
                            (System.nanoTime() - startNanos) / 200, SHORTEST_POLL.toNanos(), LONGEST_POLL.toNanos())));
        }
    }

    Result awaitReady() {
        List<JsonNode> indexes;
        do {
            // As the client's own wait does.
            indexes = status("?wait_ms=500");
            showProgress(indexes);
        } while (!ready(indexes));
        Window window = Window.since(startNanos);
        io.tidemark.core.Trace.note("building", "", startNanos, 0, 0);
        Usage usage = meter.read();
        long rows = sum(indexes, "rows_total");
        long sorted = indexes.stream()
                .mapToLong(index -> rowsSorted.getOrDefault(
                        index.required("name").asText(),
                        index.required("rows_total").asLong()))
                .sum();
        long storedRows = trial.get("").required("stored_rows").asLong() * kinds.size();
        Result result = new Result(
                kinds,
                rows,
                window.seconds(),
                Math.round(rows / window.seconds() / trial.rig().cores()),
                Math.round(rows / usage.coreSeconds()),
                (double) sum(indexes, "bytes") / Math.max(rows, storedRows),
                Math.max(0, usage.backfillRows() * 100.0 / Math.max(1, sorted) - 100),
                usage,
                indexes,
                window);
        trial.rig()
                .console()
                .say(
                        "Built %s in %.2f s: %,d rows a second per core, %.1f core-seconds, %.2f bytes a row",
                        kinds,
                        result.seconds(),
                        result.rowsPerSecondPerCore(),
                        usage.coreSeconds(),
                        result.indexBytesPerRow());
        return result;
    }

    private double showProgress(List<JsonNode> indexes) {
        double done = (double) sum(indexes, "rows_done") / Math.max(1, sum(indexes, "rows_total"));
        long twentieths = 20 * sum(indexes, "rows_merged") / Math.max(1, sum(indexes, "rows_total"));
        String phase = indexes.getLast().path("phase").asText();
        trial.rig().console().progress(done, twentieths == 0 ? phase : phase + ", " + 5 * twentieths + "% merged");
        return done;
    }

    static double longestLockMs(List<Result> builds) {
        return builds.stream()
                .flatMap(build -> build.indexes().stream())
                .flatMap(index -> index.required("lock_ms").valueStream())
                .mapToDouble(JsonNode::asDouble)
                .max()
                .orElseThrow();
    }

    static boolean ready(List<JsonNode> indexes) {
        return indexes.stream().allMatch(index -> index.path("state").asText().equals("ready"));
    }

    static long sum(List<JsonNode> indexes, String field) {
        return indexes.stream()
                .mapToLong(index -> index.required(field).asLong())
                .sum();
    }
}
