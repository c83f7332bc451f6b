package io.tidemark.engine.verify;

import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunReader;
import io.tidemark.format.run.Shard;
import io.tidemark.format.sort.RecordSort;
import io.tidemark.format.sort.Strides;
import io.tidemark.store.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a page of the suspects in a key range: the rows, live or dead, whose hash another entry has too. It holds one
 * step of the range in memory at a time.
 *
 * @param stepEntries about how many entries a step has
 */
record SuspectSurvey(
        IndexSpec index,
        @Nullable Slice roster,
        List<List<Shard>> shards,
        EntryRange range,
        long stepEntries,
        Place start,
        int pageRows)
        implements Survey<SuspectSurvey.Page> {
    /** A step's suspects come in the same order each time. */
    record Place(int step, long suspectsBefore) {
        static final Place FIRST = new Place(0, 0);
    }

    /** @param next null after the last page */
    record Page(long[] addresses, @Nullable Place next) {}

    @Override
    public Page take(Storage node) {
        return take(Readers.of(node), RunFileList.read(node, roster));
    }

    Page take(Readers readers, RunFileList files) {
        List<Run> runs = files.with(shards);
        List<EntryRange> steps = range.divide(runs, index.covering(), stepEntries);
        Entries entries = new Entries(pageRows, new RecordSort(new Strides(readers.scheduler()::giveWay)));
        LongStream.Builder page = LongStream.builder();
        long room = pageRows;
        for (int step = start.step(); step < steps.size(); step++) {
            long first = step == start.step() ? start.suspectsBefore() : 0;
            long end = first + room;
            long[] met = {0};
            findSuspects(readers, runs, steps.get(step), entries, address -> {
                if (met[0] >= first && met[0] < end) {
                    page.add(address);
                }
                met[0]++;
            });
            if (met[0] > end) {
                return new Page(page.build().toArray(), new Place(step, end));
            }
            room = end - met[0];
        }
        return new Page(page.build().toArray(), null);
    }

    private void findSuspects(
            Readers readers, List<Run> runs, EntryRange step, Entries entries, LongConsumer suspects) {
        entries.clear();
        step.scan(readers, index, runs, false, entries);
        long[] shared = entries.sharedHashes();
        RunReader.EntryConsumer sift = (hash, fileId, position) -> {
            if (Arrays.binarySearch(shared, hash) >= 0) {
                suspects.accept(Address.of(fileId, position));
            }
        };
        if (entries.incomplete) {
            step.scan(readers, index, runs, false, sift);
        } else if (shared.length > 0) {
            entries.replay(sift);
        }
    }

    @Override
    public Class<Page> resultType() {
        return Page.class;
    }

    private static final class Entries implements RunReader.EntryConsumer {
        private final int mostRepeats;
        private final RecordSort sort;
        private long[] hashes = new long[16];
        private long[] addresses = new long[16];
        private long[] sorted = {};
        private int count;
        private long repeats;
        private boolean ascending;
        private boolean incomplete;

        Entries(int mostRepeats, RecordSort sort) {
            this.sort = sort;
            this.mostRepeats = mostRepeats;
        }

        void clear() {
            count = 0;
            ascending = true;
            incomplete = false;
        }

        @Override
        public void accept(long keyHash, long fileId, int position) {
            // A key that is far from unique must not fill the heap. Its entries in one run come together.
            repeats = count > 0 && hashes[count - 1] == keyHash ? repeats + 1 : 0;
            if (repeats > mostRepeats) {
                incomplete = true;
                return;
            }
            if (count == hashes.length) {
                hashes = Arrays.copyOf(hashes, count + count / 2);
                addresses = Arrays.copyOf(addresses, hashes.length);
            }
            ascending &= count == 0 || hashes[count - 1] <= keyHash;
            hashes[count] = keyHash;
            addresses[count++] = Address.of(fileId, position);
        }

        void replay(RunReader.EntryConsumer entries) {
            for (int i = 0; i < count; i++) {
                entries.accept(hashes[i], Address.fileId(addresses[i]), Address.position(addresses[i]));
            }
        }

        /** In ascending order. */
        long[] sharedHashes() {
            if (sorted.length < count) {
                sorted = new long[hashes.length];
            }
            System.arraycopy(hashes, 0, sorted, 0, count);
            // Those of one run of the hash layout are in order already.
            if (!ascending) {
                sort.sort(sorted, 0, count, 0);
            }
            LongStream.Builder shared = LongStream.builder();
            for (int i = 1; i < count; i++) {
                if (sorted[i] == sorted[i - 1] && (i == 1 || sorted[i] != sorted[i - 2])) {
                    shared.add(sorted[i]);
                }
            }
            return shared.build().toArray();
        }
    }
}
