package io.tidemark.engine.cleanup;

import io.tidemark.engine.ages.FirstListings;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds what Iceberg clients wrote and did not commit. Their file names tell no age, so it is counted from the first
 * listing that had them, and passed on from one sequencer to the next.
 */
final class AbandonedFiles {
    /** Hadoop writes one of these beside each file in a folder. */
    private static final Pattern CHECKSUMS = Pattern.compile("(.*/)\\.([^/]+)\\.crc");

    private AbandonedFiles() {}

    /** Those of a listing of all uncommitted files that have gone uncommitted for as long as an upload may. */
    static List<String> among(List<String> listed, FirstListings ages, Ledger ledger, Retention retention) {
        return ages.olderThan(
                Duration.ofSeconds(retention.requestSeconds()),
                listed.stream().filter(file -> ledger.canStillCommit(file) && !checksAUsedFile(file, ledger)));
    }

    /** Whether it has the checksums of a file that was committed or voided. No commit can take it, since no key starts with a dot. */
    static boolean checksAUsedFile(String location, Ledger ledger) {
        Matcher name = CHECKSUMS.matcher(location);
        return name.matches() && !ledger.canStillCommit(name.group(1) + name.group(2));
    }
}
