package io.tidemark.engine.repair;

import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.vector.AddressRanges;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The objects that say which of a table's rows are dead: the tail's key sets, the delete log's shards, and vectors. */
record LivenessObjects(Term term, TableState state) {
    private static final int DELETES_AT_A_TIME = 1 << 18;

    /** For each object, a read of all that the table needs of it, past every cache. */
    Map<String, Runnable> reads() {
        Readers readers = Readers.of(term.node()).afresh();
        Map<String, List<Runnable>> steps = new TreeMap<>();
        BiConsumer<Slice, Runnable> add = (slice, read) ->
                steps.computeIfAbsent(slice.location(), _ -> new ArrayList<>()).add(read);
        for (PartKeys part : parts()) {
            add.accept(part.keys().slice(), () -> read(readers, part.keys()));
        }
        for (DeleteLogShard shard : state.tail().log().shards()) {
            add.accept(
                    shard.slice(),
                    () -> readers.deletes()
                            .inStretches(
                                    List.of(shard),
                                    AddressRanges.of(shard.first(), shard.last() + 1),
                                    DELETES_AT_A_TIME)
                            .forEach(stretch -> {
                                var _ = stretch.get();
                            }));
        }
        state.retainedFiles()
                .flatMap(file -> Stream.ofNullable(file.vector()))
                .forEach(vector ->
                        add.accept(vector.slice(), () -> readers.vectors().read(vector.slice())));
        Map<String, Runnable> reads = new TreeMap<>();
        steps.forEach((location, all) -> reads.put(location, () -> all.forEach(Runnable::run)));
        return reads;
    }

    List<PartKeys> parts() {
        return TailCommit.partsOf(state.tail().commits().values());
    }

    static void read(Readers readers, KeysRef keys) {
        readers.keySets().hashes(keys);
        readers.keySets().forEachKey(keys, 0, keys.count(), (_, _, _, _) -> {});
    }
}
