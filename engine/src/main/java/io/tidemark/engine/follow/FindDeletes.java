package io.tidemark.engine.follow;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a round's delete files into the deletion vectors of some data files.
 *
 * @param complete the deletions are all that the snapshot has, and not only what changed
 * @param firstInstant that of the round's first step
 * @param logged what the delete log has of the targets, which their new vectors take over
 */
@JsonTypeName("FindDeaths")
public record FindDeletes(
        String layout,
        List<Deletion> deletions,
        List<Target> targets,
        boolean complete,
        long firstInstant,
        Output output,
        @Nullable KnownDeletes logged)
        implements SourceTask<FindDeletes.Found>, WritingTask<FindDeletes.Found> {
    /**
     * @param vectors by file id, those that changed
     * @param revived the files in which a dead row lives again, or may. A vector cannot say that, so such a file needs a
     *     new id. If the deletions were complete, its vector here is for that one.
     */
    public record Found(Map<Long, VectorRef> vectors, List<Long> revived) {}

    @Override
    public Found run(Storage node, SourceReader source) {
        List<DeletionVector> stored = KnownDeletes.vectors(
                logged, Readers.of(node), targets.stream().map(Target::file).toList());
        List<Target> alive = IntStream.range(0, targets.size())
                .mapToObj(i -> targets.get(i).sparing(stored.get(i)))
                .toList();
        List<DeletedRows> found = new DeleteMatcher(
                        node, source, alive, (deletion, target) -> deletion.appliesTo(target, source))
                .match(deletions);
        VectorPack pack = new VectorPack(output.names(node, "vectors").get());
        Map<Long, VectorRef> vectors = new TreeMap<>();
        List<Long> revived = new ArrayList<>();
        for (int i = 0; i < targets.size(); i++) {
            DataFile file = targets.get(i).file();
            DeletionVector fresh = found.get(i).asVector(firstInstant);
            boolean revives = complete
                    ? !fresh.deadAt(Long.MAX_VALUE).contains(stored.get(i).deadAt(Long.MAX_VALUE))
                    : found.get(i).mayRevive();
            DeletionVector before = revives ? DeletionVector.EMPTY : stored.get(i);
            DeletionVector after = before.union(fresh);
            if (revives) {
                revived.add(file.id());
            }
            if (after.size() > before.size()) {
                vectors.put(file.id(), new VectorRef(pack.add(after), after.size()));
            }
        }
        if (!vectors.isEmpty()) {
            pack.write(node.store());
        }
        return new Found(vectors, revived);
    }

    @Override
    public Stream<Slice> outputsIn(Found found) {
        return found.vectors().values().stream().map(VectorRef::slice);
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
