package io.tidemark.engine.index;

import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapGate;
import io.tidemark.engine.RunIds;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.verify.Fingerprints;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Tells which rows of expired files have been erased, and which have only moved to another file. A row counts as erased
 * unless a retained row has the same entries, in every index that still has the expired file. So what stays tells
 * nothing that the table does not. It reads only the indexes, since a source may have deleted the files.
 */
final class ExpiredRows {
    /** Rows of retained files that are compared, for each expired one. Which these are only affects how much is rewritten. */
    private static final int COMPARED_PER_EXPIRED_ROW = 3;

    private static final long MOST_EXPIRED_ROWS = 1 << 24;

    /** Files that the same indexes have are compared together, and each such group takes a pass over those indexes. */
    private static final int MOST_PASSES = 3;

    /** A file that has lost a few rows has lost under one in this many. */
    private static final int ROWS_PER_LOST_ROW = 16;

    record RunOfIndex(long index, long run) {}

    private record Place(RunOfIndex run, long start) {}

    private record ExpiredFile(int rows, List<Place> places) {}

    private final Job job;
    private final Term term;
    private final TableState state;
    private final NavigableMap<Long, ExpiredFile> expired = new TreeMap<>();
    private final Map<RunOfIndex, List<Long>> erased = new LinkedHashMap<>();
    private final Map<RunOfIndex, Long> room = new HashMap<>();

    private ExpiredRows(Term term, Job job) {
        this.term = term;
        this.job = job;
        this.state = job.snapshot();
    }

    /** Files never come back, so two states that lack as many lack the same. */
    static long filesExpiredIn(TableState state) {
        return state.files().nextId()
                - state.files().stored().files()
                + state.files().idsRemovedThrough(state.horizon()).size();
    }

    static Stream<StoredRun> runsToScreen(TableState state, Index index) {
        return index.coverage().runs().values().stream()
                .filter(stored -> RunIds.deadRows(state, stored.run()) > 0 && RunSieve.suits(state, index, stored));
    }

    /** The ordinals of the erased rows, in ascending order, for each run that has only a few. All others are to be rewritten whole. */
    static Map<RunOfIndex, long[]> erasedIn(Term term, Job job) {
        ExpiredRows rows = new ExpiredRows(term, job);
        rows.findFiles();
        Map<SortedSet<Long>, List<Long>> filesByIndexes = new LinkedHashMap<>();
        rows.expired.forEach((id, file) -> {
            SortedSet<Long> indexes = new TreeSet<>();
            file.places.forEach(place -> indexes.add(place.run.index));
            filesByIndexes.computeIfAbsent(indexes, _ -> new ArrayList<>()).add(id);
        });
        int passes = 0;
        for (Map.Entry<SortedSet<Long>, List<Long>> group : filesByIndexes.entrySet()) {
            if (passes++ >= MOST_PASSES || !rows.compare(group.getKey(), group.getValue())) {
                group.getValue().forEach(id -> rows.fileOf(id).places.forEach(place -> rows.erased.remove(place.run)));
            }
        }
        Map<RunOfIndex, long[]> found = new LinkedHashMap<>();
        rows.erased.forEach((run, ordinals) -> found.put(
                run, ordinals.stream().mapToLong(Long::longValue).sorted().toArray()));
        return found;
    }

    private void findFiles() {
        for (Index index : state.indexes().values()) {
            runsToScreen(state, index)
                    .forEach(stored -> findFilesOf(new RunOfIndex(index.id(), stored.id()), stored.run()));
        }
    }

    private void findFilesOf(RunOfIndex name, Run run) {
        // Such a file has entries, and no id by which to find them in the other indexes.
        if (Arrays.stream(run.fileIds()).anyMatch(id -> id == Run.DROPPED)) {
            return;
        }
        erased.put(name, new ArrayList<>());
        room.put(name, RunSieve.mostRowsOf(run));
        long start = 0;
        for (int file = 0; file < run.fileIds().length; start += run.fileRows()[file++]) {
            int rows = run.fileRows()[file];
            if (!state.retains(run.fileIds()[file])) {
                expired.computeIfAbsent(run.fileIds()[file], _ -> new ExpiredFile(rows, new ArrayList<>()))
                        .places
                        .add(new Place(name, start));
            }
        }
    }

    /** Returns false if the rows are too many. */
    private boolean compare(SortedSet<Long> indexes, List<Long> files) {
        Map<Long, Integer> firstNumbers = new HashMap<>();
        long expiredRows = files.stream().mapToLong(id -> fileOf(id).rows).sum();
        long mostRows = Math.min(
                (1 + COMPARED_PER_EXPIRED_ROW) * Math.min(expiredRows, MOST_EXPIRED_ROWS),
                term.scheduler().heap().sizeOf(HeapAccount.BULK) / Long.BYTES);
        if (expiredRows > MOST_EXPIRED_ROWS || 2 * expiredRows > mostRows) {
            return false;
        }
        int numbered = 0;
        for (long id : files) {
            firstNumbers.put(id, numbered);
            numbered += fileOf(id).rows;
        }
        for (DataFile file : likelySuccessors(files, mostRows - expiredRows)) {
            if (!firstNumbers.containsKey(file.id()) && (long) numbered + file.rows() <= mostRows) {
                firstNumbers.put(file.id(), numbered);
                numbered += file.rows();
            }
        }
        int all = numbered;
        return HeapGate.during(
                term.scheduler(), term.scheduler().heap().claim(HeapAccount.BULK), (long) all * Long.BYTES, () -> {
                    long[] sums = sumEntries(indexes, firstNumbers, all);
                    Arrays.sort(sums, (int) expiredRows, all);
                    for (long id : files) {
                        int first = Objects.requireNonNull(firstNumbers.get(id));
                        for (int row = 0; row < fileOf(id).rows; row++) {
                            long sum = sums[first + row];
                            if (sum != 0 && Arrays.binarySearch(sums, (int) expiredRows, all, sum) < 0) {
                                noteErased(fileOf(id), row);
                            }
                        }
                    }
                    return true;
                });
    }

    /** First the later files that have a few rows less than an expired one, and then the newest. */
    private List<DataFile> likelySuccessors(List<Long> files, long mostRows) {
        NavigableSet<Integer> sizes = new TreeSet<>();
        files.forEach(id -> sizes.add(fileOf(id).rows));
        NavigableMap<Long, DataFile> alike = new TreeMap<>();
        NavigableMap<Long, DataFile> newest = new TreeMap<>();
        long[] rows = new long[2];
        state.retainedFiles(files.getFirst(), Long.MAX_VALUE, FileQuery.ANY).forEach(file -> {
            if (sizes.higher(file.rows()) instanceof Integer size
                    && size - file.rows() <= Math.ceilDiv(size, ROWS_PER_LOST_ROW)) {
                rows[0] = keepLast(alike, rows[0], file, mostRows * 2 / 3);
            }
            rows[1] = keepLast(newest, rows[1], file, mostRows);
        });
        return Stream.concat(alike.descendingMap().values().stream(), newest.descendingMap().values().stream())
                .toList();
    }

    /** Returns the rows of those that are kept. */
    private static long keepLast(NavigableMap<Long, DataFile> kept, long keptRows, DataFile next, long mostRows) {
        kept.put(next.id(), next);
        long rows = keptRows + next.rows();
        while (rows > mostRows) {
            rows -= kept.pollFirstEntry().getValue().rows();
        }
        return rows;
    }

    /** By row number, a sum of 64 bits over the row's entries. It is 0 for a row that has none. */
    private long[] sumEntries(SortedSet<Long> indexes, Map<Long, Integer> firstNumbers, int rows) {
        long[] sums = new long[rows];
        List<CompletableFuture<Void>> tasks = new ArrayList<>();
        for (long id : indexes) {
            Index index = state.index(id);
            for (StoredRun stored : index.coverage().runs().values()) {
                Run run = stored.run();
                if (Arrays.stream(run.fileIds()).anyMatch(firstNumbers::containsKey)) {
                    tasks.addAll(FindEntries.inRun(
                            job,
                            term.settings().taskRows(),
                            index.spec().layout(),
                            run,
                            selectionOf(run, firstNumbers),
                            found -> add(indexes.headSet(id).size(), found, sums)));
                }
            }
        }
        job.awaitAll(tasks);
        return sums;
    }

    private static RowSelection selectionOf(Run run, Map<Long, Integer> firstNumbers) {
        RowSelection.Builder rows = new RowSelection.Builder();
        long start = 0;
        for (int file = 0; file < run.fileIds().length; start += run.fileRows()[file++]) {
            if (firstNumbers.get(run.fileIds()[file]) instanceof Integer first) {
                rows.add(start, run.fileRows()[file], first);
            }
        }
        return rows.among(start);
    }

    private static void add(int index, FindEntries.InShard found, long[] sums) {
        synchronized (sums) {
            for (int entry = 0; entry < found.rowNumbers().length; entry++) {
                sums[found.rowNumbers()[entry]] += Fingerprints.of(found.keyHashes()[entry], index);
            }
        }
    }

    private void noteErased(ExpiredFile file, int row) {
        for (Place place : file.places) {
            if (erased.get(place.run) instanceof List<Long> ordinals) {
                ordinals.add(place.start + row);
                if (ordinals.size() > room.getOrDefault(place.run, 0L)) {
                    erased.remove(place.run);
                }
            }
        }
    }

    private ExpiredFile fileOf(long id) {
        return Objects.requireNonNull(expired.get(id));
    }
}
