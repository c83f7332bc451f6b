package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.tail.TailEntry;
import io.tidemark.format.tail.TailSearch;
import io.tidemark.format.tail.WriteOrder;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The entries of record keys' last writes, where the tail has the write and the cache its file's entries. Such an entry confirms
 * the tail's hit by itself, and no merge of runs moves it.
 *
 * @param found in key order
 * @param rest the keys that it says nothing of
 */
record WrittenEntries(List<Place> found, KeyRanges rest) {
    record Place(KeyBatch entries, long address) {
        Entry entry() {
            int row = Address.position(address);
            return new Entry(
                    Arrays.copyOfRange(entries.bytes(), entries.offsets()[row], entries.offsets()[row + 1]), address);
        }
    }

    /** The keys must be exact, and the index a covering one on the record key. */
    static WrittenEntries of(TableView view, IndexSpec index, KeyRanges keys, LongPredicate files) {
        TailSearch tail = view.liveness().search();
        WriteOrder settled = WriteOrder.endOf(TableView.settledInstant(view.state()));
        FileEntries kept = new FileEntries(view.readers(), index.terms(), index.carried());
        List<Place> found = new ArrayList<>();
        List<KeyRange> rest = new ArrayList<>();
        for (KeyRange key : keys.ranges()) {
            if (tail.lastOfHash(key.from(), settled) instanceof TailEntry write
                    && view.fileOf(write.part()) instanceof DataFile file
                    && file.visibleAt(view.instant())
                    && files.test(file.id())
                    && kept.ifKept(file.source()) instanceof KeyBatch entries
                    && isOf(key, entries, write.position())) {
                found.add(new Place(entries, Address.of(file.id(), write.position())));
            } else {
                rest.add(key);
            }
        }
        return new WrittenEntries(found, new KeyRanges(rest));
    }

    private static boolean isOf(KeyRange key, KeyBatch entries, int row) {
        return CoveringKeys.entriesIn(key)
                .contains(entries.bytes(), entries.offsets()[row], entries.offsets()[row + 1]);
    }
}
