package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** An immutable set of ids in ascending order, kept as ranges, so that a take-in's files enter it in one step. */
public final class IdSet extends AbstractSet<Long> {
    static final IdSet EMPTY = new IdSet(TreePMap.empty(), 0);

    /** The end of each range, by its first id. */
    private final TreePMap<Long, Long> ends;

    private final int size;

    private IdSet(TreePMap<Long, Long> ends, int size) {
        this.ends = ends;
        this.size = size;
    }

    public static IdSet range(long fromId, long toId) {
        return fromId < toId ? EMPTY.plus(fromId, toId) : EMPTY;
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static IdSet of(long[] ids) {
        return EMPTY.plusAll(ids);
    }

    IdSet plusAll(List<Long> ids) {
        return plusAll(ids.stream().mapToLong(Long::longValue).toArray());
    }

    private IdSet plusAll(long[] ids) {
        IdSet grown = this;
        for (int from = 0, to = 1; from < ids.length; from = to++) {
            while (to < ids.length && ids[to] == ids[to - 1] + 1) {
                to++;
            }
            grown = grown.plus(ids[from], ids[to - 1] + 1);
        }
        return grown;
    }

    /** The range must not be empty. */
    IdSet plus(long fromId, long toId) {
        TreePMap<Long, Long> apart = ends;
        long from = fromId;
        long to = toId;
        long count = size;
        for (var range = apart.floorEntry(to);
                range != null && range.getValue() >= from;
                range = apart.floorEntry(to)) {
            apart = apart.minus(range.getKey());
            count -= range.getValue() - range.getKey();
            from = Math.min(from, range.getKey());
            to = Math.max(to, range.getValue());
        }
        return new IdSet(apart.plus(from, to), Math.toIntExact(count + to - from));
    }

    IdSet minusAll(List<Long> ids) {
        TreePMap<Long, Long> left = ends;
        int count = size;
        for (long id : ids) {
            Map.Entry<Long, Long> range = left.floorEntry(id);
            if (range != null && id < range.getValue()) {
                left = range.getKey() == id ? left.minus(id) : left.plus(range.getKey(), id);
                left = id + 1 == range.getValue() ? left : left.plus(id + 1, range.getValue());
                count--;
            }
        }
        return new IdSet(left, count);
    }

    @Override
    public boolean contains(@Nullable Object element) {
        return element instanceof Long id
                && ends.floorEntry(id) instanceof Map.Entry<Long, Long> range
                && id < range.getValue();
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Iterator<Long> iterator() {
        Iterator<Map.Entry<Long, Long>> ranges = ends.entrySet().iterator();
        return new Iterator<>() {
            private long next;
            private long end;

            @Override
            public boolean hasNext() {
                return next < end || ranges.hasNext();
            }

            @Override
            public Long next() {
                if (next == end) {
                    Map.Entry<Long, Long> range = ranges.next();
                    next = range.getKey();
                    end = range.getValue();
                }
                return next++;
            }
        };
    }

    @Override
    public Spliterator<Long> spliterator() {
        return Spliterators.spliterator(this, Spliterator.ORDERED | Spliterator.DISTINCT);
    }
}
