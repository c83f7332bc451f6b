package io.tidemark.engine.read;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.live.Liveness;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.run.Run;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Compares every entry of an index with the data at one instant, in one pass over each. Memory grows with the number
 * of files, and for a record-key index with the dead rows, but not with the live ones.
 */
final class Verifier {
    private static final int PARALLELISM = 8;
    /** Checking a group against the tail reads from nearly every commit in it, so groups are large. */
    private static final int FILES_PER_GROUP = 128;

    private static final int MAX_FILES_NAMED = 20;

    private final TableView view;
    private final Index index;
    private final List<DataFile> files;
    private final Fingerprints inData;
    private final Fingerprints inIndex;
    private final @Nullable DuplicateKeys duplicates;
    private final RoaringBitmap[] dead;
    private final AtomicLong liveRows = new AtomicLong();

    Verifier(TableView view, Index index) {
        this.view = view;
        this.index = index;
        this.files = view.filesFrom(0).toList();
        this.inData = new Fingerprints(files.size());
        this.inIndex = new Fingerprints(files.size());
        this.duplicates = view.state().schema().isKey(index.spec().columns())
                ? new DuplicateKeys(view.readers(), index.spec().columns())
                : null;
        this.dead = new RoaringBitmap[files.size()];
    }

    Verification verify() {
        Scheduler scheduler = view.readers().scheduler();
        long[] ids = files.stream().mapToLong(DataFile::id).toArray();
        Liveness liveness =
                view.liveness().forRows(files.stream().mapToLong(DataFile::rows).sum());
        scheduler.map(
                files.stream().gather(Gatherers.windowFixed(FILES_PER_GROUP)).toList(),
                PARALLELISM,
                group -> readData(
                        group, Arrays.binarySearch(ids, group.getFirst().id()), liveness));
        List<Run> runs = index.coverage().runs().values().stream()
                .map(stored -> numberedBy(ids, stored.run()))
                .filter(run -> run.coveredRows().findAny().isPresent())
                .toList();
        scheduler.map(EntryRange.divide(runs), PARALLELISM, range -> readIndex(runs, range));
        return compare();
    }

    private List<DataFile> readData(List<DataFile> group, int firstFile, Liveness liveness) {
        Fingerprints found = new Fingerprints(group.size());
        List<DeletionVector> vectors = liveness.vectors(group);
        for (int i = 0; i < group.size(); i++) {
            int file = i;
            RoaringBitmap deadRows = vectors.get(i).deadAt(view.instant());
            liveRows.addAndGet(group.get(i).rows() - deadRows.getLongCardinality());
            if (duplicates != null) {
                dead[firstFile + i] = deadRows;
            }
            view.readers()
                    .forEachKey(
                            group.get(i),
                            index.spec().columns(),
                            (position, bytes, start, end) -> found.add(file, KeyHash.of(bytes, start, end), position));
        }
        inData.addAll(found, firstFile);
        return group;
    }

    /** The run with each file's id replaced by its place in {@code ids}, and other files dropped. */
    private static Run numberedBy(long[] ids, Run run) {
        long[] places = Arrays.stream(run.fileIds())
                .map(id -> Math.max(Run.DROPPED, Arrays.binarySearch(ids, id)))
                .toArray();
        return new Run(places, run.fileRows(), run.shards());
    }

    private EntryRange readIndex(List<Run> runs, EntryRange range) {
        Fingerprints found = new Fingerprints(files.size());
        DuplicateKeys.Entries live = new DuplicateKeys.Entries();
        for (Run run : runs) {
            view.readers()
                    .runs()
                    .scan(index.spec().layout(), run, range.from(), range.to(), (hash, place, position) -> {
                        found.add((int) place, hash, position);
                        if (duplicates != null && !dead[(int) place].contains(position)) {
                            live.add(hash, Address.of(files.get((int) place).id(), position));
                        }
                    });
        }
        inIndex.addAll(found, 0);
        if (duplicates != null) {
            duplicates.check(view.state(), live.sharingAHash(_ -> true));
        }
        return range;
    }

    private Verification compare() {
        List<String> problems = new ArrayList<>();
        long missing = 0;
        long extra = 0;
        for (int i = 0; i < files.size(); i++) {
            // Lookups read debt directly, so it needs no entries.
            boolean debt = index.coverage().debt().contains(files.get(i).id()) && inIndex.count(i) == 0;
            if (!debt && !inIndex.matches(inData, i)) {
                long surplus = inIndex.count(i) - inData.count(i);
                missing += surplus == 0 ? 1 : Math.max(0, -surplus);
                extra += surplus == 0 ? 1 : Math.max(0, surplus);
                if (problems.size() < MAX_FILES_NAMED) {
                    problems.add("The " + inIndex.count(i) + " entries for "
                            + files.get(i).source().location() + " differ from its " + inData.count(i) + " rows");
                }
            }
        }
        long duplicateKeys = 0;
        if (duplicates != null) {
            duplicateKeys = duplicates.count();
            duplicates.examples().forEach(key -> problems.add("Several live rows have the record key " + key));
            if (duplicateKeys >= DuplicateKeys.MAX_COUNTED) {
                problems.add("Counting stopped at " + duplicateKeys + " duplicate record keys");
            }
        }
        return new Verification(
                missing + extra == 0, view.instant(), liveRows.get(), missing, extra, duplicateKeys, problems);
    }
}
