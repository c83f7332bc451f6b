package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Task;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.run.ShardAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries of ascending hashes in a worker's copy of one run of a record-key index. It writes nothing.
 *
 * @param mostRequests it fails if the parts that it has no copy of would take more
 */
@SuppressWarnings("ArrayRecordComponent")
public record ProbeHashes(List<ShardAddress> shards, HashRange kept, long[] hashes, Wanted wanted, int mostRequests)
        implements Task<ProbeHashes.Hits> {
    /** Probes mostly wait for the disk. */
    private static final int PARALLEL_STEPS = 16;

    /**
     * A hot key may have any number of old versions, so not all entries can be given.
     *
     * @param among ascending ordinals, or null for any
     */
    record Wanted(int mostOfOneHash, long @Nullable [] among) {}

    /** @param frequent the hashes that have more entries than were given */
    record Hits(long[] ordinals, long[] frequent) {}

    @Override
    public Hits run(NodeContext node) {
        AtomicInteger requests = new AtomicInteger();
        List<HashProbe.Step> steps = new HashProbe(node.store(), node.scheduler(), node.cache(), node.indexCopies())
                .planWithoutCopying(shards, kept, hashes, more -> {
                    if (requests.addAndGet(more) > mostRequests) {
                        throw ErrorCode.UNAVAILABLE.error("This worker lacks its copy of the record-key index");
                    }
                });
        AtomicIntegerArray counts = new AtomicIntegerArray(hashes.length);
        long[] ordinals = node.scheduler().map(steps, PARALLEL_STEPS, step -> take(step, counts)).stream()
                .flatMapToLong(ofStep -> ofStep)
                .toArray();
        return new Hits(
                ordinals,
                IntStream.range(0, hashes.length)
                        .filter(probe -> counts.get(probe) > wanted.mostOfOneHash())
                        .mapToLong(probe -> hashes[probe])
                        .toArray());
    }

    @Override
    public Class<Hits> resultType() {
        return Hits.class;
    }

    private LongStream take(HashProbe.Step step, AtomicIntegerArray counts) {
        long[] among = wanted.among();
        LongStream.Builder ordinals = LongStream.builder();
        step.run((probe, ordinal) -> {
            if ((among == null || Arrays.binarySearch(among, ordinal) >= 0)
                    && counts.get(probe) <= wanted.mostOfOneHash()
                    && counts.incrementAndGet(probe) <= wanted.mostOfOneHash()) {
                ordinals.add(ordinal);
            }
        });
        return ordinals.build();
    }
}
