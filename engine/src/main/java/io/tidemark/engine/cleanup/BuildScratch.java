package io.tidemark.engine.cleanup;

import io.tidemark.engine.ages.FirstListings;
import io.tidemark.engine.build.PieceRenewal;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.job.Rounds;
import io.tidemark.engine.job.Term;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Rids a running build of the entries of expired files. The pieces that have some are written again, and whatever else the
 * build has written and no longer needs is deleted, which otherwise waits for its end.
 */
final class BuildScratch {
    private final Term term;
    private final InstantAges ages;
    private final Rounds rounds;
    /** By index, how many of its files were retained when it was last rid of the others. */
    private final Map<Long, Long> retainedWhenClean = new HashMap<>();

    BuildScratch(Term term, InstantAges ages) {
        this.term = term;
        this.ages = ages;
        this.rounds = new Rounds(term, Duration.ZERO);
    }

    /** Returns the objects that no state can name again. By itself it waits for half the period of erasure, so that a build is set back at most twice in each. */
    List<String> release(Effort effort) {
        return rounds.call(() -> {
            if (effort == Effort.PURGE) {
                retainedWhenClean.clear();
            }
            TableState state = term.state();
            List<String> stale = state.indexes().values().stream()
                    .filter(index -> isStale(state, index))
                    .map(index -> String.valueOf(index.id()))
                    .toList();
            FirstListings noticed = ages.all().staleBuilds();
            Duration patience = effort == Effort.PURGE
                    ? Duration.ZERO
                    : Duration.ofSeconds(state.header().retention().eraseSeconds())
                            .dividedBy(2);
            List<String> due = noticed.olderThan(patience, stale.stream());
            List<String> scratch = due.stream()
                    .flatMap(id -> release(Long.parseLong(id)).stream())
                    .toList();
            noticed.olderThan(patience, stale.stream().filter(id -> !due.contains(id)));
            return scratch;
        });
    }

    /** A merge of clean pieces is left to end, or takeovers could have it begun again for ever. */
    private boolean isStale(TableState state, Index index) {
        Collection<Segment> segments = index.backfill().segments().values();
        return index.building()
                && (segments.stream().anyMatch(segment -> hasExpiredEntries(state, segment))
                        || (segments.stream().allMatch(segment -> segment.cuts() == null)
                                && retainedFiles(state, index)
                                        != retainedWhenClean.getOrDefault(
                                                index.id(), index.plan().fileIds())));
    }

    private List<String> release(long indexId) {
        TablePaths paths = term.state().paths();
        // Listed first: an attempt that begins after the halt writes under other names.
        List<String> written = term.node().store().list(paths.work(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> paths.pinOf(location).equals(OptionalLong.of(indexId)))
                .toList();
        Set<String> needed = new HashSet<>();
        term.backfills().whileHalted(term, indexId, () -> {
            TableState halted = term.confirmedState();
            if (halted.indexes().get(indexId) instanceof Index index && index.building()) {
                try (Job job = Job.under(term, indexId)) {
                    PieceRenewal renewal = new PieceRenewal(term, job, index.spec());
                    index.backfill()
                            .segments()
                            .values()
                            .forEach(segment -> renewal.dropExpiredEntries(halted, segment));
                }
                retainedWhenClean.put(indexId, retainedFiles(halted, index));
            }
            needed.addAll(NamedObjects.among(term.confirmedState(), written));
        });
        return written.stream().filter(location -> !needed.contains(location)).toList();
    }

    private static long retainedFiles(TableState state, Index index) {
        long end = index.plan().fileIds();
        return state.files().count(0, end)
                - state.files()
                        .between(0, end, FileQuery.removedThrough(state.horizon()))
                        .count();
    }

    private static boolean hasExpiredEntries(TableState state, Segment segment) {
        return segment.pieces().values().stream().anyMatch(piece -> PieceRenewal.hasExpiredEntries(state, piece));
    }
}
