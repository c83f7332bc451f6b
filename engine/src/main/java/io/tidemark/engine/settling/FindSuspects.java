package io.tidemark.engine.settling;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.Task;
import io.tidemark.format.run.Run;
import io.tidemark.format.sort.RecordSort;
import io.tidemark.format.sort.Strides;
import io.tidemark.format.tail.KeyGroup;
import io.tidemark.format.tail.PartKeys;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Looks up the hashes of commits' keys in some shards of a record-key run with the hash layout. */
public record FindSuspects(List<KeyGroup> keys, Run run) implements Task<Suspects> {
    private static final int PARALLEL_READS = 16;

    private record HashesKey(PartKeys origin, PartKeys last) implements CacheKey {}

    @Override
    public Suspects run(NodeContext node) {
        Readers readers = Readers.of(node);
        Suspects.Builder suspects = new Suspects.Builder(run);
        // Every task of a round brings the same keys.
        return node.cache()
                .forJobs()
                .with(
                        new HashesKey(keys.getFirst().first(), keys.getLast().last()),
                        () -> sortedHashes(readers),
                        hashes -> {
                            readers.runs().findHashes(run, hashes, suspects::add);
                            return suspects.build();
                        });
    }

    @Override
    public Class<Suspects> resultType() {
        return Suspects.class;
    }

    private long[] sortedHashes(Readers readers) {
        long[] all = new long[Math.toIntExact(KeyGroup.keyCount(keys))];
        AtomicInteger filled = new AtomicInteger();
        readers.scheduler().map(keys, PARALLEL_READS, group -> {
            for (long[] hashes : readers.keySets().hashes(group, readers.scheduler())) {
                System.arraycopy(hashes, 0, all, filled.getAndAdd(hashes.length), hashes.length);
            }
            return group;
        });
        new RecordSort(new Strides(readers.scheduler()::giveWay)).sort(all, 0, all.length, 0);
        int distinct = 0;
        for (long hash : all) {
            if (distinct == 0 || hash != all[distinct - 1]) {
                all[distinct++] = hash;
            }
        }
        return Arrays.copyOf(all, distinct);
    }
}
