package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.ReadFaults;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The objects that say which of a table's rows are dead: the tail's key sets, the delete log's shards, and vectors. */
record LivenessObjects(TableState state) {
    private static final int PARALLEL_OBJECTS = 8;

    /** By location. */
    Map<String, ReadLiveness> reads() {
        return reads(FileQuery.with(FileTrait.WITH_VECTOR));
    }

    Map<String, ReadLiveness> reads(FileQuery vectorsOf) {
        return ReadLiveness.byObject(
                parts(),
                state.tail().log().shards(),
                state.retainedFiles(vectorsOf).flatMap(file -> Stream.ofNullable(file.vector())));
    }

    /** Reads the chosen ones on this node. */
    List<DamagedObjectException> damaged(Storage node, ReadFaults faults, Predicate<String> chosen) {
        return node
                .scheduler()
                .map(
                        reads().entrySet().stream()
                                .filter(read -> chosen.test(read.getKey()))
                                .toList(),
                        PARALLEL_OBJECTS,
                        read -> faults.damageIn(
                                state,
                                read.getKey(),
                                Set.of(read.getKey()),
                                ReadFaults.Patience.OF_UPKEEP,
                                () -> read.getValue().run(node)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    List<PartKeys> parts() {
        return TailCommit.partsOf(state.tail().commits().values());
    }

    static void read(Readers readers, KeysRef keys) {
        readers.keySets().hashes(keys.withoutSource());
        readers.keySets().forEachKey(keys.withoutSource(), 0, keys.count(), (_, _, _, _) -> {});
    }
}
