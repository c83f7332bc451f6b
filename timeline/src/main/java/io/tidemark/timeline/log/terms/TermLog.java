package io.tidemark.timeline.log.terms;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FifoMap;
import io.tidemark.core.MissingObjectException;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.timeline.log.TableLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The objects under {@code log/TABLE/terms/}: the origin, and then the {@linkplain Segment segments}. Only slots are ever deleted. */
public final class TermLog {
    /** The origin, a fence, and one more. To fill a longer listing, a versioned bucket may step over many deleted slots. */
    static final int NAMES_TO_READ = 5;

    /** With room for those of rivals. */
    static final int NAMES_WITH_BALLOTS = 12;

    private static final int NAMES_TO_SWEEP = 1000;
    private static final int FENCES_REMEMBERED = 4;

    private final ObjectStore store;
    private final String folder;
    private final FifoMap<Segment, Fence> fences = new FifoMap<>(FENCES_REMEMBERED);
    private volatile @Nullable Top lastTop;

    public TermLog(ObjectStore store, String tableId) {
        this.store = store;
        this.folder = TableLog.folderOf(tableId) + "terms/";
    }

    /** They must be stored before the slot that the first term follows. */
    public List<Runnable> putsOfOrigin() {
        return Pair.ORIGIN.both().stream()
                .<Runnable>map(name -> () -> put(name, Fence.blank()))
                .toList();
    }

    /** Only for an operator, who knows which bucket this is. */
    public void mendOrigin() {
        Top top = list(NAMES_TO_READ);
        if (!top.names().isEmpty() && !top.shows(Pair.ORIGIN)) {
            putsOfOrigin().forEach(Runnable::run);
        }
    }

    /** Whether the origin lies in the bucket that has the cluster's claim. */
    public boolean hasOrigin() {
        return store.health().logsAreClaimed() && showsOrigin();
    }

    public boolean showsOrigin() {
        return list(NAMES_TO_READ).shows(Pair.ORIGIN);
    }

    public boolean contains(String location) {
        return location.startsWith(folder);
    }

    /** The number of the slot at a location, if it is one. */
    public Optional<Long> slotAt(String location) {
        return parse(location).map(Segment.Name::slot).filter(slot -> slot > 0);
    }

    /** The slots from that one on, as far as they have not been trimmed. The last may be no part of the history. */
    public Chain chainFrom(long slot) {
        return chain(list(NAMES_TO_READ), slot);
    }

    /**
     * Deletes the segments that end by a checkpoint, and destroys their keys. Returns false if the log has no segment.
     *
     * @param sweeps also looks for slots that landed after an earlier trim, which nobody can read
     */
    public boolean trimThrough(long checkpointSlot, boolean sweeps) {
        Top top = list(NAMES_TO_READ);
        if (top.last() == null) {
            return false;
        }
        if (!top.endsWithASlot() && !top().confirms(top)) {
            throw ErrorCode.UNAVAILABLE.error("Cannot trim " + folder + " while it changes its sequencer");
        }
        Fence kept = readFence(top.last(), top);
        while (kept != null && kept.segment().firstSlot() > checkpointSlot + 1) {
            kept = kept.previous() == null ? null : readFence(kept.previous(), top);
        }
        if (kept != null) {
            segmentsBefore(kept, top, sweeps).forEach(this::erase);
        }
        return true;
    }

    /** Oldest first, so that a trim which is cut short leaves no key behind a destroyed one. */
    private SortedSet<Segment> segmentsBefore(Fence kept, Top top, boolean sweeps) {
        SortedSet<Segment> older =
                new TreeSet<>(Comparator.comparing(Segment::folder).reversed());
        for (Segment next = kept.previous(); next != null; ) {
            try {
                Fence fence = readFence(next, top);
                if (fence == null) {
                    break;
                }
                older.add(next);
                next = fence.previous();
            } catch (DamagedObjectException needless) {
                older.add(next);
                next = null;
            }
        }
        if (sweeps) {
            store.listAfter(folder, locationOf(kept.segment().folder() + "~"), NAMES_TO_SWEEP).stream()
                    .flatMap(found -> parse(found.location()).stream())
                    .filter(name -> name.slot() > 0)
                    .forEach(name -> older.add(name.segment()));
        }
        return older;
    }

    private void erase(Segment segment) {
        store.delete(store.list(locationOf(segment.folder()), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> slotAt(location).isPresent())
                .toList());
        segment.fence().both().forEach(name -> put(name, Fence.blank()));
    }

    /** A listing of the right bucket, which shows where the log ends. */
    Top top() {
        return requireOrigin(list(NAMES_TO_READ));
    }

    Top requireOrigin(Top top) {
        if (top.hasOrigin()) {
            return top;
        }
        if (!store.health().logsAreClaimed() || list(NAMES_TO_READ).hasOrigin()) {
            throw WatchedStore.unclaimed("of the logs");
        }
        throw new MissingObjectException(locationOf(Pair.ORIGIN.first()));
    }

    Top list(int firstLimit) {
        boolean hasBallots = lastTop instanceof Top last && last.isChangingHands();
        for (int limit = hasBallots ? Math.max(firstLimit, NAMES_WITH_BALLOTS) : firstLimit; ; limit *= 4) {
            List<String> names = store.list(folder, limit).stream()
                    .map(found -> found.location().substring(folder.length()))
                    .toList();
            Top top = Top.of(names, names.size() < limit);
            if (top.showsEnd()) {
                lastTop = top.hasOrigin() ? top : null;
                return top;
            }
        }
    }

    /** The last that this server has seen. */
    Top recentTop() {
        return lastTop instanceof Top known ? known : top();
    }

    Chain chain(Top top, long fromSlot) {
        List<Fence> newestFirst = new ArrayList<>();
        Segment next = top.end() < fromSlot ? null : top.last();
        while (next != null && fenceOf(next, top) instanceof Fence fence) {
            newestFirst.add(fence);
            next = next.firstSlot() > fromSlot ? fence.previous() : null;
        }
        return new Chain(this, newestFirst, top.end());
    }

    /** The segment that has the last slot of a listing. */
    @Nullable
    Segment holderOfEnd(Top top) {
        if (top.last() == null || top.endsWithASlot()) {
            return top.last();
        }
        return fenceOf(top.last(), top) instanceof Fence empty ? empty.previous() : null;
    }

    private @Nullable Fence fenceOf(Segment segment, Top top) {
        synchronized (fences) {
            if (fences.get(segment) instanceof Fence known) {
                return known;
            }
        }
        Fence read = readFence(segment, top);
        if (read != null) {
            remember(read);
        }
        return read;
    }

    void remember(Fence fence) {
        synchronized (fences) {
            fences.put(fence.segment(), fence);
        }
    }

    /** Null if it has been trimmed. A name that a stalled put has locked is not listed, and would hold up a read of it. */
    private @Nullable Fence readFence(Segment segment, Top top) {
        Pair names = segment.fence();
        boolean onlySecond = top.names().contains(names.second()) && !top.shows(names);
        List<String> inOrder = onlySecond ? names.both().reversed() : names.both();
        BiFunction<byte[], String, Optional<Fence>> decode =
                (bytes, location) -> Optional.ofNullable(Fence.decode(segment, bytes, location));
        // It is trimmed only if neither name has the key.
        return read(inOrder, decode).or(() -> read(inOrder.reversed(), decode)).orElse(null);
    }

    /** From the first of two names that is sound. */
    <T> T read(List<String> names, BiFunction<byte[], String, T> decode) {
        Function<String, T> read = name -> decode.apply(store.get(locationOf(name)), locationOf(name));
        try {
            return read.apply(names.getFirst());
        } catch (DamagedObjectException first) {
            try {
                return read.apply(names.getLast());
            } catch (MissingObjectException second) {
                throw first;
            }
        }
    }

    /** With no condition, since MinIO locks the name of a conditional put that stalls. */
    void put(String name, byte[] bytes) {
        store.put(locationOf(name), bytes);
    }

    /** For a fence: a copy of this request that lands after the trim must not bring the key back. */
    void putOnce(String name, byte[] bytes) {
        store.putIfAbsent(locationOf(name), bytes);
    }

    void withdraw(Pair slot) {
        store.delete(slot.both().stream().map(this::locationOf).toList());
    }

    String locationOf(String name) {
        return folder + name;
    }

    private Optional<Segment.Name> parse(String location) {
        return contains(location) ? Segment.parse(location.substring(folder.length())) : Optional.empty();
    }
}
