package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.settling.ShuffledRows;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.HashList;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads equality deletes that have the same columns, for a {@link KeyJoin}. */
public record ShuffleDeletedKeys(String layout, List<SourceFile> deletes, int ranges, Output output)
        implements SourceTask<ShuffleDeletedKeys.Shuffled>, WritingTask<ShuffleDeletedKeys.Shuffled> {
    /** @param hashes the keys' hashes alone, as {@link HashList}s */
    public record Shuffled(ShuffledRows keys, List<Slice> hashes, long count) {}

    @Override
    public Shuffled run(Storage node, SourceReader source) {
        List<Column> columns = source.columns(deletes.getFirst().equalityIds());
        List<Slice> hashes = new CopyOnWriteArrayList<>();
        AtomicLong count = new AtomicLong();
        ScopedKeys keys = new ScopedKeys(node, ranges, output, sorted -> {
            hashes.add(storeHashes(sorted, node));
            count.addAndGet(sorted.size());
        });
        node.scheduler().map(deletes, EqualityDeletes.parallelReads(node, deletes.stream()), file -> {
            long[] scope = {KeyJoin.scopeOf(file)};
            EqualityDeletes.forEachKey(
                    file,
                    columns,
                    node,
                    source,
                    (_, bytes, start, end) -> keys.add(
                            KeyHash.of(bytes, start, end),
                            KeyDigest.of(bytes, start, end),
                            scope,
                            file.provenance().sequence(),
                            0));
            return file;
        });
        return new Shuffled(keys.finish(), hashes, count.get());
    }

    @Override
    public Stream<SourceFile> deleteFiles() {
        return deletes.stream();
    }

    @Override
    public Stream<Slice> outputsIn(Shuffled shuffled) {
        return Stream.concat(shuffled.keys.slices(), shuffled.hashes.stream());
    }

    @Override
    public Class<Shuffled> resultType() {
        return Shuffled.class;
    }

    private Slice storeHashes(DigestRows rows, Storage node) {
        byte[] sealed = HashList.seal(
                IntStream.range(0, rows.size()).mapToLong(rows::key).toArray(), rows.size());
        String location = output.names(node, "dealt").get();
        node.store().put(location, sealed);
        return new Slice(location, 0, sealed.length);
    }
}
