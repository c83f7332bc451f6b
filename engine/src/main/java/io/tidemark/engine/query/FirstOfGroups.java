package io.tidemark.engine.query;

import io.tidemark.engine.lookup.Row;
import io.tidemark.engine.lookup.RowStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps the first rows of each group among rows that come in order, for as long as it has room to count the groups. */
final class FirstOfGroups extends RowStream {
    private static final int BYTES_BESIDE_A_GROUP = 128;

    private final RowStream rows;
    private final SortKeys groups;
    private final long rowsOfAGroup;
    private final SortedRows.Room room;
    private final Map<ByteBuffer, Long> counts = new HashMap<>();
    private long bytes;

    FirstOfGroups(RowStream rows, SortKeys groups, long rowsOfAGroup, SortedRows.Room room) {
        this.rows = rows;
        this.groups = groups;
        this.rowsOfAGroup = rowsOfAGroup;
        this.room = room;
    }

    /** Whether its rows ended for want of room. */
    boolean gaveUp() {
        return bytes > room.windowBytes();
    }

    @Override
    protected @Nullable Row read() {
        while (!gaveUp() && rows.hasNext()) {
            Row row = rows.next();
            byte[] group = groups.of(row);
            long count = counts.merge(ByteBuffer.wrap(group), 1L, Long::sum);
            if (count == 1) {
                long before = bytes;
                bytes += BYTES_BESIDE_A_GROUP + group.length;
                if (Long.highestOneBit(bytes) > before) {
                    room.memory().accept(Math.min(2 * bytes, room.windowBytes()));
                }
            }
            if (count <= rowsOfAGroup) {
                return row;
            }
        }
        return null;
    }

    @Override
    public void close() {
        counts.clear();
        rows.close();
    }
}
