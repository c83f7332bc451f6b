package io.tidemark.engine.query;

import io.tidemark.engine.lookup.Row;
import io.tidemark.engine.lookup.RowStream;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts rows in order in bounded memory, and keeps the first few of each group. A pass over its source keeps the lowest rows that
 * fit in a window, and the next pass begins above them.
 */
final class SortedRows extends RowStream {
    private static final int BYTES_BESIDE_A_ROW = 64;
    private static final int LEAST_ROWS_BETWEEN_TRIMS = 1024;

    /**
     * @param groups the rows of a group come together, and the groups in this order
     * @param kept the first columns of its source, which are all that it gives
     * @param likelyRows how many will be taken
     */
    record Shape(SortKeys groups, long rowsOfAGroup, SortKeys order, List<Column> kept, long likelyRows) {}

    /** @param memory is told of the most that it has held, as that grows */
    record Room(long windowBytes, LongConsumer memory) {}

    /** @param key is followed by the flat values */
    @SuppressWarnings("ArrayRecordComponent")
    private record Item(byte[] key, int groupEnd, int keyEnd, long address, Object[] nested)
            implements Comparable<Item> {
        @Override
        public int compareTo(Item other) {
            int byKey = Arrays.compareUnsigned(key, 0, keyEnd, other.key, 0, other.keyEnd);
            return byKey != 0 ? byKey : Long.compare(address, other.address);
        }

        boolean isInGroupOf(@Nullable Item other) {
            return other != null && Arrays.equals(key, 0, groupEnd, other.key, 0, other.groupEnd);
        }

        long weight() {
            return BYTES_BESIDE_A_ROW + key.length + 2 * RowSize.of(nested);
        }
    }

    private final Supplier<RowStream> source;
    private final Shape shape;
    private final Room room;
    private final PackedValues values;

    private List<Item> window = new ArrayList<>();
    private long bytes;
    private long claimedBytes;
    private long mostRows;
    private int next;

    /** The window has all the rows up to here, or to the end if it is null. */
    private @Nullable Item ceiling;

    private boolean begun;
    private @Nullable Item last;
    private long rowsOfLastGroup;

    /** @param after it gives only later rows. Only if it has no groups. */
    SortedRows(Supplier<RowStream> source, Shape shape, @Nullable Row after, Room room) {
        this.source = source;
        this.shape = shape;
        this.room = room;
        this.values = new PackedValues(shape.kept());
        this.ceiling = after == null ? null : itemOf(after);
        this.mostRows = Math.min(shape.likelyRows(), Integer.MAX_VALUE) + 1;
    }

    @Override
    protected @Nullable Row read() {
        while (true) {
            while (next == window.size()) {
                if (begun && ceiling == null) {
                    close();
                    return null;
                }
                fill();
            }
            Item item = window.get(next++);
            // A group may go on in the next window.
            rowsOfLastGroup = item.isInGroupOf(last) ? rowsOfLastGroup + 1 : 1;
            last = item;
            if (rowsOfLastGroup <= shape.rowsOfAGroup()) {
                return new Row(item.address(), values.unpack(item.key(), item.keyEnd(), item.nested()));
            }
        }
    }

    @Override
    public void close() {
        window = new ArrayList<>();
        next = 0;
    }

    private void fill() {
        Item floor = ceiling;
        close();
        begun = true;
        ceiling = null;
        bytes = 0;
        long trimAt = LEAST_ROWS_BETWEEN_TRIMS;
        try (RowStream rows = source.get()) {
            while (rows.hasNext()) {
                Row row = rows.next();
                Item item = itemOf(row);
                if ((floor == null || item.compareTo(floor) > 0) && (ceiling == null || item.compareTo(ceiling) < 0)) {
                    add(new Item(
                            values.flatAfter(item.key(), row.values()),
                            item.groupEnd(),
                            item.keyEnd(),
                            row.address(),
                            values.nested(row.values())));
                    if (window.size() >= trimAt || bytes > room.windowBytes()) {
                        trim();
                        trimAt = 2L * window.size() + LEAST_ROWS_BETWEEN_TRIMS;
                    }
                }
            }
        }
        trim();
        mostRows = Math.min(2 * mostRows, Integer.MAX_VALUE);
    }

    private void add(Item item) {
        window.add(item);
        bytes += item.weight();
        if (bytes > claimedBytes) {
            claimedBytes = Math.max(bytes, Math.min(2 * bytes, room.windowBytes()));
            room.memory().accept(claimedBytes);
        }
    }

    private void trim() {
        window.sort(null);
        int kept = 0;
        long inGroup = 0;
        bytes = 0;
        for (Item item : window) {
            inGroup = kept > 0 && item.isInGroupOf(window.get(kept - 1)) ? inGroup + 1 : 1;
            if (inGroup > shape.rowsOfAGroup()) {
                continue;
            }
            if (kept == mostRows || (kept > 0 && bytes > room.windowBytes() / 4 * 3)) {
                ceiling = window.get(kept - 1);
                break;
            }
            window.set(kept++, item);
            bytes += item.weight();
        }
        window.subList(kept, window.size()).clear();
    }

    /** Only to be compared. */
    private Item itemOf(Row row) {
        byte[] order = shape.order().of(row);
        byte[] key = order;
        if (shape.rowsOfAGroup() < Long.MAX_VALUE) {
            byte[] group = shape.groups().of(row);
            key = Arrays.copyOf(group, group.length + order.length);
            System.arraycopy(order, 0, key, group.length, order.length);
        }
        return new Item(key, key.length - order.length, key.length, row.address(), row.values());
    }
}
