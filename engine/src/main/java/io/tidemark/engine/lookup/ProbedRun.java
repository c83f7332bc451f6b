package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.TailCommit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a record-key index, and what its entries for the keys of each unsettled commit are. Safe to share. */
final class ProbedRun {
    static final long NOT_COVERED = -1;

    private static final Logger LOG = LoggerFactory.getLogger(ProbedRun.class);
    private static final int PARALLEL_READS = 64;
    private static final int MOST_FREQUENT = 1 << 17;

    private final Run run;
    private final Readers readers;
    private final CopyHolders holders;
    private final int mostOfOneHash;
    private final long[] sortedFileIds;
    private final long[] firstOrdinals;

    /** By instant. Commits that were probed together share their ascending ordinals. */
    private final NavigableMap<Long, CompletableFuture<long[]>> hits = new TreeMap<>();

    /** Hashes with too many entries to list. Each read asks which of its own rows have one of them. */
    private final NavigableSet<Long> frequent = new TreeSet<>();

    ProbedRun(Run run, Readers readers, CopyHolders holders, int mostOfOneHash) {
        this.run = run;
        this.readers = readers;
        this.holders = holders;
        this.mostOfOneHash = mostOfOneHash;
        this.sortedFileIds = run.fileIds().clone();
        Arrays.sort(sortedFileIds);
        this.firstOrdinals = new long[sortedFileIds.length];
        long ordinal = 0;
        for (int file = 0; file < sortedFileIds.length; ordinal += run.fileRows()[file++]) {
            firstOrdinals[Arrays.binarySearch(sortedFileIds, run.fileIds()[file])] = ordinal;
        }
    }

    /** Hot keys change with time, so one that knows too many of them had better begin again. */
    synchronized boolean serves(Run other) {
        return frequent.size() <= MOST_FREQUENT && run.equals(other);
    }

    long ordinalOf(long address) {
        int file = Arrays.binarySearch(sortedFileIds, Address.fileId(address));
        return file < 0 ? NOT_COVERED : firstOrdinals[file] + Address.position(address);
    }

    long[] ordinalsOf(long[] addresses) {
        return Arrays.stream(addresses)
                .map(this::ordinalOf)
                .filter(ordinal -> ordinal != NOT_COVERED)
                .sorted()
                .toArray();
    }

    synchronized long unprobedKeys(Collection<TailCommit> commits) {
        return commits.stream()
                .filter(commit -> !hits.containsKey(commit.instant()))
                .mapToLong(TailCommit::keyCount)
                .sum();
    }

    synchronized void forgetThrough(long instant) {
        hits.headMap(instant, true).clear();
    }

    /** The ascending ordinals of those of the rows that have the hash of no key in the commits. Throws if a worker fails. */
    long[] untouched(long[] addresses, Collection<TailCommit> commits, List<CopyHolders.Holder> chosen) {
        long[] ordinals = ordinalsOf(addresses);
        List<long[]> found = new ArrayList<>(probe(commits, chosen));
        found.add(holders.probe(chosen, run, frequent(), new ProbeHashes.Wanted(Integer.MAX_VALUE, ordinals))
                .ordinals());
        return Arrays.stream(ordinals)
                .filter(ordinal -> found.stream().allMatch(some -> Arrays.binarySearch(some, ordinal) < 0))
                .toArray();
    }

    /** Probes the commits that nobody has begun to, and waits for all. */
    List<long[]> probe(Collection<TailCommit> commits, List<CopyHolders.Holder> chosen) {
        CompletableFuture<long[]> mine = new CompletableFuture<>();
        List<TailCommit> unprobed = new ArrayList<>();
        Set<CompletableFuture<long[]>> all = new LinkedHashSet<>();
        synchronized (this) {
            hits.values().removeIf(CompletableFuture::isCompletedExceptionally);
            for (TailCommit commit : commits) {
                if (hits.putIfAbsent(commit.instant(), mine) == null) {
                    unprobed.add(commit);
                }
                all.add(Objects.requireNonNull(hits.get(commit.instant())));
            }
        }
        if (!unprobed.isEmpty()) {
            // Other reads share it, so it is no part of this one's request.
            readers.scheduler().after(Duration.ZERO, () -> {
                try {
                    mine.complete(probeNew(unprobed, chosen));
                } catch (RuntimeException e) {
                    LOG.debug("Reads go on without a probe of the tail's keys", e);
                    mine.completeExceptionally(e);
                }
            });
        }
        return all.stream().map(readers.scheduler()::awaitWhileWanted).toList();
    }

    private long[] probeNew(List<TailCommit> commits, List<CopyHolders.Holder> chosen) {
        long[] all = readers
                .scheduler()
                .map(
                        TailCommit.partsOf(commits),
                        PARALLEL_READS,
                        part -> readers.keySets().hashes(part.keys()))
                .stream()
                .flatMapToLong(Arrays::stream)
                .toArray();
        Arrays.sort(all);
        long[] known = frequent();
        long[] hashes = IntStream.range(0, all.length)
                .filter(i -> (i == 0 || all[i] != all[i - 1]) && Arrays.binarySearch(known, all[i]) < 0)
                .mapToLong(i -> all[i])
                .toArray();
        ProbeHashes.Hits found = holders.probe(chosen, run, hashes, new ProbeHashes.Wanted(mostOfOneHash, null));
        synchronized (this) {
            Arrays.stream(found.frequent()).forEach(frequent::add);
        }
        return found.ordinals();
    }

    private synchronized long[] frequent() {
        return frequent.stream().mapToLong(Long::longValue).toArray();
    }
}
