package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunReader;
import io.tidemark.format.run.Search;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.StoredRun;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Finds the entries of whole record keys in one run, less those that a later upsert in it displaces. A hot key has thousands, so
 * the last one of each file is remembered, which is all that any instant needs. Not safe to share.
 */
final class KeyVersions implements RunReader.KeyConsumer {
    private static final Comparator<Entry> LATEST_FIRST =
            Comparator.comparingLong(Entry::address).reversed();

    private record Key(TablePaths origin, long index, long run, ByteBuffer recordKey) implements CacheKey {}

    /** @param run as it was searched. Another state's may cover other files. */
    private record Remembered(Run run, List<Entry> latestFirst) {}

    private final TableView view;
    private final long index;
    private final StoredRun stored;
    private final LongPredicate wanted;
    private final EntryWindow window;
    private final int leastToRemember;
    private final Deque<KeyRange> left = new ArrayDeque<>();

    // Of the first key that is left.
    private final Map<Long, Entry> lastUpserts = new HashMap<>();
    private List<Entry> others = new ArrayList<>();
    private long bytes;
    private int versions;
    private boolean whole = true;

    /** @param wanted by address */
    KeyVersions(TableView view, long index, StoredRun stored, LongPredicate wanted, EntryWindow window) {
        this.view = view;
        this.index = index;
        this.stored = stored;
        this.wanted = wanted;
        this.window = window;
        // Tests with few rows have small windows.
        this.leastToRemember = Math.clamp(window.capacityBytes() >> 16, 2, 64);
    }

    /** Returns the number of blocks looked at. */
    long find(List<KeyRange> keys) {
        for (KeyRange key : keys) {
            if (view.readers().cache().ifPresent(keyOf(key)) instanceof Remembered known
                    && Arrays.equals(known.run().fileIds(), stored.run().fileIds())) {
                offer(known.latestFirst());
            } else {
                left.add(key);
            }
        }
        long remembered = keys.size() - left.size();
        long reads = left.isEmpty() ? 0 : view.readers().runs().findKeys(stored.run(), List.copyOf(left), this);
        endKey();
        return remembered + reads;
    }

    @Override
    public void accept(byte[] source, int start, int end, long fileId, int position) {
        while (!left.getFirst().contains(source, start, end)) {
            endKey();
            left.removeFirst();
        }
        versions++;
        long address = Address.of(fileId, position);
        Entry rival = lastUpserts.get(fileId);
        if (rival != null && rival.address() > address) {
            return;
        }
        Entry entry = new Entry(Arrays.copyOfRange(source, start, end), address);
        bytes += EntryWindow.weight(entry) - (rival == null ? 0 : EntryWindow.weight(rival));
        if (rival != null || view.hadUpserts(fileId)) {
            lastUpserts.put(fileId, entry);
        } else {
            others.add(entry);
        }
        if (bytes > window.capacityBytes() / 4) {
            offer(take());
            whole = false;
        }
    }

    private void endKey() {
        if (versions > 0) {
            List<Entry> found = take();
            offer(found);
            if (whole && versions >= leastToRemember) {
                view.readers()
                        .cache()
                        .put(
                                keyOf(left.getFirst()),
                                new Remembered(stored.run(), found),
                                found.stream().mapToLong(EntryWindow::weight).sum());
            }
        }
        versions = 0;
        whole = true;
    }

    private List<Entry> take() {
        List<Entry> all = others;
        all.addAll(lastUpserts.values());
        all.sort(LATEST_FIRST);
        others = new ArrayList<>();
        lastUpserts.clear();
        bytes = 0;
        return all;
    }

    private void offer(List<Entry> latestFirst) {
        int first = Search.first(0, latestFirst.size() - 1, i -> !isLater(latestFirst.get(i)));
        for (Entry entry : latestFirst.subList(first, latestFirst.size())) {
            if (wanted.test(entry.address())) {
                window.offer(entry);
                if (view.hasUpserts(Address.fileId(entry.address()))) {
                    return;
                }
            }
        }
    }

    /** Ids rise with the instants that add them. */
    private boolean isLater(Entry entry) {
        return view.state().file(Address.fileId(entry.address())) instanceof DataFile file
                && file.addedAt() > view.instant();
    }

    private Key keyOf(KeyRange key) {
        return new Key(view.state().paths(), index, stored.id(), ByteBuffer.wrap(key.from()));
    }
}
