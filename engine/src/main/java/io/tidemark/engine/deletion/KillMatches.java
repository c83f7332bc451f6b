package io.tidemark.engine.deletion;

import io.tidemark.core.ReadRoom;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.VectorRef;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Writes the vectors that grow when a deletion's matches die at an instant.
 *
 * @param matches of each file, in the same order
 */
public record KillMatches(List<DataFile> files, List<Slice> matches, long instant, Output output)
        implements StorageTask<KillMatches.Grown>, WritingTask<KillMatches.Grown> {

    record Grown(Map<Long, VectorRef> byFile) {}

    @Override
    public Grown run(Storage node) {
        Readers readers = Readers.of(node);
        List<DeletionVector> stored = readers.vectorsOf(files);
        List<DeletionVector> found = readers.vectors().readAll(matches, node.scheduler());
        try (ReadRoom room = ReadRoom.ofReader(node.scheduler())) {
            room.take(Stream.concat(stored.stream(), found.stream())
                    .mapToLong(DeletionVector::memoryBytes)
                    .sum());
            return write(node, stored.iterator(), found.iterator(), room);
        }
    }

    private Grown write(Storage node, Iterator<DeletionVector> stored, Iterator<DeletionVector> found, ReadRoom room) {
        VectorPack pack = new VectorPack(output.names(node, "vectors").get());
        Map<Long, VectorRef> grown = new TreeMap<>();
        for (DataFile file : files) {
            DeletionVector dying = DeletionVector.of(found.next().deadAt(Long.MAX_VALUE), instant);
            room.take(dying.memoryBytes());
            DeletionVector vector = stored.next().unionIn(room, dying);
            if (vector.size() > file.deadRows()) {
                grown.put(file.id(), new VectorRef(pack.add(vector), vector.size()));
            }
        }
        if (!grown.isEmpty()) {
            pack.write(node.store());
        }
        return new Grown(grown);
    }

    @Override
    public Stream<Slice> outputsIn(Grown grown) {
        return grown.byFile().values().stream().map(VectorRef::slice);
    }

    @Override
    public Class<Grown> resultType() {
        return Grown.class;
    }
}
