package io.tidemark.engine.follow;

import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.KeySetBuilder;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Copies the keys of some files of equality deletes into key sets, in bounded memory. Small ones share an object. */
@Since(6)
public record StoreDeletedKeys(String layout, List<SourceFile> deletes, Output output)
        implements SourceTask<StoreDeletedKeys.Stored>, WritingTask<StoreDeletedKeys.Stored> {
    /** A set ends once its keys have this many bytes, with their hashes. */
    private static final int BYTES_PER_SET = 8 << 20;

    private static final int MOST_BYTES_TO_SHARE = 256 << 10;

    /** In the order of the files. */
    public record Stored(List<List<StoredKeys>> byFile) {}

    @Override
    public Stored run(Storage node, SourceReader source) {
        List<Copy> copies = node.scheduler()
                .map(deletes, EqualityDeletes.parallelReads(node, deletes.stream()), file -> {
                    Copy copy = new Copy(node, EqualityDeletes.columnsOf(file, source));
                    EqualityDeletes.readKeys(file, copy.columns, node, source, copy::add);
                    copy.endSet();
                    return copy;
                });
        Map<Evidence.KeySet, KeysRef> shared =
                store(node, copies.stream().flatMap(copy -> copy.small.stream()).toList());
        return new Stored(copies.stream()
                .map(copy -> Stream.concat(
                                copy.stored.stream(), copy.small.stream().map(shared::get))
                        .map(keys -> new StoredKeys(copy.columns, keys))
                        .toList())
                .toList());
    }

    private Map<Evidence.KeySet, KeysRef> store(Storage node, List<Evidence.KeySet> sets) {
        return sets.isEmpty()
                ? Map.of()
                : Evidence.KeySet.pack(
                        sets,
                        output.names(node, "keys").get(),
                        (location, bytes) -> Twins.put(node.store(), node.scheduler(), location, bytes));
    }

    @Override
    public Stream<Slice> outputsIn(Stored stored) {
        return stored.byFile().stream()
                .flatMap(List::stream)
                .map(set -> set.keys().slice());
    }

    @Override
    public Stream<SourceFile> deleteFiles() {
        return deletes.stream();
    }

    @Override
    public Class<Stored> resultType() {
        return Stored.class;
    }

    private final class Copy {
        final Storage node;
        final List<Column> columns;
        final List<KeysRef> stored = new ArrayList<>();
        final List<Evidence.KeySet> small = new ArrayList<>();
        private KeySetBuilder open = new KeySetBuilder();
        private long bytes;

        Copy(Storage node, List<Column> columns) {
            this.node = node;
            this.columns = columns;
        }

        void add(KeyBatch batch) {
            node.scheduler().giveWay();
            open.addDeleted(batch);
            bytes += batch.offsets()[batch.count()] - batch.offsets()[0] + (long) Long.BYTES * batch.count();
            if (bytes >= BYTES_PER_SET) {
                endSet();
            }
        }

        void endSet() {
            if (open.count() > 0) {
                Evidence.KeySet set = new Evidence.KeySet(columns, open.finish(), open.count(), open.digested());
                if (set.bytes().length <= MOST_BYTES_TO_SHARE && bytes < BYTES_PER_SET) {
                    small.add(set);
                } else {
                    stored.addAll(store(node, List.of(set)).values());
                }
            }
            open = new KeySetBuilder();
            bytes = 0;
        }
    }
}
