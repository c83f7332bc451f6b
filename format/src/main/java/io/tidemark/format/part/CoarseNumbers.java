package io.tidemark.format.part;

import io.tidemark.format.schema.Column;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the columns of a part of deletes whose numbers seem to count seconds, milliseconds or microseconds since 1970. Such a
 * part has no file with bounds, and may keep only digests of its keys, so its sidecar names those columns and no value.
 *
 * <pre>section = column:i32*, big-endian</pre>
 */
public final class CoarseNumbers {
    /** No greater number seems coarse. */
    public static final long MICROSECONDS_TO_2286 = 10_000_000_000_000_000L;

    private static final long SECONDS_TO_1973 = 100_000_000L;
    private static final long SECTION = Long.MAX_VALUE - 4;

    private final List<Column> columns;
    private final long[] greatest;

    CoarseNumbers(List<Column> columns) {
        this.columns = columns;
        this.greatest = new long[columns.size()];
    }

    /** Whether numbers with this greatest one do. As nanoseconds they would all lie in the first months of 1970. */
    public static boolean endAt(long greatest) {
        return greatest >= SECONDS_TO_1973 && greatest < MICROSECONDS_TO_2286;
    }

    void add(Object[] row) {
        for (int i = 0; i < greatest.length; i++) {
            if (row[i] instanceof Long number) {
                greatest[i] = Math.max(greatest[i], number);
            }
        }
    }

    Sidecar addTo(Sidecar sidecar) {
        int[] ids = IntStream.range(0, greatest.length)
                .filter(i -> endAt(greatest[i]))
                .map(i -> columns.get(i).id())
                .toArray();
        ByteBuffer section = ByteBuffer.allocate(Integer.BYTES * ids.length);
        section.asIntBuffer().put(ids);
        return ids.length == 0 ? sidecar : sidecar.with(SECTION, section.array());
    }

    /** The ids of those columns. */
    static List<Integer> in(Sidecar sidecar) {
        IntBuffer ids = ByteBuffer.wrap(sidecar.sections().getOrDefault(SECTION, new byte[0]))
                .asIntBuffer();
        return IntStream.range(0, ids.limit()).mapToObj(ids::get).toList();
    }
}
