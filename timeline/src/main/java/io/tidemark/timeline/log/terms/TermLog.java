package io.tidemark.timeline.log.terms;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.FifoMap;
import io.tidemark.core.MissingObjectException;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.timeline.log.TableLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The objects under {@code log/TABLE/terms/}: the origin, and then the {@linkplain Segment segments}. Only slots are ever deleted.
 *
 * <p>A store may leave an object out of a listing while it is written again. So no name is written twice, but for the fences that a
 * {@linkplain TermTrim trim} has passed, which nobody needs to see.
 */
public final class TermLog {
    /** The origin, a fence, and one more. To fill a longer listing, a versioned bucket may step over many deleted slots. */
    static final int NAMES_TO_READ = 5;

    /** With room for those of rivals. */
    static final int NAMES_WITH_BALLOTS = 12;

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
                .<Runnable>map(name -> () -> putOnce(name, Fence.blank()))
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
     * @param sweeps also looks for the segments that a successor has passed over, and for slots that landed after an earlier trim
     */
    public boolean trimThrough(long checkpointSlot, boolean sweeps) {
        return new TermTrim(this, store).through(checkpointSlot, sweeps);
    }

    /** Whether a segment before the chain still has its key. A deposed sequencer may have put a slot there, or may yet. */
    public boolean hasKeysBefore(Chain chain) {
        return chain.oldest().filter(new TermTrim(this, store)::findsKeysBefore).isPresent();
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
            List<String> names = namesIn("", limit);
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

    /** The segment that has the last slot, which this server may know though the listing lacks it. */
    @Nullable
    Segment holderOf(long lastSlot, Top top) {
        if (top.last() == null || top.last().firstSlot() <= lastSlot) {
            return top.last();
        }
        return fenceOf(top.last(), top) instanceof Fence empty ? empty.previous() : null;
    }

    @Nullable
    Fence fenceOf(Segment segment, Top top) {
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
    @Nullable
    Fence readFence(Segment segment, Top top) {
        Pair names = segment.fence();
        boolean onlySecond = top.names().contains(names.second()) && !top.shows(names);
        List<String> inOrder = onlySecond ? names.both().reversed() : names.both();
        BiFunction<byte[], String, Optional<Fence>> decode =
                (bytes, location) -> Optional.ofNullable(Fence.decode(segment, bytes, location));
        // It is trimmed only if neither name has the key.
        return read(inOrder.getFirst(), () -> inOrder.subList(1, 2), decode)
                .or(() -> read(inOrder.getLast(), () -> inOrder.subList(0, 1), decode))
                .orElse(null);
    }

    /** The batch. Only a slot's first name is never locked, so the others are read only once they are listed. */
    byte[] readSlot(Fence fence, long slot) {
        String first = fence.segment().slot(slot).first();
        return read(
                first,
                () -> copiesOf(fence.segment(), slot).stream()
                        .filter(name -> !name.equals(first))
                        .toList(),
                (bytes, location) -> fence.decrypt(slot, bytes, location));
    }

    List<String> copiesOf(Segment segment, long slot) {
        return segment.copiesAmong(namesIn(segment.folderOf(slot), Integer.MAX_VALUE), slot);
    }

    List<String> namesIn(String subfolder, int limit) {
        return store.list(locationOf(subfolder), limit).stream()
                .map(this::nameOf)
                .toList();
    }

    /** From the first name that is sound. */
    private <T> T read(String first, Supplier<List<String>> others, BiFunction<byte[], String, T> decode) {
        Function<String, T> read = name -> decode.apply(store.get(locationOf(name)), locationOf(name));
        try {
            return read.apply(first);
        } catch (DamagedObjectException ofTheFirst) {
            DamagedObjectException failure = ofTheFirst;
            for (String other : others.get()) {
                try {
                    return read.apply(other);
                } catch (DamagedObjectException next) {
                    failure = next instanceof MissingObjectException ? failure : next;
                }
            }
            throw failure;
        }
    }

    /** With no condition, since MinIO locks the name of a conditional put that stalls. The store sends it only once. */
    void putFirstCopy(Segment segment, long slot, byte[] bytes) {
        store.put(locationOf(segment.slot(slot).first()), bytes);
    }

    /** Whoever repeats this request, it writes nothing twice, and brings no key back after a trim. */
    void putOnce(String name, byte[] bytes) {
        store.putIfAbsent(locationOf(name), bytes);
    }

    void withdraw(Segment segment, long slot) {
        store.delete(copiesOf(segment, slot).stream().map(this::locationOf).toList());
    }

    String nameOf(ObjectInfo found) {
        return found.location().substring(folder.length());
    }

    String locationOf(String name) {
        return folder + name;
    }

    Optional<Segment.Name> parse(String location) {
        return contains(location) ? Segment.parse(location.substring(folder.length())) : Optional.empty();
    }
}
