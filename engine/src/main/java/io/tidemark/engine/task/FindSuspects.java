package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.live.Readers;
import io.tidemark.engine.upkeep.Suspects;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.TailCommit;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Looks up the hashes of commits' keys in some shards of a record-key run with the hash layout. */
public record FindSuspects(List<TailCommit> commits, Run run) implements Task<Suspects> {
    private static final int PARALLEL_READS = 32;

    private record HashesKey(TailCommit first, TailCommit last) {}

    @Override
    public Suspects run(NodeContext node) {
        Readers readers = Readers.of(node);
        // Every task of a round brings the same commits.
        long[] hashes = node.cache()
                .get(
                        new HashesKey(commits.getFirst(), commits.getLast()),
                        () -> sortedHashes(readers),
                        all -> (long) all.length * Long.BYTES);
        Suspects.Builder suspects = new Suspects.Builder(run);
        readers.runs().findHashes(run, hashes, suspects::add);
        return suspects.build();
    }

    @Override
    public Class<Suspects> resultType() {
        return Suspects.class;
    }

    private long[] sortedHashes(Readers readers) {
        long[] all = new long
                [Math.toIntExact(
                        commits.stream().mapToLong(TailCommit::keyCount).sum())];
        AtomicInteger filled = new AtomicInteger();
        readers.scheduler().map(Readers.partsOf(commits), PARALLEL_READS, part -> {
            long[] hashes = readers.keySets().hashes(part.keys());
            System.arraycopy(hashes, 0, all, filled.getAndAdd(hashes.length), hashes.length);
            return part;
        });
        Arrays.sort(all);
        int distinct = 0;
        for (long hash : all) {
            if (distinct == 0 || hash != all[distinct - 1]) {
                all[distinct++] = hash;
            }
        }
        return Arrays.copyOf(all, distinct);
    }
}
