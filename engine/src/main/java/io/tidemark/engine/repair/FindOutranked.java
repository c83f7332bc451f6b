package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.merge.MarkerSearch;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.part.Ranks;
import io.tidemark.format.schema.Rank;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Ranking;
import io.tidemark.timeline.state.VectorRef;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Under {@code latest_by} the order of commits proves few deletes, since a late row was never live. So once deletes are given
 * up, this leaves each key one row: the one that is known to be live, or else the newest that no marker keeps out.
 *
 * @param harmed with the vectors that {@link FindSuperseded} has made
 * @param rivals all settled files, likewise
 * @param inDoubt the ids of those that have lost deletes
 * @param log without its lost shards
 */
@Since(FindOutranked.FEATURE_LEVEL)
public record FindOutranked(
        Schema schema,
        List<DatedFile> harmed,
        List<DatedFile> rivals,
        List<Long> inDoubt,
        LoggedDeletes log,
        Ranking ranking,
        Output output)
        implements StorageTask<FindOutranked.Done>, WritingTask<FindOutranked.Done> {
    static final int FEATURE_LEVEL = 7;

    private static final int KEYS_PER_SEARCH = 1 << 16;

    record Done(Map<Long, VectorRef> vectors) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Rows(DataFile file, long[] ranks, DeletionVector known, BitSet outranked) {}

    @Override
    public Done run(Storage node) {
        Readers readers = Readers.of(node);
        List<Rows> own = harmed.stream().map(dated -> rowsOf(readers, dated)).toList();
        Set<Long> doubted = Set.copyOf(inDoubt);
        new SameKeys(readers, schema.keyColumns()).forEach(harmed, rivals, other -> {
            Rows rival = rowsOf(readers, other);
            boolean certain = !doubted.contains(other.file().id());
            return (position, file, ownPosition) -> {
                if (!rival.known.kills(position, Long.MAX_VALUE)
                        && (certain || outranks(rival, position, own.get(file), ownPosition))) {
                    own.get(file).outranked.set(ownPosition);
                }
            };
        });
        VectorPack pack = new VectorPack(output.names(node, "vectors").get());
        Done done = new Done(new TreeMap<>());
        for (Rows rows : own) {
            applyMarkers(node, rows);
            DataFile file = rows.file;
            DeletionVector.Builder dead = new DeletionVector.Builder();
            rows.outranked.stream()
                    .forEach(position -> dead.add(position, Math.min(file.addedAt(), file.foldedThrough())));
            DeletionVector vector = readers.vectorsOf(List.of(file)).getFirst().union(dead.build());
            done.vectors.put(file.id(), new VectorRef(pack.add(vector), vector.size()));
        }
        pack.write(node.store());
        return done;
    }

    private Rows rowsOf(Readers readers, DatedFile dated) {
        DataFile file = dated.file();
        return new Rows(
                file,
                Ranks.readFrom(readers.parquet().open(file.source()), schema.rankColumn())
                        .values(),
                new Liveness(readers, schema.keyColumns(), log)
                        .vectors(List.of(file))
                        .getFirst(),
                new BitSet());
    }

    private static boolean outranks(Rows rival, int position, Rows own, int ownPosition) {
        int order = Long.compare(rival.ranks[position], own.ranks[ownPosition]);
        return order > 0
                || (order == 0 && Address.of(rival.file.id(), position) > Address.of(own.file.id(), ownPosition));
    }

    private void applyMarkers(Storage node, Rows rows) {
        if (ranking.markers().isEmpty()) {
            return;
        }
        Map<Integer, KeyDigest> batch = new HashMap<>();
        Readers.of(node).forEachKey(rows.file, schema.keyColumns(), (position, bytes, start, end) -> {
            batch.put(position, KeyDigest.of(bytes, start, end));
            if (batch.size() == KEYS_PER_SEARCH || position == rows.ranks.length - 1) {
                Map<KeyDigest, Long> least = new HashMap<>();
                batch.forEach((row, key) -> least.merge(key, rows.ranks[row], Math::min));
                Map<KeyDigest, Long> markers = markersOf(node, least);
                batch.forEach((row, key) -> {
                    if (rows.ranks[row] < markers.getOrDefault(key, Rank.LEAST)) {
                        rows.outranked.set(row);
                    }
                });
                batch.clear();
            }
        });
    }

    /** Markers that are lost too prove nothing, and must not keep the deletes from being given up. */
    private Map<KeyDigest, Long> markersOf(Storage node, Map<KeyDigest, Long> leastRanks) {
        try {
            return new MarkerSearch(node, ranking).greatestOf(leastRanks);
        } catch (DamagedObjectException damage) {
            if (ReadFaults.mayComeBack(damage)) {
                throw damage;
            }
            return Map.of();
        }
    }

    @Override
    public Stream<Slice> outputsIn(Done done) {
        return done.vectors().values().stream().map(VectorRef::slice);
    }

    @Override
    public Class<Done> resultType() {
        return Done.class;
    }
}
