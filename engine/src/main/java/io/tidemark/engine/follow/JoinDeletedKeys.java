package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.settling.ShuffledRows;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.key.DigestRows;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Finds the rows of one range of a {@link KeyJoin} whose key a later delete has, in a scope of theirs. */
public record JoinDeletedKeys(List<Slice> deletes, List<Slice> rows) implements StorageTask<JoinDeletedKeys.Dead> {
    private static final int PARALLEL_READS = 32;

    /** @param byFile by the number in the rows' addresses */
    public record Dead(Map<Long, DeadRows> byFile) {}

    @Override
    public Dead run(Storage node) {
        DigestRows last = lastOfEach(DigestRows.join(node.scheduler()
                        .map(deletes, PARALLEL_READS, slice -> lastOfEach(ShuffledRows.read(slice, node))))
                .sorted());
        Map<Long, DeadRows> dead = new ConcurrentHashMap<>();
        node.scheduler().map(rows, PARALLEL_READS, slice -> {
            DigestRows some = ShuffledRows.read(slice, node);
            IntStream.range(0, some.size())
                    .filter(row -> isDeleted(some, row, last))
                    .mapToLong(some::value)
                    .distinct()
                    .forEach(address -> dead.merge(
                            Address.fileId(address), DeadRows.of(Address.position(address)), DeadRows::plus));
            return slice;
        });
        return new Dead(dead);
    }

    @Override
    public Class<Dead> resultType() {
        return Dead.class;
    }

    private static DigestRows lastOfEach(DigestRows sorted) {
        DigestRows last = new DigestRows();
        for (int next = 1; next <= sorted.size(); next++) {
            if (next == sorted.size() || !isSameKey(sorted, next - 1, sorted, next)) {
                last.add(sorted, next - 1, next);
            }
        }
        return last;
    }

    private static boolean isDeleted(DigestRows rows, int row, DigestRows deletes) {
        for (int at = deletes.firstFrom(rows.key(row)); at < deletes.size() && deletes.key(at) == rows.key(row); at++) {
            if (isSameKey(rows, row, deletes, at)
                    && ScopedKeys.sequenceAt(rows, row) < ScopedKeys.sequenceAt(deletes, at)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isSameKey(DigestRows some, int row, DigestRows others, int other) {
        return some.key(row) == others.key(other)
                && ScopedKeys.identityAt(some, row) == ScopedKeys.identityAt(others, other);
    }
}
