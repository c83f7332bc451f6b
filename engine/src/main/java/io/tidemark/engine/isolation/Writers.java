package io.tidemark.engine.isolation;

import io.tidemark.store.Locations;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Those who are writing to one table. Its snapshots tell of them, so a followed table's own writers count too.
 *
 * @param commitHere whether they use the cluster's log and upload stores
 * @param file one of the table's newest files, if any of those lies outside the cluster's stores
 */
public record Writers(boolean commitHere, @Nullable String file) {
    private static final int RECENT = 64;
    private static final long LONGEST_MEMORY_MILLIS = Duration.ofMinutes(20).toMillis();
    private static final long LEAST_MEMORY_MILLIS = Duration.ofSeconds(2).toMillis();
    /** A follower may be behind its source. */
    private static final long LEAST_MEMORY_OF_A_SOURCE_MILLIS =
            Duration.ofMinutes(1).toMillis();
    /** A writer that commits seldom is writing its files meanwhile. */
    private static final int GAPS_REMEMBERED = 4;

    public static List<Writers> of(List<TableState> tables, long nowMillis) {
        return tables.stream()
                .filter(table -> commitsFlow(table, nowMillis))
                .map(table -> new Writers(table.following() == null, newestFileInPlace(table)))
                .toList();
    }

    /** A lone commit, such as an import, is no flow. */
    private static boolean commitsFlow(TableState table, long nowMillis) {
        List<Long> times = table.snapshots().descendingMap().values().stream()
                .limit(RECENT)
                .takeWhile(snapshot -> nowMillis - snapshot.timeMillis() < LONGEST_MEMORY_MILLIS)
                .filter(snapshot -> !snapshot.compaction())
                .map(Snapshot::timeMillis)
                .toList();
        if (times.size() < 2) {
            return false;
        }
        long meanGap = (times.getFirst() - times.getLast()) / (times.size() - 1);
        long least = table.following() == null ? LEAST_MEMORY_MILLIS : LEAST_MEMORY_OF_A_SOURCE_MILLIS;
        return nowMillis - times.getFirst() < Math.max(least, GAPS_REMEMBERED * meanGap);
    }

    private static @Nullable String newestFileInPlace(TableState table) {
        return table.files()
                .newestFirst()
                .limit(RECENT)
                .map(file -> file.source().location())
                .filter(Locations::isUri)
                .findFirst()
                .orElse(null);
    }
}
