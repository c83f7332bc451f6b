package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Since;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.format.parquet.identity.RestoredFile;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.FilesSummed;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Stores the block sums of files that have a digest. It leaves out those that cannot be read now. */
@Since(FilesSummed.FEATURE_LEVEL)
public record SumFiles(List<DataFile> files, Output output) implements WritingTask<SumFiles.Summed> {
    public record Summed(Map<Long, FilesSummed.Sums> byFile, List<Slice> written) {}

    @Override
    public Summed run(NodeContext node) {
        Map<Long, FilesSummed.Sums> byFile = new TreeMap<>();
        List<Slice> written = new ArrayList<>();
        for (DataFile file : files) {
            ParquetSource source = file.source();
            try {
                String sums = node.parquet().hasPageChecksums(source)
                        ? ParquetSource.NEEDS_NO_SUMS
                        : store(node, source, written);
                byFile.put(file.id(), new FilesSummed.Sums(Objects.requireNonNull(source.digest()), sums));
            } catch (DamagedObjectException unreadable) {
                // Whoever reads the file reports it.
            }
        }
        return new Summed(byFile, written);
    }

    @Override
    public Stream<Slice> outputsIn(Summed result) {
        return result.written().stream();
    }

    @Override
    public Class<Summed> resultType() {
        return Summed.class;
    }

    /** A file that has changed gets a name with no object, which makes each reader hold it to its digest. */
    private String store(NodeContext node, ParquetSource source, List<Slice> written) {
        String location = output.names(node, "sums").get();
        BlockSums.take(RestoredFile.storeFor(node.store(), node.cache(), source), source)
                .map(BlockSums::encode)
                .ifPresent(bytes -> {
                    node.store().put(location, bytes);
                    written.add(new Slice(location, 0, bytes.length));
                });
        return location;
    }
}
