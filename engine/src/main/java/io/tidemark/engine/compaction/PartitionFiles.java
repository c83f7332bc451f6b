package io.tidemark.engine.compaction;

import io.tidemark.core.Since;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.part.Part;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.format.vector.VectorPack;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.stream.Stream;

/** As {@link CompactFiles}, for files whose rows may be in any partition. Each partition gets a file. */
@Since(6)
public record PartitionFiles(Schema schema, List<IndexSpec> indexes, List<DataFile> files, Output output)
        implements WritingTask<Rewritten> {
    private static final int PARALLEL_OUTPUTS = 4;

    @Override
    public Rewritten run(NodeContext node) {
        List<Compactor.Share> shares = new Compactor(node).partition(schema, files, output.names(node, "parquet"));
        List<Part> parts = node.scheduler()
                .map(shares, PARALLEL_OUTPUTS, share -> CompactFiles.withEntries(node, share.file(), indexes, output));
        if (shares.size() <= 1) {
            return new Rewritten(parts, null);
        }
        VectorPack pack = new VectorPack(output.names(node, "vectors").get());
        List<Slice> rows = shares.stream()
                .map(share -> pack.add(DeletionVector.of(share.rows(), 1)))
                .toList();
        pack.write(node.store());
        return new Rewritten(parts, rows);
    }

    @Override
    public Stream<Slice> outputsIn(Rewritten written) {
        return Stream.concat(
                written.parts().stream().flatMap(CompactFiles::objectsOf),
                Stream.ofNullable(written.rows()).flatMap(List::stream));
    }

    @Override
    public Class<Rewritten> resultType() {
        return Rewritten.class;
    }
}
