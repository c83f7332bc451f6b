package io.tidemark.engine.settling;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.liveness.Address;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.HashRange;
import io.tidemark.format.run.HashProbe;
import io.tidemark.format.run.Search;
import io.tidemark.format.run.ShardAddress;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.timeline.state.Provenance;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Looks sorted writes up in the runs of a record-key index, and logs a delete in doubt for each row that has a write's hash. */
final class IndexSearch {
    /** Probes mostly wait for the disk. */
    private static final int PARALLEL_STEPS = 8;

    private static final int MOST_HELD_BY_STEP = 1 << 12;

    /** The index has too many rows for each hash. */
    static final class TooManyHits extends RuntimeException {
        TooManyHits() {
            super(null, null, false, false);
        }
    }

    /** Some of the distinct hashes, with the number of each. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Probes(long[] hashes, int[] numbers) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Step(HashProbe.Step probes, int[] numbers, RunFiles files) {}

    private final NodeContext node;
    private final WriteWindow window;
    private final HashRange kept;
    private final boolean lent;
    private final DigestRows writes;
    private final HotKeys hot;

    /** For each distinct key its first write, and then the end of the writes. */
    private final int[] firstWrites;

    /** For each distinct hash its first key, and then the end of the keys. */
    private final int[] firstKeys;

    /** For each distinct hash, the address below which no row needs a look. */
    private final long[] floors;

    private final int[] hits;

    /** For each distinct hash, the lowest address of a row that no delete of a source applied to. */
    private final AtomicLongArray spared;

    private final AtomicLong deletesLeft;
    private final AtomicReference<CompletableFuture<Boolean>> lastToLog =
            new AtomicReference<>(CompletableFuture.completedFuture(true));

    IndexSearch(
            NodeContext node,
            WriteWindow window,
            HashRange kept,
            boolean lent,
            DigestRows writes,
            HotKeys hot,
            long mostDeletes) {
        this.node = node;
        this.window = window;
        this.kept = kept;
        this.lent = lent;
        this.writes = writes;
        this.hot = hot;
        this.firstWrites = starts(writes.size(), writes::endOfDigest);
        this.firstKeys = starts(firstWrites.length - 1, this::endOfHash);
        this.floors = new long[firstKeys.length - 1];
        this.hits = new int[floors.length];
        long[] none = new long[window.source() == null ? 0 : floors.length];
        Arrays.fill(none, Long.MAX_VALUE);
        this.spared = new AtomicLongArray(none);
        this.deletesLeft = new AtomicLong(mostDeletes);
        if (!window.catchesUp()) {
            Arrays.setAll(floors, this::floorOf);
        }
    }

    void find(List<SettleRange.ProbedRun> runs, List<RunFiles> files, DeleteLogWriter deletes) {
        List<Probes> probes = probesOf(runs);
        List<Step> steps = node
                .scheduler()
                .map(
                        IntStream.range(0, runs.size()).boxed().toList(),
                        runs.size(),
                        run -> plan(runs.get(run), files.get(run), probes.get(run)))
                .stream()
                .flatMap(List::stream)
                .toList();
        for (List<Step> some : Groups.ofSize(steps, 32 * PARALLEL_STEPS)) {
            node.scheduler()
                    .map(some, PARALLEL_STEPS, step -> take(step, deletes))
                    .forEach(found -> log(found, deletes));
        }
        noteHotKeys();
    }

    private static int[] starts(int count, IntUnaryOperator endOfGroup) {
        int[] starts = new int[count + 1];
        int groups = 0;
        for (int start = 0; start < count; starts[++groups] = start) {
            start = endOfGroup.applyAsInt(start);
        }
        return Arrays.copyOf(starts, groups + 1);
    }

    private int endOfHash(int key) {
        int end = key + 1;
        while (end + 1 < firstWrites.length && writes.key(firstWrites[end]) == writes.key(firstWrites[key])) {
            end++;
        }
        return end;
    }

    private long floorOf(int number) {
        long floor = Long.MAX_VALUE;
        for (int key = firstKeys[number]; key < firstKeys[number + 1]; key++) {
            int last = firstWrites[key + 1] - 1;
            // Writes that an earlier round has settled are here only for the files that came since.
            floor = Math.min(
                    floor,
                    isNew(last)
                            ? Math.max(
                                    hot.floorOf(writes.digest(last), window.settledThrough()),
                                    Address.of(firstFileOf(key), 0))
                            : Address.of(window.firstNewFile(), 0));
        }
        return floor;
    }

    private long firstFileOf(int key) {
        return window.firstFileOf(writes, firstWrites[key], firstWrites[key + 1]);
    }

    private boolean isNew(int write) {
        return window.partOf(writes.value(write)).instant() > window.settledThrough();
    }

    /** For each run, the hashes whose floor it reaches. Most runs reach the same ones, and share them. */
    private List<Probes> probesOf(List<SettleRange.ProbedRun> runs) {
        long[] floorFiles = Arrays.stream(floors)
                .filter(floor -> floor > 0)
                .map(Address::fileId)
                .sorted()
                .toArray();
        Map<Integer, Probes> byFloorsReached = new HashMap<>();
        return runs.stream()
                .map(run -> byFloorsReached.computeIfAbsent(
                        Search.first(0, floorFiles.length, floor -> floorFiles[floor] > run.lastFileId()),
                        reached -> probes(run.lastFileId(), floors.length - floorFiles.length + reached)))
                .toList();
    }

    private Probes probes(long lastFileId, int count) {
        Probes probes = new Probes(new long[count], new int[count]);
        for (int number = 0, next = 0; next < count; number++) {
            if (Address.fileId(floors[number]) <= lastFileId) {
                probes.numbers()[next] = number;
                probes.hashes()[next++] = writes.key(firstWrites[firstKeys[number]]);
            }
        }
        return probes;
    }

    private List<Step> plan(SettleRange.ProbedRun run, RunFiles files, Probes probes) {
        HashProbe probe = new HashProbe(node.store(), node.scheduler(), node.cache(), node.indexCopies());
        List<ShardAddress> shards = probes.hashes().length == 0 ? List.of() : run.shards();
        return (lent
                        ? probe.planWithoutCopying(shards, kept, probes.hashes(), _ -> {})
                        : probe.plan(shards, kept, probes.hashes()))
                .stream().map(step -> new Step(step, probes.numbers(), files)).toList();
    }

    /** Steps take turns, since the writer is not safe to share. */
    private void log(DigestRows found, DeleteLogWriter deletes) {
        if (deletesLeft.addAndGet(-found.size()) < 0) {
            throw new TooManyHits();
        }
        CompletableFuture<Boolean> mine = new CompletableFuture<>();
        try {
            node.scheduler().await(Objects.requireNonNull(lastToLog.getAndSet(mine)));
            for (int delete = 0; delete < found.size(); delete++) {
                deletes.add(found.key(delete), found.value(delete), found.digest(delete));
            }
            found.clear();
        } finally {
            mine.complete(true);
        }
    }

    /** Returns the deletes that it has not logged. One key may have any number of rows. */
    private DigestRows take(Step step, DeleteLogWriter deletes) {
        DigestRows found = new DigestRows();
        step.probes().run((probe, ordinal) -> {
            int number = step.numbers()[probe];
            int file = step.files().fileOf(ordinal);
            long address = step.files().addressOf(file, ordinal);
            if (address == RunFiles.NO_ROW || address < floors[number]) {
                return;
            }
            // Steps may lose a count to each other, which at worst leaves a key unnoted.
            hits[number]++;
            Provenance origin = step.files().originOf(file);
            for (int key = firstKeys[number]; key < firstKeys[number + 1]; key++) {
                int from = firstWrites[key];
                long instant = window.deleteOf(address, origin, writes, from, firstWrites[key + 1]);
                if (instant > 0) {
                    found.add(address, instant, writes.digest(from));
                } else if (origin != null) {
                    spared.accumulateAndGet(number, address, Math::min);
                }
            }
            if (found.size() >= MOST_HELD_BY_STEP) {
                log(found, deletes);
            }
        });
        return found;
    }

    /** Once this write is settled, every row of its key below this address is dead. */
    private long reachOf(long place, int number) {
        return window.source() instanceof WriteWindow.Source source
                ? Math.min(window.addressOf(place), Math.min(Address.of(source.firstUnprobed(), 0), spared.get(number)))
                : window.addressOf(place);
    }

    private void noteHotKeys() {
        for (int number = 0; number < floors.length; number++) {
            for (int key = firstKeys[number]; key < firstKeys[number + 1]; key++) {
                int last = firstWrites[key + 1] - 1;
                int others = Math.max(hits[number], last + 1 - firstWrites[key]) - 1;
                if ((others > 0 || floors[number] > 0) && isNew(last) && firstFileOf(key) == 0) {
                    long place = writes.value(last);
                    hot.note(
                            writes.digest(last),
                            window.partOf(place).instant(),
                            reachOf(place, number),
                            others + 1,
                            window.settledThrough());
                }
            }
        }
    }
}
