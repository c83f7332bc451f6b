package io.tidemark.iceberg.read;

import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedCollection;

/**
 * What the client of a load may read from the store, and so what must be written for it.
 *
 * @param plansItself it is known to scan by the manifests, whatever a table's configuration says
 */
public record Audience(Manifests manifests, History history, Dialect dialect, boolean plansItself) {
    public static final Audience EXPORT = new Audience(Manifests.ALWAYS, History.NOT_READ, Dialect.PLAIN);

    private static final int LISTED_SNAPSHOTS = 100;
    private static final int UNLISTED_COMMITS = 1_000;

    // The work of one snapshot's manifests is counted in files. Checking this many keys costs about as much as one.
    private static final int KEYS_PER_FILE = 4_096;
    private static final int FILES_PER_LOAD = 4_096;

    // Up to here even a busy table can afford manifests for every commit, so tools that peek at them just work.
    private static final int SMALL_TABLE_FILES = 256;
    private static final int SMALL_TABLE_KEYS = 65_536;

    // Up to here one snapshot's manifests do not hold up a query that has no use for them by much.
    static final int AFFORDABLE_FILES = 16_384;
    private static final int AFFORDABLE_KEYS = 1 << 20;

    /** When a snapshot gets manifests of all its files. */
    public enum Manifests {
        OF_SMALL_TABLES,
        WHERE_AFFORDABLE,
        ALWAYS
    }

    /** How far behind an incremental reader can be. */
    public enum History {
        /** The client has no incremental reads. */
        NOT_READ(LISTED_SNAPSHOTS, Duration.ZERO),
        /** It said that it only writes, so they fail on all but small tables. */
        REFUSED(LISTED_SNAPSHOTS, Duration.ZERO),
        LATEST(LISTED_SNAPSHOTS, Duration.ZERO),
        /** Flink's source looks once a minute by default. */
        POLLED(1_000, Duration.ofMinutes(2)),
        LONG(10_000, Duration.ofDays(36_500));

        private final int mostSnapshots;
        private final Duration reach;

        History(int mostSnapshots, Duration reach) {
            this.mostSnapshots = mostSnapshots;
            this.reach = reach;
        }
    }

    public Audience(Manifests manifests, History history, Dialect dialect) {
        this(manifests, history, dialect, false);
    }

    /**
     * Spark's changelog is empty, with no error, if it ends before every snapshot and barrier of a load. The load may come a
     * little later, so the listed snapshots count as slack.
     */
    public boolean mayMissAChangelogOf(TableState state) {
        return unlistedCommits() < state.snapshots().size();
    }

    /** How many of the commits before the listed ones get a barrier. Each adds about 300 bytes to a load. */
    public int unlistedCommits() {
        if (!dialect.mayBeJava() && dialect != Dialect.PLAIN) {
            return 0;
        }
        return switch (history) {
            case NOT_READ, REFUSED -> 0;
            case LATEST, POLLED -> UNLISTED_COMMITS;
            case LONG -> Integer.MAX_VALUE;
        };
    }

    /** Iceberg Java and PyIceberg travel in time by the snapshot log. */
    boolean mayIgnoreTheLog() {
        return !equals(EXPORT) && (dialect == Dialect.UNKNOWN || dialect == Dialect.PLAIN);
    }

    boolean readsIncrementally() {
        return history != History.NOT_READ;
    }

    /** No incremental reader gets past a commit to a keyed table, so nothing is written for one. */
    boolean readsAddedFiles(TableState state) {
        return history != History.NOT_READ
                && history != History.REFUSED
                && !state.schema().keyed();
    }

    /** The snapshots to list, oldest first. */
    List<Snapshot> listed(TableState state, SequencedCollection<Snapshot> newestFirst) {
        History reach = readsAddedFiles(state) ? history : History.LATEST;
        List<Snapshot> listed = new ArrayList<>();
        for (Snapshot snapshot : newestFirst) {
            if (listed.size() == reach.mostSnapshots
                    || (listed.size() >= LISTED_SNAPSHOTS
                            && listed.getFirst().timeMillis() - snapshot.timeMillis() > reach.reach.toMillis())) {
                break;
            }
            listed.add(snapshot);
        }
        return listed.reversed();
    }

    /** How many of the latest snapshots get manifests of all their files. */
    int withManifests(TableState state) {
        int files = state.files().stored().files();
        long keys = keysOf(state);
        if (manifests == Manifests.ALWAYS || (files <= SMALL_TABLE_FILES && keys <= SMALL_TABLE_KEYS)) {
            return Math.clamp(FILES_PER_LOAD / (1 + files + keys / KEYS_PER_FILE), 1, LISTED_SNAPSHOTS);
        }
        boolean affordable = state.files().live().files() <= AFFORDABLE_FILES && keys <= AFFORDABLE_KEYS;
        return manifests == Manifests.WHERE_AFFORDABLE && affordable ? 1 : 0;
    }

    /** Whether a load means finding the superseded rows among many keys. */
    boolean slowToLoad(TableState state) {
        return keysOf(state) > SMALL_TABLE_KEYS && withManifests(state) > 0;
    }

    private static long keysOf(TableState state) {
        return state.schema().keyed() ? state.files().stored().rows() : 0;
    }
}
