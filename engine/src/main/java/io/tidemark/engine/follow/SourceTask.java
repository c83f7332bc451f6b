package io.tidemark.engine.follow;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.task.Task;
import java.util.stream.Stream;

/** Work on a source's lists of files, or on the files. */
@JsonSubTypes({
    @JsonSubTypes.Type(FindChanges.class),
    @JsonSubTypes.Type(ListParts.class),
    @JsonSubTypes.Type(ReadParts.class),
    @JsonSubTypes.Type(TakeCensus.class),
    @JsonSubTypes.Type(ShuffleDeletedKeys.class),
    @JsonSubTypes.Type(CompareFiles.class),
    @JsonSubTypes.Type(InspectFiles.class),
    @JsonSubTypes.Type(ListTargets.class),
    @JsonSubTypes.Type(Level5.ReadDeletedKeys.class),
    @JsonSubTypes.Type(Level5.DigestDeletedKeys.class),
    @JsonSubTypes.Type(Level5.FindDeletes.class),
    @JsonSubTypes.Type(StoreDeletedKeys.class),
    @JsonSubTypes.Type(SearchDeletes.class)
})
public interface SourceTask<R> extends Task<R> {
    /** See {@link SourceHead#layout}. */
    String layout();

    R run(Storage node, SourceReader source);

    /** The delete files that it opens. */
    default Stream<SourceFile> deleteFiles() {
        return Stream.empty();
    }

    /** The node as this task reads through it. */
    default NodeContext reading(NodeContext node) {
        return SmallDeleteFiles.keptBy(node, deleteFiles());
    }

    @Override
    default R run(NodeContext node) {
        NodeContext own = reading(node);
        try {
            return run(own, node.sources().reader(layout(), own.store(), node.scheduler(), node.cache()));
        } catch (TidemarkException e) {
            // Reported as damage, a file that only this worker cannot see is not held against the source.
            throw e.getCause() instanceof DamagedObjectException damage ? damage : e;
        }
    }

    /** For files that are decoded, of up to this many rows each. A few million rows at once bound the heap. */
    static int parallelReads(Storage node, long mostRows) {
        return node.store().distance().near() ? 8 : Math.clamp((4L << 20) / Math.max(1, mostRows), 8, 64);
    }

    /** Small reads mostly wait, unless the store is a folder. */
    static int parallelReads(Storage node) {
        return node.store().distance().near() ? 4 : 256;
    }
}
