package io.tidemark.timeline.state.packed;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/**
 * Numbers as their distances from a level line, or from one that rises by one at each place.
 *
 * <pre>numbers = count:i32le base:i64le slope:u8 width:u8 distance:width-bits* padding:7</pre>
 */
public final class Numbers {
    private static final int HEADER_BYTES = 14;

    /** Lets one load of eight bytes fetch any distance. */
    private static final int PADDING = Long.BYTES - 1;

    private final ByteBuffer bytes;
    private final int count;
    private final long base;
    private final byte slope;
    private final byte width;
    private final int start;

    /** Moves the position of the little-endian buffer past the column. */
    public Numbers(ByteBuffer bytes) {
        this.bytes = bytes;
        count = bytes.getInt();
        base = bytes.getLong();
        slope = bytes.get();
        width = (byte) Objects.checkIndex(bytes.get(), Long.SIZE + 1);
        start = bytes.position();
        bytes.position(start + length(count, width));
    }

    public static void write(ByteArrayOutputStream out, int count, IntToLongFunction values) {
        Line level = Line.under(count, values, 0);
        Line rising = Line.under(count, values, 1);
        Line line = rising.width < level.width ? rising : level;
        ByteBuffer column = ByteBuffer.allocate(HEADER_BYTES + length(count, line.width))
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(count)
                .putLong(line.base)
                .put((byte) line.slope)
                .put((byte) line.width);
        for (int place = 0; line.width > 0 && place < count; place++) {
            long bit = (long) place * line.width;
            int at = HEADER_BYTES + (int) (bit >>> 3);
            long distance = values.applyAsLong(place) - (long) line.slope * place - line.base;
            column.putLong(at, column.getLong(at) | distance << (bit & 7));
        }
        out.writeBytes(column.array());
    }

    public static void write(ByteArrayOutputStream out, long... values) {
        write(out, values.length, place -> values[place]);
    }

    public int count() {
        return count;
    }

    public long get(int place) {
        long onLine = base + (long) slope * place;
        if (width == 0) {
            return onLine;
        }
        long bit = (long) place * width;
        return onLine + ((bytes.getLong(start + (int) (bit >>> 3)) >>> (bit & 7)) & (-1L >>> -width));
    }

    public int getInt(int place) {
        return (int) get(place);
    }

    /** No number is less. */
    public long floor() {
        return base;
    }

    /** In an ascending column, the first place with at least this value, or else the count. */
    public int firstFrom(long value) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (get(middle) >= value) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static int length(int count, int width) {
        return Math.toIntExact(Math.ceilDiv((long) count * width, Byte.SIZE) + PADDING);
    }

    private record Line(long base, int slope, int width) {
        static Line under(int count, IntToLongFunction values, int slope) {
            long least = Long.MAX_VALUE;
            long most = Long.MIN_VALUE;
            for (int place = 0; place < count; place++) {
                long value = values.applyAsLong(place) - (long) slope * place;
                least = Math.min(least, value);
                most = Math.max(most, value);
            }
            int width = Long.SIZE - Long.numberOfLeadingZeros(most - least);
            return new Line(least, slope, width > Long.SIZE - Byte.SIZE ? Long.SIZE : width);
        }
    }
}
