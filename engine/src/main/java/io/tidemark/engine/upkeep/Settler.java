package io.tidemark.engine.upkeep;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.live.Liveness;
import io.tidemark.engine.live.Readers;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.tail.TailIndex;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Turns commits' keys into deletion vectors. */
public final class Settler {
    /** A longer tail takes several passes, so that a worker holds about 350 MB of it at a time. */
    private static final long MAX_KEYS_PER_PASS = 32L << 20;

    private static final int PARALLEL_READS = 16;

    /** Commits are immutable and a pass takes consecutive ones, so these name them all. */
    private record PassKey(PartKeys first, PartKeys last, int parts) {}

    private final NodeContext context;
    private final Readers readers;

    public Settler(NodeContext context) {
        this.context = context;
        this.readers = Readers.of(context);
    }

    /**
     * Applies the commits up to {@code through}, which are in order, to the files.
     *
     * @param suspects by file id, the only positions that need checking; other files are read in full
     * @return by file id, the vectors that grew; they are in one new object
     */
    public Map<Long, VectorRef> settle(
            Schema schema,
            List<TailCommit> commits,
            List<DataFile> files,
            Map<Long, int[]> suspects,
            long through,
            Supplier<String> newLocation) {
        Map<Long, DeletionVector> superseded = new HashMap<>();
        for (List<PartKeys> pass : passes(commits, through)) {
            Liveness liveness = new Liveness(
                    readers, schema.keyColumns(), tailOf(pass), pass.getLast().instant());
            List<DeletionVector> found = liveness.superseded(files, suspects);
            for (int i = 0; i < files.size(); i++) {
                if (found.get(i).size() > 0) {
                    superseded.merge(files.get(i).id(), found.get(i), DeletionVector::union);
                }
            }
        }
        return pack(
                files.stream().filter(file -> superseded.containsKey(file.id())).toList(), superseded, newLocation);
    }

    private Map<Long, VectorRef> pack(
            List<DataFile> files, Map<Long, DeletionVector> superseded, Supplier<String> newLocation) {
        List<DeletionVector> stored = context.scheduler().map(files, PARALLEL_READS, readers::vector);
        VectorPack pack = new VectorPack(newLocation.get());
        Map<Long, VectorRef> grown = new TreeMap<>();
        for (int i = 0; i < files.size(); i++) {
            long id = files.get(i).id();
            DeletionVector united = stored.get(i).union(superseded.getOrDefault(id, DeletionVector.EMPTY));
            if (united.size() > stored.get(i).size()) {
                grown.put(id, new VectorRef(pack.add(united), united.size()));
            }
        }
        if (!grown.isEmpty()) {
            pack.write(context.store());
        }
        return grown;
    }

    // Every task of a round brings the same commits.
    private TailIndex tailOf(List<PartKeys> pass) {
        return context.cache()
                .get(
                        new PassKey(pass.getFirst(), pass.getLast(), pass.size()),
                        () -> readers.tailLoader().load(pass).withFilter(),
                        TailIndex::memoryBytes);
    }

    private static List<List<PartKeys>> passes(List<TailCommit> commits, long through) {
        List<List<PartKeys>> passes = new ArrayList<>();
        long room = -1;
        for (PartKeys part : Readers.partsOf(commits)) {
            if (part.instant() > through) {
                break;
            }
            if (part.keys().count() > room) {
                passes.add(new ArrayList<>());
                room = MAX_KEYS_PER_PASS;
            }
            passes.getLast().add(part);
            room -= part.keys().count();
        }
        return passes;
    }
}
