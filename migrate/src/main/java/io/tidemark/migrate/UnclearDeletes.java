package io.tidemark.migrate;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cluster.server.SourceDoubts;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.Sources;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;

/**
 * Release 0.5.0 applied equality deletes by a floating-point zero or NaN, and so took rows that Iceberg's readers keep. Its sequencers and
 * workers go on doing that in a rolling upgrade, so until the table is migrated each server checks every snapshot that it reads. The
 * migration expires the earlier ones that fail, and waits for the source to be rewritten if the latest does.
 */
final class UnclearDeletes extends ChainedDoubts {
    private static final int SNAPSHOTS_AT_ONCE = 16;

    private final Means means;
    private final UnclearDeleteSearch search;
    private final NavigableSet<Long> sound = new ConcurrentSkipListSet<>();
    private volatile long withoutFloatsThrough;

    UnclearDeletes(Storage node, Means means, SourceDoubts others) {
        super(others);
        this.means = means;
        this.search = new UnclearDeleteSearch(node);
    }

    static void expire(Leadership leadership) {
        Term term = leadership.term();
        if (!followsIceberg(term.state()) || !UnclearDeleteSearch.hasHadFloats(look(term))) {
            return;
        }
        // The round under way may have a result of the last old worker.
        leadership.follower().awaitRound(Duration.ofDays(1));
        TableState table = term.state();
        if (!mayBeIn(table)) {
            return;
        }
        SourceHead head = look(term);
        Sources sources = term.node().sources();
        UnclearDeleteSearch search = new UnclearDeleteSearch(term.node());
        long latest = table.snapshots().lastKey();
        if (search.objection(sources, head, table, latest).orElse(null) instanceof TidemarkException why) {
            throw refusal(table, latest, why);
        }
        List<Long> earlier = table.snapshots().headMap(latest, false).keySet().stream()
                .filter(snapshot -> !Following.hasLost(table, snapshot))
                .toList();
        Set<Long> unsound = term
                .scheduler()
                .map(
                        earlier,
                        SNAPSHOTS_AT_ONCE,
                        snapshot ->
                                search.objection(sources, head, table, snapshot).map(_ -> snapshot))
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
        if (!unsound.isEmpty()) {
            leadership.follower().expireUnconfirmed(unsound);
        }
    }

    private static SourceHead look(Term term) {
        return term.node()
                .sources()
                .look(Objects.requireNonNull(term.state().following()).source())
                .seenBy(term.state());
    }

    private static boolean followsIceberg(TableState table) {
        return table.following() instanceof Following following
                && following.position() != null
                && !following.source().delta();
    }

    private static boolean mayBeIn(TableState table) {
        return table.header().level() < AllMigrations.SEARCHED_LEVEL
                && followsIceberg(table)
                && (!table.tail().log().runs().isEmpty()
                        || table.retainedFiles(FileQuery.with(FileTrait.WITH_VECTOR))
                                .findAny()
                                .isPresent());
    }

    @Override
    void requireNone(TableState table, long instant) {
        if (!(table.snapshots().floorKey(instant) instanceof Long snapshot)
                || snapshot <= withoutFloatsThrough
                || sound.contains(snapshot)
                || !mayBeIn(table)) {
            return;
        }
        SourceHead head = means.look();
        if (!UnclearDeleteSearch.hasHadFloats(head)) {
            withoutFloatsThrough = table.snapshots().lastKey();
        } else if (search.objection(means.sources(), head, table, snapshot).orElse(null)
                instanceof TidemarkException why) {
            throw refusal(table, snapshot, why);
        } else {
            sound.headSet(table.snapshots().firstKey()).clear();
            sound.add(snapshot);
        }
    }

    private static TidemarkException refusal(TableState table, long snapshot, TidemarkException why) {
        ErrorCode ofLatest = why.code() == ErrorCode.INVALID ? ErrorCode.NOT_READY : ErrorCode.UNAVAILABLE;
        return (snapshot < table.snapshots().lastKey() ? ErrorCode.EXPIRED : ofLatest)
                .error(
                        "Release 0.5.0 may have deleted rows of table '" + table.name() + "' at instant " + snapshot
                                + " that its source keeps. " + why.getMessage(),
                        why);
    }

    @Override
    public boolean areRight(TableState state, long instant) {
        try {
            requireNone(state, instant);
        } catch (TidemarkException unproven) {
            return false;
        }
        return super.areRight(state, instant);
    }
}
