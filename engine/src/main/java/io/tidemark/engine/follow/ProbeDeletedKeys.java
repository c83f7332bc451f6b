package io.tidemark.engine.follow;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.task.Task;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.run.ShardAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the entries of ascending hashes in the runs of a hash index. It reads no data file, and its worker comes to keep a copy
 * of the range, as for settling.
 *
 * @param runs the shards of each
 * @param lastFiles the highest file id of each run
 * @param floors for each hash, the file id below which it is not sought. A hot key has any number of dead versions there.
 * @param most it gives up beyond this many entries
 */
@SuppressWarnings("ArrayRecordComponent")
public record ProbeDeletedKeys(
        List<List<ShardAddress>> runs, long[] lastFiles, HashRange kept, long[] hashes, long[] floors, long most)
        implements Task<ProbeDeletedKeys.Hits> {
    /** A step may hold 13 MB. */
    private static final int PARALLEL_STEPS = 8;

    private static final int PARALLEL_RUNS = 32;

    /** @param pairs for each run, a hash and an ordinal for each of its hits; none if there were too many */
    public record Hits(List<long[]> pairs) {}

    private record Step(int run, long[] sought, HashProbe.Step probes) {}

    @Override
    public Hits run(NodeContext node) {
        HashProbe probe = new HashProbe(node.store(), node.scheduler(), node.cache(), node.indexCopies());
        List<Step> steps = node
                .scheduler()
                .map(IntStream.range(0, runs.size()).boxed().toList(), PARALLEL_RUNS, run -> {
                    long[] sought = soughtIn(run);
                    return probe.plan(runs.get(run), kept, sought).stream()
                            .map(probes -> new Step(run, sought, probes));
                })
                .stream()
                .flatMap(ofRun -> ofRun)
                .toList();
        AtomicLong room = new AtomicLong(most);
        List<long[]> found = node.scheduler().map(steps, PARALLEL_STEPS, step -> {
            LongStream.Builder pairs = LongStream.builder();
            step.probes.run((number, ordinal) -> {
                if (room.decrementAndGet() >= 0) {
                    pairs.add(step.sought[number]).add(ordinal);
                }
            });
            return pairs.build().toArray();
        });
        if (room.get() < 0) {
            return new Hits(List.of());
        }
        List<LongStream.Builder> byRun =
                Stream.generate(LongStream::builder).limit(runs.size()).toList();
        for (int i = 0; i < steps.size(); i++) {
            Arrays.stream(found.get(i)).forEach(byRun.get(steps.get(i).run));
        }
        return new Hits(byRun.stream().map(pairs -> pairs.build().toArray()).toList());
    }

    @Override
    public Class<Hits> resultType() {
        return Hits.class;
    }

    private long[] soughtIn(int run) {
        return Arrays.stream(floors).allMatch(floor -> floor <= lastFiles[run])
                ? hashes
                : IntStream.range(0, hashes.length)
                        .filter(i -> floors[i] <= lastFiles[run])
                        .mapToLong(i -> hashes[i])
                        .toArray();
    }
}
