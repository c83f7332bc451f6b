package io.tidemark.engine.settling;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.liveness.BulkTail;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.tail.KeyGroup;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Turns commits' keys into deletion vectors. */
public final class Settler {
    /** A longer tail takes several passes, so that a worker holds about 390 MB of hashes at a time. */
    private static final long MAX_KEYS_PER_PASS = 32L << 20;

    private final NodeContext context;
    private final Readers readers;

    public Settler(NodeContext context) {
        this.context = context;
        this.readers = Readers.of(context);
    }

    /**
     * Applies the keys, which are in write order, to the files.
     *
     * @param suspects by file id, the only positions that need checking; other files are read in full
     * @return by file id, the vectors that grew; they are in one new object
     */
    public Map<Long, VectorRef> settle(
            Schema schema,
            List<KeyGroup> keys,
            List<DataFile> files,
            Map<Long, int[]> suspects,
            Supplier<String> newLocation) {
        Map<Long, DeletionVector> superseded = new HashMap<>();
        for (List<KeyGroup> pass : passes(keys)) {
            List<DeletionVector> found = BulkTail.apply(
                    readers, schema.keyColumns(), pass, liveness -> liveness.superseded(files, suspects));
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
        List<DeletionVector> stored = readers.vectorsOf(files);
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

    private static List<List<KeyGroup>> passes(List<KeyGroup> keys) {
        List<List<KeyGroup>> passes = new ArrayList<>();
        long room = -1;
        for (KeyGroup group : keys) {
            if (group.keyCount() > room) {
                passes.add(new ArrayList<>());
                room = MAX_KEYS_PER_PASS;
            }
            passes.getLast().add(group);
            room -= group.keyCount();
        }
        return passes;
    }
}
