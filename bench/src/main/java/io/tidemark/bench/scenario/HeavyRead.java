package io.tidemark.bench.scenario;

import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.model.Question;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.bench.workload.Postcodes;
import io.tidemark.bench.workload.Rows;
import io.tidemark.client.Download;
import io.tidemark.client.Read;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** What an analyst does to a server. */
public enum HeavyRead {
    /** Nothing, as a control. */
    NONE,
    /** Looks up postcodes whose rows lie in nearly every file. */
    LOOKUPS,
    /** The same through a covering index. */
    COVERED,
    /** Has Iceberg scans planned for such postcodes. */
    PLANS,
    /** Downloads the table's first million rows. */
    SCANS,
    /** Begins to download the table several times over, and reads none of it. */
    STALLED;

    private static final int COMMONEST_RANK = 100;
    private static final int RANKS = 1_000;
    private static final int SCANNED_ROWS = 1_000_000;
    private static final int STALLED_READERS = 4;
    private static final String PARQUET = "application/vnd.apache.parquet";

    IndexKind index() {
        return this == COVERED ? IndexKind.COVERING_POSTCODE : IndexKind.POSTCODE;
    }

    /** Reads one after another for at least this long, and adds each one's time. */
    void keepUp(Trial trial, Duration length, Samples times) {
        long start = System.nanoTime();
        while (trial.rig().scheduler().since(start).compareTo(length) < 0) {
            long began = System.nanoTime();
            int postcode = Postcodes.ofRank(
                    COMMONEST_RANK + trial.rig().scheduler().random().nextInt(RANKS));
            switch (this) {
                case NONE -> trial.idle(length);
                case LOOKUPS, COVERED ->
                    trial.lookups(index()).ask(new Question.Postcode(postcode), OptionalLong.empty(), began);
                case PLANS -> plan(trial, postcode);
                case SCANS -> scan(trial);
                case STALLED -> stall(trial, length);
            }
            times.add(began);
        }
    }

    private static void plan(Trial trial, int postcode) {
        Map<String, String> filter = Map.of("type", "eq", "term", Rows.POSTCODE, "value", Postcodes.text(postcode));
        String path = "/iceberg/v1/namespaces/default/tables/" + trial.table().name() + "/plan";
        if (!trial.rig().client().post(path, Map.of("filter", filter)).has("file-scan-tasks")) {
            trial.judge().fault("The plan for " + filter + " has no tasks");
        }
    }

    private static void scan(Trial trial) {
        try (Download rows = trial.table().download(Read.latest().limit(SCANNED_ROWS), PARQUET)) {
            rows.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void stall(Trial trial, Duration length) {
        List<Download> unread = Stream.generate(() -> trial.table().download(Read.latest(), "text/csv"))
                .limit(STALLED_READERS)
                .toList();
        trial.idle(length);
        unread.forEach(Download::close);
    }
}
