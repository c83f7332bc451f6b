package io.tidemark.timeline.state;

import io.tidemark.format.tail.PartKeys;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Every file that has not expired, behind queries, which give files in id order. Read files through {@link TableState},
 * which brings their settled instant up to date.
 *
 * @param byId for checkpoints only, so that nothing else depends on how the files are kept
 * @param live totals of the files in the latest instant, dead rows included
 * @param stored totals of all the files
 */
public record FileSet(TreePMap<Long, DataFile> byId, long nextId, Totals live, Totals stored) {
    static final FileSet EMPTY = new FileSet(TreePMap.empty(), 0, new Totals(0, 0, 0), new Totals(0, 0, 0));

    public record Totals(int files, long rows, long bytes) {
        Totals plus(int sign, DataFile file) {
            return new Totals(
                    files + sign,
                    rows + (long) sign * file.rows(),
                    bytes + sign * file.source().size());
        }
    }

    /** Null once the file has expired. */
    public @Nullable DataFile find(long id) {
        return byId.get(id);
    }

    /** A pass over the whole table. Prefer a query that says what is wanted. */
    public Stream<DataFile> all() {
        return byId.values().stream();
    }

    /** Costs only as much as the caller takes. */
    public Stream<DataFile> newestFirst() {
        return byId.descendingMap().values().stream();
    }

    public Stream<DataFile> between(long fromId, long toId) {
        return byId.subMap(fromId, toId).values().stream();
    }

    public Stream<DataFile> with(FileTrait trait) {
        return all().filter(trait::isOf);
    }

    /** A file that was taken in again has several lives, each under its own id. */
    public Stream<DataFile> locatedAt(String location) {
        return all().filter(file -> file.source().location().equals(location));
    }

    /** The files that no instant from the horizon on has. */
    public List<Long> idsRemovedThrough(long horizon) {
        return with(FileTrait.REMOVED)
                .filter(file -> file.removedAt() <= horizon)
                .map(DataFile::id)
                .toList();
    }

    public Collection<DataFile> addedAt(long instant) {
        return byId.subMap(firstIdFrom(instant), firstIdFrom(instant + 1)).values();
    }

    public Stream<DataFile> addedAfter(long instant) {
        return between(firstIdFrom(instant + 1), nextId);
    }

    /** Null for a part of deletes, or once the file has expired. */
    public @Nullable DataFile addedBy(PartKeys part) {
        Map.Entry<Long, DataFile> next = byId.ceilingEntry(firstId(file -> file.compareWith(part) >= 0));
        return next != null && next.getValue().compareWith(part) == 0 ? next.getValue() : null;
    }

    private long firstIdFrom(long instant) {
        return firstId(file -> file.addedAt() >= instant);
    }

    /** Ids rise with the instants that add them, and with the parts of a commit. */
    private long firstId(Predicate<DataFile> reached) {
        long low = 0;
        long high = nextId;
        while (low < high) {
            long middle = (low + high) >>> 1;
            Map.Entry<Long, DataFile> next = byId.ceilingEntry(middle);
            if (next == null || reached.test(next.getValue())) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    public FileSet add(DataFile file) {
        return new FileSet(byId.plus(file.id(), file), file.id() + 1, live.plus(1, file), stored.plus(1, file));
    }

    public FileSet replace(DataFile file) {
        return new FileSet(byId.plus(file.id(), file), nextId, live, stored);
    }

    public FileSet remove(long id, long instant) {
        DataFile file = Objects.requireNonNull(byId.get(id));
        return new FileSet(byId.plus(id, file.withRemovedAt(instant)), nextId, live.plus(-1, file), stored);
    }

    public FileSet expire(DataFile file) {
        return new FileSet(byId.minus(file.id()), nextId, live, stored.plus(-1, file));
    }
}
