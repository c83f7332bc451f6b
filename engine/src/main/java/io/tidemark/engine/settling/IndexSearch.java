package io.tidemark.engine.settling;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.liveness.Address;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.vector.DeleteLogWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Looks sorted writes up in the runs of a record-key index, and logs a delete in doubt for each row that has a write's hash. */
final class IndexSearch {
    /** Probes mostly wait for the disk. */
    private static final int PARALLEL_STEPS = 8;

    /** A step of one run, with the number of the hash that each of its probes is for. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Step(HashProbe.Step probes, int[] numbers, RunFiles files) {}

    private final NodeContext node;
    private final WriteWindow window;
    private final HashRange kept;
    private final DigestRows writes;
    private final HotKeys hot;

    /** For each distinct hash its first write, and then the end of the writes. */
    private final int[] starts;

    /** For each distinct hash, the address below which no row needs a look. */
    private final long[] floors;

    private final int[] hits;

    IndexSearch(NodeContext node, WriteWindow window, HashRange kept, DigestRows writes) {
        this.node = node;
        this.window = window;
        this.kept = kept;
        this.writes = writes;
        this.hot = HotKeys.of(window, kept, node.cache());
        this.starts = IntStream.concat(
                        IntStream.iterate(0, write -> write < writes.size(), writes::endOfKey),
                        IntStream.of(writes.size()))
                .toArray();
        this.floors = new long[starts.length - 1];
        this.hits = new int[floors.length];
        if (!window.catchesUp()) {
            Arrays.setAll(floors, this::floorOf);
        }
    }

    void find(List<SettleRange.ProbedRun> runs, List<RunFiles> files, DeleteLogWriter deletes) {
        List<Step> steps = node
                .scheduler()
                .map(
                        IntStream.range(0, runs.size()).boxed().toList(),
                        runs.size(),
                        run -> plan(runs.get(run), files.get(run)))
                .stream()
                .flatMap(List::stream)
                .toList();
        for (List<Step> some : Groups.ofSize(steps, 32 * PARALLEL_STEPS)) {
            for (DigestRows found : node.scheduler().map(some, PARALLEL_STEPS, this::take)) {
                for (int delete = 0; delete < found.size(); delete++) {
                    deletes.add(found.key(delete), found.value(delete), found.digest(delete));
                }
            }
        }
        noteHotKeys();
    }

    private long floorOf(int number) {
        long floor = Long.MAX_VALUE;
        for (int from = starts[number], to; from < starts[number + 1]; from = to) {
            to = writes.endOfDigest(from);
            // Writes that an earlier round has settled are here only for the files that came since.
            floor = Math.min(
                    floor,
                    isNew(to - 1) ? hot.floorOf(writes.digest(from), window) : Address.of(window.firstNewFile(), 0));
        }
        return floor;
    }

    private boolean isNew(int write) {
        return window.partOf(writes.value(write)).instant() > window.settledThrough();
    }

    private List<Step> plan(SettleRange.ProbedRun run, RunFiles files) {
        int[] numbers = new int[floors.length];
        long[] wanted = new long[floors.length];
        int count = 0;
        for (int number = 0; number < floors.length; number++) {
            if (Address.fileId(floors[number]) <= run.lastFileId()) {
                numbers[count] = number;
                wanted[count++] = writes.key(starts[number]);
            }
        }
        long[] hashes = count == wanted.length ? wanted : Arrays.copyOf(wanted, count);
        return new HashProbe(node.store(), node.scheduler(), node.cache(), node.indexCopies())
                .plan(hashes.length == 0 ? List.of() : run.shards(), kept, hashes).stream()
                        .map(probes -> new Step(probes, numbers, files))
                        .toList();
    }

    private DigestRows take(Step step) {
        DigestRows found = new DigestRows();
        step.probes().run((probe, ordinal) -> {
            int number = step.numbers()[probe];
            long address = step.files().addressOf(ordinal);
            if (address == RunFiles.NO_ROW) {
                return;
            }
            // Steps may lose a count to each other, which at worst leaves a key unnoted.
            hits[number]++;
            for (int from = starts[number], to; address >= floors[number] && from < starts[number + 1]; from = to) {
                to = writes.endOfDigest(from);
                long instant = window.deleteOf(address, writes, from, to);
                if (instant > 0) {
                    found.add(address, instant, writes.digest(from));
                }
            }
        });
        return found;
    }

    private void noteHotKeys() {
        for (int number = 0; number < floors.length; number++) {
            boolean often = hits[number] > 1 || floors[number] > 0 || starts[number + 1] - starts[number] > 1;
            for (int from = starts[number], to; often && from < starts[number + 1]; from = to) {
                to = writes.endOfDigest(from);
                if (isNew(to - 1)) {
                    hot.note(writes.digest(from), writes.value(to - 1), window);
                }
            }
        }
    }
}
