package io.tidemark.engine.compaction;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.build.IndexFiles;
import io.tidemark.engine.build.Shards;
import io.tidemark.engine.build.StoresByField;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.Part;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Shard;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Writes the surviving rows of some files as one, with its index entries, as any writer would. */
public record CompactFiles(Schema schema, List<IndexSpec> indexes, List<DataFile> files, Output output)
        implements WritingTask<Part>, StoresByField {
    private static final int PARALLEL_INDEXES = 3;

    @Override
    public Part run(NodeContext node) {
        return new Compactor(node)
                .rewrite(schema, files, output.names(node, "parquet").get())
                .map(written -> withEntries(node, written, indexes, output))
                .orElseGet(() -> new Part(null, null, Map.of()));
    }

    static Part withEntries(NodeContext node, ParquetSource written, List<IndexSpec> indexes, Output output) {
        // Each mostly waits for the store.
        List<Shards> shards = node.scheduler()
                .map(
                        indexes,
                        PARALLEL_INDEXES,
                        index -> new IndexFiles(index, List.of(written), IndexFiles.Purpose.LATER_FILES, output)
                                .run(node));
        Map<Long, List<Shard>> entries = new TreeMap<>();
        for (int i = 0; i < indexes.size(); i++) {
            entries.put(indexes.get(i).id(), shards.get(i).list());
        }
        return new Part(written, null, entries);
    }

    @Override
    public Stream<Slice> outputsIn(Part written) {
        return objectsOf(written);
    }

    static Stream<Slice> objectsOf(Part written) {
        return Stream.concat(
                Stream.ofNullable(written.data()).map(file -> new Slice(file.location(), 0, file.size())),
                written.entries().values().stream().flatMap(List::stream).map(Shard::slice));
    }

    @Override
    public Class<Part> resultType() {
        return Part.class;
    }
}
