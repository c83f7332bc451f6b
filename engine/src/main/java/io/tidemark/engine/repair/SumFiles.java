package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.format.parquet.identity.RestoredFile;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.FilesSummed;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the block sums of files whose pages have no checksums. It leaves out those that cannot be read now. */
public record SumFiles(List<DataFile> files, Output output)
        implements StorageTask<SumFiles.Summed>, WritingTask<SumFiles.Summed> {
    private static final Logger LOG = LoggerFactory.getLogger(SumFiles.class);

    public record Summed(Map<Long, FilesSummed.Sums> byFile, List<Slice> written) {}

    @Override
    public Summed run(Storage node) {
        Map<Long, FilesSummed.Sums> byFile = new TreeMap<>();
        List<Slice> written = new ArrayList<>();
        for (DataFile file : files) {
            ParquetSource source = file.source();
            try {
                byFile.put(
                        file.id(),
                        source.digest() == null ? firstSums(node, source, written) : sums(node, source, written));
            } catch (DamagedObjectException unreadable) {
                LOG.warn("No checksums were taken. {}", unreadable.getMessage());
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

    private FilesSummed.Sums firstSums(Storage node, ParquetSource source, List<Slice> written) {
        // A tiny file costs no more than a look at it, and its digest lets a repair accept it after a restore.
        if (source.size() > ParquetFiles.WHOLE_FILE_BYTES && node.parquet().hasPageChecksums(source)) {
            return new FilesSummed.Sums(null, ParquetSource.NEEDS_NO_SUMS, source.etag());
        }
        BlockSums sums = node.parquet().firstSums(source);
        String location = ParquetSource.NEEDS_NO_SUMS;
        if (source.size() > BlockSums.SMALL_FILE_BYTES) {
            location = output.names(node, "sums").get();
            written.add(store(node, location, sums));
        }
        return new FilesSummed.Sums(sums.digest(), location, source.etag());
    }

    /** A file that has changed gets a name with no object, which makes each reader hold it to its digest. */
    private FilesSummed.Sums sums(Storage node, ParquetSource source, List<Slice> written) {
        if (node.parquet().hasPageChecksums(source)) {
            return new FilesSummed.Sums(source.digest(), ParquetSource.NEEDS_NO_SUMS, null);
        }
        String location = output.names(node, "sums").get();
        BlockSums.take(RestoredFile.storeFor(node.store(), node.cache(), source), source)
                .ifPresent(sums -> written.add(store(node, location, sums)));
        return new FilesSummed.Sums(source.digest(), location, null);
    }

    private static Slice store(Storage node, String location, BlockSums sums) {
        byte[] bytes = sums.encode();
        node.store().put(location, bytes);
        return new Slice(location, 0, bytes.length);
    }
}
