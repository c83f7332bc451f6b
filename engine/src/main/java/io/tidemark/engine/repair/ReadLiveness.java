package io.tidemark.engine.repair;

import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.vector.AddressRanges;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads all that a table needs of one of its {@link LivenessObjects}, past every cache. It throws what it meets. */
public record ReadLiveness(List<KeysRef> keySets, List<DeleteLogShard> shards, List<Slice> vectors)
        implements StorageTask<Boolean> {
    private static final int DELETES_AT_A_TIME = 1 << 18;

    /** By location. */
    static Map<String, ReadLiveness> byObject(
            List<PartKeys> parts, List<DeleteLogShard> shards, Stream<VectorRef> vectors) {
        Map<String, ReadLiveness> reads = new TreeMap<>();
        Function<Slice, ReadLiveness> of = slice -> reads.computeIfAbsent(
                slice.location(), _ -> new ReadLiveness(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
        parts.forEach(part -> of.apply(part.keys().slice()).keySets().add(part.keys()));
        shards.forEach(shard -> of.apply(shard.slice()).shards().add(shard));
        vectors.forEach(vector -> of.apply(vector.slice()).vectors().add(vector.slice()));
        return reads;
    }

    long bytes() {
        return Stream.of(
                        keySets.stream().map(KeysRef::slice),
                        shards.stream().map(DeleteLogShard::slice),
                        vectors.stream())
                .flatMap(Function.identity())
                .mapToLong(Slice::length)
                .sum();
    }

    @Override
    public Boolean run(Storage node) {
        Readers readers = Readers.of(node).afresh();
        keySets.forEach(keys -> LivenessObjects.read(readers, keys));
        for (DeleteLogShard shard : shards) {
            readers.deletes()
                    .inStretches(List.of(shard), AddressRanges.of(shard.first(), shard.last() + 1), DELETES_AT_A_TIME)
                    .forEach(stretch -> {
                        var _ = stretch.get();
                    });
        }
        vectors.forEach(readers.vectors()::check);
        return true;
    }

    @Override
    public Class<Boolean> resultType() {
        return Boolean.class;
    }
}
