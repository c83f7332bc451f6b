package io.tidemark.engine.verify;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.format.sort.Strides;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Fingerprints the entries of some neighbouring key ranges.
 *
 * @param runs with each file's place, below {@code files}, for its id. Addresses here hold such places too.
 * @param unique whether to look for entries that share a hash
 */
record EntrySurvey(IndexSpec index, List<Run> runs, List<EntryRange> ranges, int files, boolean unique)
        implements Survey<EntrySurvey.Found> {
    private static final int MOST_ADDRESSES = 1 << 21;

    /** @param sharingAHash dead rows included. Null if there were too many, and the survey was given up. */
    record Found(Fingerprints fingerprints, @Nullable List<long[]> sharingAHash) {}

    /** The hashes differ in a covering index: an entry's takes in the values that it carries. */
    private interface Tally {
        void add(long entryHash, long keyHash, long place, int position);
    }

    /** The index's runs with each file's id replaced by its place in {@code ids}, and other files dropped. */
    static List<Run> runsOf(Index index, long[] ids) {
        return index.coverage().runs().values().stream()
                .map(StoredRun::run)
                .map(run -> new Run(
                        Arrays.stream(run.fileIds())
                                .map(id -> Math.max(Run.DROPPED, Arrays.binarySearch(ids, id)))
                                .toArray(),
                        run.fileRows(),
                        run.shards()))
                .filter(run -> run.coveredRows().findAny().isPresent())
                .toList();
    }

    /** Leaves out the shards that the ranges do not touch. */
    static EntrySurvey of(IndexSpec index, List<Run> runs, List<EntryRange> ranges, int files, boolean unique) {
        EntryRange all =
                new EntryRange(ranges.getFirst().from(), ranges.getLast().to());
        return new EntrySurvey(index, runs.stream().map(all::narrow).toList(), ranges, files, unique);
    }

    @Override
    public Found take(Readers readers) {
        Fingerprints found = Fingerprints.ofFiles(files);
        List<long[]> sharing = new ArrayList<>();
        long addresses = 0;
        for (EntryRange range : ranges) {
            for (long[] group : read(readers, range, found, _ -> unique)) {
                addresses += group.length;
                // A longer group has lost entries, which might be the live ones.
                if (group.length > DuplicateKeys.MAX_COUNTED || addresses > MOST_ADDRESSES) {
                    return new Found(found, null);
                }
                sharing.add(group);
            }
        }
        return new Found(found, sharing);
    }

    /** Returns the wanted addresses that share a hash. */
    List<long[]> read(Readers readers, EntryRange range, Fingerprints found, LongPredicate wanted) {
        DuplicateKeys.Entries entries = new DuplicateKeys.Entries();
        Tally tally = (entryHash, keyHash, place, position) -> {
            found.add((int) place, entryHash, position);
            long address = Address.of(place, position);
            if (wanted.test(address)) {
                entries.add(keyHash, address);
            }
        };
        for (Run run : runs) {
            readers.scheduler().betweenSteps();
            if (index.covering()) {
                readers.runs()
                        .findKeys(
                                run,
                                List.of(range.keys()),
                                (bytes, start, end, place, position) -> tally.add(
                                        KeyHash.of(bytes, start, end),
                                        KeyHash.of(bytes, start, CoveringKeys.endOfKey(bytes, start, end)),
                                        place,
                                        position));
            } else {
                readers.runs()
                        .scan(
                                index.layout(),
                                run,
                                range.from(),
                                range.to(),
                                (hash, place, position) -> tally.add(hash, hash, place, position));
            }
        }
        return entries.sharingAHash(new Strides(readers.scheduler()::giveWay));
    }

    @Override
    public Class<Found> resultType() {
        return Found.class;
    }
}
