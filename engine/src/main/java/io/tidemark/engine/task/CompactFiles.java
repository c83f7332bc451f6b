package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.upkeep.Compactor;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.Part;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Shard;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Writes the surviving rows of some files as one, with its index entries, as any writer would. */
public record CompactFiles(Schema schema, List<IndexSpec> indexes, List<DataFile> files, Output output)
        implements Task<Part> {
    @Override
    public Part run(NodeContext node) {
        Optional<ParquetSource> written = new Compactor(node)
                .rewrite(schema, files, output.names(node, "parquet").get());
        Map<Long, List<Shard>> entries = new TreeMap<>();
        written.ifPresent(file -> indexes.forEach(index -> entries.put(
                index.id(),
                new IndexFiles(index, List.of(file), IndexFiles.Purpose.LATER_FILES, output)
                        .run(node)
                        .list())));
        return new Part(written.orElse(null), null, entries);
    }

    @Override
    public Class<Part> resultType() {
        return Part.class;
    }
}
