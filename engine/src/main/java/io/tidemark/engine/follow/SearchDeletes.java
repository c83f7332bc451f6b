package io.tidemark.engine.follow;

import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the rows of some data files that one step's delete files name. A file that the step adds gets a vector, and the others get
 * deletes for the log.
 *
 * @param compares the deletions are all that the snapshot has, so a row lives again if only the table has it dead
 * @param known what the table has beyond the targets' vectors, if it compares
 * @param earlier an instant before the step's
 */
@Since(6)
public record SearchDeletes(
        String layout,
        List<Deletion> deletions,
        List<Target> targets,
        boolean compares,
        @Nullable KnownDeletes known,
        long earlier,
        Output output)
        implements SourceTask<SearchDeletes.Found>, WritingTask<SearchDeletes.Found> {
    /**
     * @param revived the files in which a dead row lives again, or may. Nothing can say that, so such a file needs a new id.
     * @param vectors by file id, for the new and the revived files
     * @param deadRows by file id, all that the deletions name of those files which have deletes in the shards
     */
    public record Found(
            List<Long> revived,
            Map<Long, VectorRef> vectors,
            List<DeleteLogShard> shards,
            Map<Long, Integer> deadRows) {}

    @Override
    public Found run(Storage node, SourceReader source) {
        List<DeletedRows> named = new DeleteMatcher(
                        node, source, targets, (deletion, target) -> deletion.appliesTo(target, source))
                .match(deletions);
        List<DeletionVector> had = compares
                ? KnownDeletes.vectors(
                        known,
                        Readers.of(node),
                        targets.stream().map(Target::file).toList())
                : List.of();
        VectorPack pack = new VectorPack(output.names(node, "vectors").get());
        DeleteLogWriter log = new DeleteLogWriter(node.store(), output.names(node, "deaths"));
        List<Long> revived = new ArrayList<>();
        Map<Long, VectorRef> vectors = new TreeMap<>();
        Map<Long, Integer> deadRows = new TreeMap<>();
        for (int i = 0; i < targets.size(); i++) {
            long id = targets.get(i).file().id();
            RoaringBitmap dead = named.get(i).killed();
            RoaringBitmap deadBefore =
                    compares ? had.get(i).deadAt(Long.MAX_VALUE) : named.get(i).released();
            boolean revives = !dead.contains(deadBefore);
            if (revives) {
                revived.add(id);
            }
            if (revives || targets.get(i).firstStep() >= 0) {
                if (!dead.isEmpty()) {
                    vectors.put(id, new VectorRef(pack.add(DeletionVector.of(dead, earlier)), dead.getCardinality()));
                }
            } else if (dead.getCardinality() > deadBefore.getCardinality()) {
                DeletedRows.log(id, RoaringBitmap.andNot(dead, deadBefore), 0, log);
                deadRows.put(id, dead.getCardinality());
            }
        }
        if (!vectors.isEmpty()) {
            pack.write(node.store());
        }
        return new Found(revived, vectors, log.finish(), deadRows);
    }

    @Override
    public Stream<Slice> outputsIn(Found found) {
        return Stream.concat(
                found.vectors().values().stream().map(VectorRef::slice),
                found.shards().stream().map(DeleteLogShard::slice));
    }

    @Override
    public Stream<SourceFile> deleteFiles() {
        return deletions.stream().map(Deletion::file);
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }
}
