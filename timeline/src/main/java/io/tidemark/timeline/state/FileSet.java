package io.tidemark.timeline.state;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import org.pcollections.TreePMap;

/**
 * Every file that has not expired. Read files through {@link TableState}, which brings their settled instant up to date.
 *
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

    /** The files that an instant added, in id order. */
    public Collection<DataFile> addedAt(long instant) {
        return byId.subMap(firstIdFrom(instant), firstIdFrom(instant + 1)).values();
    }

    /** Ids rise with the instants that add them. */
    private long firstIdFrom(long instant) {
        long low = 0;
        long high = nextId;
        while (low < high) {
            long middle = (low + high) >>> 1;
            Map.Entry<Long, DataFile> next = byId.ceilingEntry(middle);
            if (next == null || next.getValue().addedAt() >= instant) {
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
