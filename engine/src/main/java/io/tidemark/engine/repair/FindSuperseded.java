package io.tidemark.engine.repair;

import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.part.Ranks;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Rank;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.VectorRef;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds lost deletes again, as far as later rows with the same keys prove them, and writes vectors that have them.
 *
 * @param harmed the files that have lost some of their deletes
 * @param later those that may hold rows which superseded theirs
 * @param log without its lost shards
 * @param latestBy the table's, if it has one. A later row then proves a delete only if it is not older.
 */
public record FindSuperseded(
        List<Column> keyColumns,
        List<DatedFile> harmed,
        List<DatedFile> later,
        LoggedDeletes log,
        Output output,
        @Since(6) @Nullable Column latestBy)
        implements StorageTask<FindSuperseded.Done>, WritingTask<FindSuperseded.Done> {
    /** @param folded by file id, how many of the rows that were found must have been in its vector */
    record Done(Map<Long, VectorRef> vectors, Map<Long, Integer> folded) {}

    private record Found(DatedFile dated, DeletionVector known, BitSet dead, BitSet folded, IntToLongFunction ranks) {}

    @Override
    public Done run(Storage node) {
        Readers readers = Readers.of(node);
        List<Found> found = harmed.stream()
                .map(dated -> new Found(
                        dated, knownDeletes(readers, dated), new BitSet(), new BitSet(), ranksIn(readers, dated)))
                .toList();
        if (!later.isEmpty()) {
            search(readers, found);
        }
        VectorPack pack = new VectorPack(output.names(node, "vectors").get());
        Done done = new Done(new TreeMap<>(), new TreeMap<>());
        // A file is folded past its last commit, whose instant stays readable.
        long lastWrite = later.stream().mapToLong(DatedFile::newestWrite).max().orElse(0);
        for (Found some : found) {
            DataFile file = some.dated().file();
            DeletionVector.Builder dead = new DeletionVector.Builder();
            some.dead().stream().forEach(position -> dead.add(position, Math.min(lastWrite, file.foldedThrough())));
            DeletionVector vector = readers.vectorsOf(List.of(file)).getFirst().union(dead.build());
            done.vectors().put(file.id(), new VectorRef(pack.add(vector), vector.size()));
            done.folded().put(file.id(), some.folded().cardinality());
        }
        pack.write(node.store());
        return done;
    }

    @Override
    public Stream<Slice> outputsIn(Done done) {
        return done.vectors().values().stream().map(VectorRef::slice);
    }

    @Override
    public Class<Done> resultType() {
        return Done.class;
    }

    private DeletionVector knownDeletes(Readers readers, DatedFile dated) {
        return new Liveness(readers, keyColumns, log)
                .vectors(List.of(dated.file()))
                .getFirst();
    }

    private IntToLongFunction ranksIn(Readers readers, DatedFile dated) {
        if (latestBy == null) {
            return _ -> Rank.LEAST;
        }
        long[] ranks = Ranks.readFrom(readers.parquet().open(dated.file().source()), latestBy)
                .values();
        return position -> ranks[position];
    }

    private void search(Readers readers, List<Found> found) {
        new SameKeys(readers, keyColumns).forEach(harmed, later, other -> {
            IntToLongFunction ranks = ranksIn(readers, other);
            return (position, file, own) -> {
                Found some = found.get(file);
                if (!some.folded().get(own)
                        && other.supersedes(position, some.dated(), own)
                        && ranks.applyAsLong(position) >= some.ranks().applyAsLong(own)) {
                    some.dead().set(own);
                    some.folded().set(own, wasFolded(some, own, other.newestWrite()));
                }
            };
        });
    }

    /** A settled delete is in the log or in the vector. */
    private static boolean wasFolded(Found some, int position, long deadBy) {
        return deadBy <= some.dated().file().foldedThrough()
                || (deadBy <= some.dated().settledThrough() && !some.known().kills(position, Long.MAX_VALUE));
    }
}
