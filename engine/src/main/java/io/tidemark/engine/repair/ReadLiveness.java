package io.tidemark.engine.repair;

import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.vector.AddressRanges;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.store.Slice;
import java.util.List;

/** Reads all that a table needs of one of its {@link LivenessObjects}, past every cache. It throws what it meets. */
@Since(3)
public record ReadLiveness(List<KeysRef> keySets, List<DeleteLogShard> shards, List<Slice> vectors)
        implements StorageTask<Boolean> {
    private static final int DELETES_AT_A_TIME = 1 << 18;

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
        vectors.forEach(readers.vectors()::read);
        return true;
    }

    @Override
    public Class<Boolean> resultType() {
        return Boolean.class;
    }
}
