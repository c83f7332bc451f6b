package io.tidemark.engine.commit;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.merge.CommitWrites;
import io.tidemark.engine.merge.MarkerRuns;
import io.tidemark.engine.merge.Overtaken;
import io.tidemark.engine.merge.Verdicts;
import io.tidemark.engine.task.Output;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.UploadName;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Rank;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.tail.HeldKeySet;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.format.tail.Positions;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.RankedWrites;
import io.tidemark.timeline.log.Completion;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.Marker;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Records a commit to a table with {@code latest_by}, with the writes that come too late marked as ignored. */
record RankedCommit(Leadership leader, List<OfferedPart> parts, boolean byEqualityDeletes, Recording next) {

    private static final int KEYS_PER_READ = 1 << 16;

    /** Records a commit whose parts are these. */
    interface Recording {
        Outcome record(Committed change, List<OfferedPart> parts, Completion completion);
    }

    /** @param check runs first under the lock */
    Outcome record(Committed plain, Consumer<TableState> check, CommitMemory memory) {
        memory.forRankedWrites(UnwrittenKeys.countOf(parts));
        Scheduler scheduler = leader.term().scheduler();
        CommitWrites writes = new CommitWrites(parts, byEqualityDeletes);
        Committed change = withMarkers(plain, writes);
        while (true) {
            Verdicts verdicts = judge(writes);
            try {
                Outcome outcome = next.record(change, withIgnored(verdicts), verdicts.after(check));
                scheduler.startForAll(leader.ranks()::absorb);
                return outcome;
            } catch (Overtaken _) {
                leader.ranks().absorb();
                scheduler.betweenSteps();
            }
        }
    }

    private Committed withMarkers(Committed change, CommitWrites writes) {
        List<Marker> markers = writes.markers();
        if (markers.isEmpty()) {
            return change.with(new RankedWrites(Map.of(), writes.greatest(), null));
        }
        TableState state = leader.term().state();
        MarkerRuns runs = new MarkerRuns(leader.term());
        UploadName upload =
                new UploadName(state.instant(), leader.term().scheduler().uniqueName());
        return change.withParts(change.parts(), runs.areStored(markers) ? List.of(upload) : List.of())
                .with(new RankedWrites(
                        Map.of(),
                        writes.greatest(),
                        runs.of(markers, new Output(state.paths().upload(upload, "")))));
    }

    private Verdicts judge(CommitWrites writes) {
        Term term = leader.term();
        Verdicts verdicts = new Verdicts(leader.ranks(), writes);
        BitSet unknown = verdicts.unknownKeys();
        Schema schema = term.state().schema();
        Supplier<List<Marker>> search =
                () -> verdicts.findMarkers(term.node(), term.state().tail().ranks());
        CompletableFuture<List<Marker>> beside =
                unknown.isEmpty() ? null : term.scheduler().fork(search);
        Column ranked = schema.rankColumn();
        new LiveRows(leader, verdicts::replay)
                .find(
                        unknown.cardinality(),
                        keys -> writes.firstWritesOf(unknown)
                                .forEach((part, positions) -> giveKeys(parts.get(part), positions, keys)),
                        PartKind.RANKED_DELETES.columns(schema),
                        (key, row) -> verdicts.noteRow(key, Rank.of(ranked, row[row.length - 1])));
        try {
            (beside == null ? search.get() : term.scheduler().await(beside)).forEach(verdicts::noteMarker);
        } catch (DamagedObjectException lostOrMerged) {
            throw LiveRows.unread(lostOrMerged);
        }
        verdicts.judge();
        return verdicts;
    }

    private void giveKeys(OfferedPart offer, int[] positions, Consumer<byte[]> keys) {
        HeldKeySet held = Objects.requireNonNull(offer.ranked()).held();
        KeySetReader stored = Readers.of(leader.term().node()).keySets();
        for (int from = 0; from < positions.length; from += KEYS_PER_READ) {
            int[] some = Arrays.copyOfRange(positions, from, Math.min(positions.length, from + KEYS_PER_READ));
            (held == null ? stored.keys(Objects.requireNonNull(offer.part().keys()), some) : held.keys(some))
                    .forEach(keys);
        }
    }

    /** A row that is ignored wipes no value, whatever it leaves out. */
    private List<OfferedPart> withIgnored(Verdicts verdicts) {
        if (OpenFields.sparseRows(leader.term().state().header(), parts) == 0) {
            return parts;
        }
        Map<Integer, Positions> ignored = verdicts.promiseIgnored();
        return IntStream.range(0, parts.size())
                .mapToObj(part -> parts.get(part).ignoring(ignored.getOrDefault(part, Positions.NONE)))
                .toList();
    }
}
