package io.tidemark.format.run;

import io.tidemark.format.sort.RecordSort;
import java.util.Arrays;
import java.util.Objects;

/**
 * Stores a column of numbers of up to 48 bits in the shortest of three forms. Sums wrap around at 48 bits, or at {@code bits}.
 *
 * <pre>
 * numbers = 00 least:u48 aboveLeast:stream
 *         | 01 bits:u8 first:u48 steps:stream                          for sorted numbers
 *         | 02 slope:f64 (least:u48 width:u8)[16] aboveLeast:packed    for those that go with their rows' order, as times do
 * </pre>
 *
 * The last has each number less {@code (long) (slope * ordinal)}. Its ordinals are divided into 16 equal zones, each with its own
 * least and width, so a pause or a change of pace spoils few of them.
 */
final class NumberCodec {
    static final int MAX_BITS = 48;

    private static final int OFFSETS = 0;
    private static final int STEPS = 1;
    private static final int TREND = 2;
    private static final int NUMBER_BYTES = MAX_BITS / Byte.SIZE;
    private static final long NUMBER_MASK = (1L << MAX_BITS) - 1;
    private static final int ZONES = 16;
    private static final int SAMPLE = 8 * ZONES;
    private static final int ZONE_SHIFT = 52;
    private static final int TREND_BYTES = Double.BYTES + ZONES * (NUMBER_BYTES + 1);
    private static final int LEAST_BITS_FOR_A_TREND = 10;

    private final long[] scratch = new long[Block.MAX_ENTRIES];
    private final byte[] zones = new byte[Block.MAX_ENTRIES];
    private final int[] earliest = new int[ZONES];
    private final int[] latest = new int[ZONES];
    private final int[] sizes = new int[ZONES];
    private final long[] least = new long[ZONES];
    private final long[] most = new long[ZONES];
    private final int[] widths = new int[ZONES];
    private final double[] slopes = new double[ZONES];
    private long[] ordinals = {};
    private int zoned;
    private boolean endsFound;
    private long zoneScale;
    private long trendsWritten;

    static int maxBytes(int count) {
        return 1 + TREND_BYTES + Bits.maxStreamBytes(count) + Bits.PADDING;
    }

    /** Gives the rows of the columns that follow, or with a count of 0 says that they have none. */
    void setRows(long[] rowOrdinals, int count) {
        ordinals = rowOrdinals;
        zoned = count;
        endsFound = false;
        zoneScale = 0;
    }

    long trendsWritten() {
        return trendsWritten;
    }

    /** What {@link #write} gives for this many of one number. */
    static int writeConstant(long value, int count, byte[] target, int start) {
        target[start] = OFFSETS;
        Bits.putLong(target, start + 1, value);
        int end = start + 1 + NUMBER_BYTES + (count + Bits.GROUP - 1) / Bits.GROUP;
        Arrays.fill(target, start + 1 + NUMBER_BYTES, end, (byte) 0);
        return end;
    }

    /** Returns the position after them. */
    int write(long[] values, int count, byte[] target, int start) {
        long lowest = NUMBER_MASK;
        long highest = 0;
        for (int i = 0; i < count; i++) {
            lowest = Math.min(lowest, values[i]);
            highest = Math.max(highest, values[i]);
        }
        int width = RecordSort.width(highest - lowest);
        int bits = RecordSort.width(highest);
        long offsetBits = (long) width * count;
        boolean ascends = width > 0 && mostlyAscend(values, Math.min(count, Bits.GROUP));
        long stepBits = ascends ? findSteps(values, count, bits) : Long.MAX_VALUE;
        double slope = zoned > 0 && width >= LEAST_BITS_FOR_A_TREND ? slopeOf(values) : 0;
        if (slope != 0) {
            if (findResiduals(values, slope) < Math.min(offsetBits, stepBits)) {
                return writeTrend(slope, target, start);
            }
            if (ascends) {
                findSteps(values, count, bits);
            }
        }
        if (stepBits < offsetBits) {
            target[start] = STEPS;
            target[start + 1] = (byte) bits;
            Bits.putLong(target, start + 2, values[0]);
            return Bits.writeStream(scratch, 0, count, target, start + 2 + NUMBER_BYTES);
        }
        for (int i = 0; i < count; i++) {
            scratch[i] = values[i] - lowest;
        }
        target[start] = OFFSETS;
        Bits.putLong(target, start + 1, lowest);
        return Bits.writeStream(scratch, 0, count, target, start + 1 + NUMBER_BYTES);
    }

    /** Gives at least the values in {@code [from, to)}, and returns the position after all. */
    int read(byte[] source, int start, long[] values, int count, int from, int to) {
        return switch (source[start]) {
            case OFFSETS -> readOffsets(source, start + 1, values, count, from, to);
            case STEPS -> readSteps(source, start + 1, values, count, to);
            case TREND -> readTrend(source, start + 1, values, count, from, to);
            default -> throw new IllegalArgumentException("its numbers have the unknown form " + source[start]);
        };
    }

    private static int readOffsets(byte[] source, int start, long[] values, int count, int from, int to) {
        long lowest = Bits.getLong(source, start) & NUMBER_MASK;
        int end = Bits.readPart(source, start + NUMBER_BYTES, values, count, from, to);
        for (int i = from; i < to; i++) {
            values[i] += lowest;
        }
        return end;
    }

    private static boolean mostlyAscend(long[] values, int count) {
        long falls = 0;
        for (int i = 1; i < count; i++) {
            falls += (values[i] - values[i - 1]) >>> 63;
        }
        return falls < count * 2 / 5;
    }

    /** Returns the bits that they take. */
    private long findSteps(long[] values, int count, int bits) {
        long mask = (1L << bits) - 1;
        scratch[0] = 0;
        long total = 0;
        for (int first = 0; first < count; first += Bits.GROUP) {
            int end = Math.min(count, first + Bits.GROUP);
            long union = 0;
            for (int i = Math.max(1, first); i < end; i++) {
                long step = (values[i] - values[i - 1]) & mask;
                scratch[i] = step;
                union |= step;
            }
            total += (long) RecordSort.width(union) * (end - first);
        }
        return total;
    }

    private static int readSteps(byte[] source, int start, long[] values, int count, int to) {
        long mask = (1L << source[start]) - 1;
        long value = Bits.getLong(source, start + 1);
        int end = Bits.readPart(source, start + 1 + NUMBER_BYTES, values, count, 0, to);
        for (int i = 0; i < to; i++) {
            value += values[i];
            values[i] = value & mask;
        }
        return end;
    }

    private long zoneScale() {
        if (zoneScale == 0) {
            long last = 0;
            for (int i = 0; i < zoned; i++) {
                last = Math.max(last, ordinals[i]);
            }
            zoneScale = ((long) ZONES << ZONE_SHIFT) / (last + 1);
        }
        return zoneScale;
    }

    private void findZones() {
        long scale = zoneScale();
        for (int i = 0; i < zoned; i++) {
            zones[i] = (byte) (ordinals[i] * scale >>> ZONE_SHIFT);
        }
    }

    /** Among a sample. */
    private void findEnds() {
        long scale = zoneScale();
        Arrays.fill(earliest, -1);
        for (int i = 0; i < Math.min(zoned, SAMPLE); i++) {
            int zone = (int) (ordinals[i] * scale >>> ZONE_SHIFT);
            if (earliest[zone] < 0) {
                earliest[zone] = i;
                latest[zone] = i;
            } else if (ordinals[i] < ordinals[earliest[zone]]) {
                earliest[zone] = i;
            } else if (ordinals[i] > ordinals[latest[zone]]) {
                latest[zone] = i;
            }
        }
        endsFound = true;
    }

    /** The median of the zones' slopes, or 0 unless three quarters of them go the same way. */
    private double slopeOf(long[] values) {
        if (!endsFound) {
            findEnds();
        }
        int found = 0;
        for (int zone = 0; zone < ZONES; zone++) {
            long rows = earliest[zone] < 0 ? 0 : ordinals[latest[zone]] - ordinals[earliest[zone]];
            if (rows > 0) {
                slopes[found++] = (double) (values[latest[zone]] - values[earliest[zone]]) / rows;
            }
        }
        Arrays.sort(slopes, 0, found);
        return found > 0 && slopes[found / 4] * slopes[found - 1 - found / 4] > 0 ? slopes[found / 2] : 0;
    }

    /** Returns the bits that the trend takes. */
    private long findResiduals(long[] values, double slope) {
        findZones();
        Arrays.fill(sizes, 0);
        Arrays.fill(least, Long.MAX_VALUE);
        Arrays.fill(most, Long.MIN_VALUE);
        int spare = Long.SIZE - MAX_BITS;
        for (int i = 0; i < zoned; i++) {
            long residual = (values[i] - (long) (slope * ordinals[i])) << spare >> spare;
            int zone = zones[i];
            scratch[i] = residual;
            sizes[zone]++;
            least[zone] = Math.min(least[zone], residual);
            most[zone] = Math.max(most[zone], residual);
        }
        long total = Byte.SIZE * TREND_BYTES;
        for (int zone = 0; zone < ZONES; zone++) {
            widths[zone] = sizes[zone] == 0 ? 0 : RecordSort.width(most[zone] - least[zone]);
            total += (long) widths[zone] * sizes[zone];
        }
        return total;
    }

    private int writeTrend(double slope, byte[] target, int start) {
        trendsWritten++;
        target[start] = TREND;
        Bits.putLong(target, start + 1, Double.doubleToLongBits(slope));
        int at = start + 1 + Double.BYTES;
        for (int zone = 0; zone < ZONES; zone++, at += NUMBER_BYTES + 1) {
            Bits.putLong(target, at, least[zone]);
            target[at + NUMBER_BYTES] = (byte) widths[zone];
        }
        long pending = 0;
        int pendingBits = 0;
        for (int i = 0; i < zoned; i++) {
            pending |= (scratch[i] - least[zones[i]]) << pendingBits;
            pendingBits += widths[zones[i]];
            Bits.putLong(target, at, pending);
            at += pendingBits >>> 3;
            pending >>>= pendingBits & ~7;
            pendingBits &= 7;
        }
        return pendingBits == 0 ? at : at + 1;
    }

    private int readTrend(byte[] source, int start, long[] values, int count, int from, int to) {
        Objects.checkIndex(count - 1, zoned);
        findZones();
        double slope = Double.longBitsToDouble(Bits.getLong(source, start));
        int at = start + Double.BYTES;
        for (int zone = 0; zone < ZONES; zone++, at += NUMBER_BYTES + 1) {
            least[zone] = Bits.getLong(source, at);
            widths[zone] = Objects.checkIndex(source[at + NUMBER_BYTES], MAX_BITS + 1);
        }
        int bit = bitsOf(0, from);
        for (int i = from; i < to; i++) {
            int width = widths[zones[i]];
            long residual = (Bits.getLong(source, at + (bit >>> 3)) >>> (bit & 7)) & ((1L << width) - 1);
            values[i] = (residual + least[zones[i]] + (long) (slope * ordinals[i])) & NUMBER_MASK;
            bit += width;
        }
        return at + (bit + bitsOf(to, count) + Byte.SIZE - 1) / Byte.SIZE;
    }

    private int bitsOf(int from, int to) {
        int bits = 0;
        for (int i = from; i < to; i++) {
            bits += widths[zones[i]];
        }
        return bits;
    }
}
