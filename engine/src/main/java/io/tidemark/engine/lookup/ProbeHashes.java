package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Since;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Task;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.run.ShardAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * Finds the entries of ascending hashes in a worker's copy of one run of a record-key index. It writes nothing.
 *
 * @param mostRequests it fails if the parts that it has no copy of would take more
 */
@Since(2)
@SuppressWarnings("ArrayRecordComponent")
public record ProbeHashes(List<ShardAddress> shards, HashRange kept, long[] hashes, int mostRequests)
        implements Task<ProbeHashes.Hits> {
    /** Probes mostly wait for the disk. */
    private static final int PARALLEL_STEPS = 16;

    /** A hot key may have any number of old versions. */
    private static final int MOST_HITS = 1 << 18;

    record Hits(long[] ordinals) {}

    @Override
    public Hits run(NodeContext node) {
        AtomicInteger requests = new AtomicInteger();
        AtomicInteger hits = new AtomicInteger();
        List<HashProbe.Step> steps = new HashProbe(node.store(), node.scheduler(), node.cache(), node.indexCopies())
                .planWithoutCopying(shards, kept, hashes, more -> check(requests.addAndGet(more) <= mostRequests));
        return new Hits(node
                .scheduler()
                .map(steps, PARALLEL_STEPS, step -> {
                    LongStream.Builder ordinals = LongStream.builder();
                    step.run((_, ordinal) -> {
                        check(hits.incrementAndGet() <= MOST_HITS);
                        ordinals.add(ordinal);
                    });
                    return ordinals.build();
                })
                .stream()
                .flatMapToLong(ordinals -> ordinals)
                .toArray());
    }

    @Override
    public Class<Hits> resultType() {
        return Hits.class;
    }

    private static void check(boolean cheap) {
        if (!cheap) {
            throw ErrorCode.UNAVAILABLE.error("Probing the record-key index would cost more than it saves");
        }
    }
}
