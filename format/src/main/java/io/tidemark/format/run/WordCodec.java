package io.tidemark.format.run;

import io.tidemark.format.sort.RecordSort;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stores short values by their length, and those of one length in columns of eight bytes, counted from their end. A column keeps only
 * the bits that vary, and four for a place that holds hex digits. That suits numbers, times, codes and identifiers.
 *
 * <pre>
 * words  = lengths:numbers {for each length that occurs, upwards: column*}
 * column = lowerHexPlaces:u8 upperHexPlaces:u8 base:u64 varyingBits:u64 [low:numbers [high:numbers]]
 * </pre>
 *
 * A word is the base plus its varying bits. {@code low} is left out if no bit varies. If over 48 do, it has the lowest 32. See {@link NumberCodec}.
 */
final class WordCodec {
    private static final int LONGEST_VALUE = 127;
    private static final int MOST_LENGTHS = 12;
    private static final int HEADER_BYTES = 2 + 2 * Long.BYTES;
    private static final long ONES = 0x0101010101010101L;
    private static final long LOW_HALVES = 0x0F * ONES;
    private static final int LETTER_BIT = 6;
    private static final int CASE_BIT = 5;

    private final NumberCodec numbers;
    private final long[] words = new long[Block.MAX_ENTRIES];
    private final long[] column = new long[Block.MAX_ENTRIES];
    private final long[] ordinals = new long[Block.MAX_ENTRIES + 1];
    private final int[] starts = new int[Block.MAX_ENTRIES + 1];
    private final boolean[] occurs = new boolean[LONGEST_VALUE + 2];

    WordCodec(NumberCodec numbers) {
        this.numbers = numbers;
    }

    /** Beyond the values' own bytes. */
    static int maxOverhead(int count) {
        int columns = LONGEST_VALUE / Long.BYTES + 1;
        return NumberCodec.maxBytes(count)
                + columns * (count + MOST_LENGTHS * (HEADER_BYTES + 2 * NumberCodec.maxBytes(1)));
    }

    /** Returns the position after them, or -1 if they are too long or of too many lengths. */
    int write(FieldValues values, long @Nullable [] rows, byte[] target, int start) {
        Arrays.fill(occurs, false);
        boolean oneLength = values.haveOneLength();
        for (int i = 0, count = oneLength ? 1 : values.count; i < count; i++) {
            column[i] = values.lengths[i];
            occurs[Math.min(values.lengths[i], LONGEST_VALUE + 1)] = true;
        }
        int lengths = 0;
        for (boolean used : occurs) {
            lengths += used ? 1 : 0;
        }
        if (occurs[LONGEST_VALUE + 1] || lengths > MOST_LENGTHS) {
            return -1;
        }
        int at = oneLength
                ? NumberCodec.writeConstant(column[0], values.count, target, start)
                : numbers.write(column, values.count, target, start);
        for (int length = 1; length <= LONGEST_VALUE; length++) {
            if (occurs[length]) {
                int count = select(values, rows, length);
                for (int end = (length - 1) % Long.BYTES + 1; end <= length; end += Long.BYTES) {
                    at = writeColumn(load(values.bytes, end, count), count, target, at);
                }
            }
        }
        numbers.setRows(ordinals, 0);
        return at;
    }

    /**
     * Gives the wanted values, and returns the position after all.
     *
     * @param prefix empty unless the values are sorted. It may then cease to want those that begin otherwise.
     */
    int read(byte[] source, int start, long @Nullable [] rows, FieldValues values, byte[] prefix) {
        int at = numbers.read(source, start, column, values.count, 0, values.count);
        layOut(values);
        for (int length = 1; length <= LONGEST_VALUE; length++) {
            if (occurs[length]) {
                at = readOfLength(source, at, length, select(values, rows, length), values, prefix);
            }
        }
        numbers.setRows(ordinals, 0);
        return at;
    }

    private void layOut(FieldValues values) {
        Arrays.fill(occurs, false);
        int total = 0;
        for (int i = 0; i < values.count; i++) {
            int length = (int) column[i];
            occurs[length] = true;
            values.starts[i] = total;
            values.lengths[i] = length;
            total += Math.max(length, Long.BYTES);
        }
        values.reserveBytes(total);
    }

    private int readOfLength(byte[] source, int start, int length, int count, FieldValues values, byte[] prefix) {
        int from = selectedBefore(values.from, count, values);
        int to = selectedBefore(values.to, count, values);
        int at = start;
        for (int end = (length - 1) % Long.BYTES + 1; end <= length; end += Long.BYTES) {
            at = readColumn(source, at, count, from, to);
            if (count == values.count && end <= prefix.length) {
                long wanted = wordBefore(prefix, end);
                int below = Search.first(0, to - from, i -> Long.compareUnsigned(words[i], wanted) >= 0);
                to = from + Search.first(below, to - from, i -> words[i] != wanted);
                from += below;
                Arrays.fill(words, 0, to - from, wanted);
                values.from = from;
                values.to = to;
            }
            store(values.bytes, end, from, to);
        }
        return at;
    }

    private int selectedBefore(int value, int selected, FieldValues values) {
        return value == values.count ? selected : Search.first(0, selected, i -> starts[i] >= values.starts[value]);
    }

    private static long wordBefore(byte[] bytes, int end) {
        long word = 0;
        for (int i = Math.max(0, end - Long.BYTES); i < end; i++) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[i]);
        }
        return word;
    }

    private int select(FieldValues values, long @Nullable [] rows, int length) {
        long[] anyRows = rows == null ? ordinals : rows;
        if (values.haveOneLength()) {
            System.arraycopy(values.starts, 0, starts, 0, values.count);
            numbers.setRows(anyRows, rows == null ? 0 : values.count);
            return values.count;
        }
        int count = 0;
        for (int i = 0; i < values.count; i++) {
            starts[count] = values.starts[i];
            ordinals[count] = anyRows[i];
            count += ((values.lengths[i] ^ length) - 1) >>> 31;
        }
        numbers.setRows(ordinals, rows == null ? 0 : count);
        return count;
    }

    /** Takes the bytes before {@code end} of each value, and returns the bits that vary. */
    private long load(byte[] bytes, int end, int count) {
        int offset = Math.max(0, end - Long.BYTES);
        int shift = Byte.SIZE * Math.max(0, Long.BYTES - end);
        long first = Long.reverseBytes(Bits.getLong(bytes, starts[0] + offset)) >>> shift;
        long varying = 0;
        for (int i = 0; i < count; i++) {
            long word = Long.reverseBytes(Bits.getLong(bytes, starts[i] + offset)) >>> shift;
            words[i] = word;
            varying |= word ^ first;
        }
        return varying;
    }

    private void store(byte[] bytes, int end, int from, int to) {
        int offset = Math.max(0, end - Long.BYTES);
        int shift = Byte.SIZE * Math.max(0, Long.BYTES - end);
        for (int i = from; i < to; i++) {
            Bits.putLong(bytes, starts[i] + offset, Long.reverseBytes(words[i - from] << shift));
        }
    }

    private int writeColumn(long varyingAsText, int count, byte[] target, int start) {
        // Only a place with both digits and letters gains. Digits differ from capitals in the bit of case too.
        long mixed = (varyingAsText >>> LETTER_BIT) & ONES;
        long capitals = mixed & (varyingAsText >>> CASE_BIT);
        long hex = mixed == 0 ? 0 : mixed & hexPlaces(letterShifts(mixed & ~capitals, capitals), count);
        long varying = hex == 0 ? varyingAsText : toDigitValues(hex * 0xFF, count);
        target[start] = toFlags(hex & ~capitals);
        target[start + 1] = toFlags(hex & capitals);
        long base = words[0] & ~varying;
        if (hex == 0 && Long.bitCount(varying) >= Integer.SIZE) {
            // Small numbers of both signs differ in all their bits.
            long least = Long.MAX_VALUE;
            long most = Long.MIN_VALUE;
            for (int i = 0; i < count; i++) {
                least = Math.min(least, words[i] + Long.MIN_VALUE);
                most = Math.max(most, words[i] + Long.MIN_VALUE);
            }
            if (RecordSort.width(most - least) < Long.bitCount(varying)) {
                base = least + Long.MIN_VALUE;
                varying = -1L >>> Long.numberOfLeadingZeros(most - least);
                for (int i = 0; i < count; i++) {
                    words[i] -= base;
                }
            }
        }
        Bits.putLong(target, start + 2, base);
        Bits.putLong(target, start + 2 + Long.BYTES, varying);
        int at = start + HEADER_BYTES;
        for (long left = varying; left != 0; left &= ~lowPart(left)) {
            BitGather.gather(words, lowPart(left), column, count);
            at = numbers.write(column, count, target, at);
        }
        return at;
    }

    /** The wanted words become the first ones. */
    private int readColumn(byte[] source, int start, int stored, int from, int to) {
        int count = to - from;
        long small = toPlaces(source[start]);
        long capitals = toPlaces(source[start + 1]);
        Arrays.fill(words, 0, count, Bits.getLong(source, start + 2));
        int at = start + HEADER_BYTES;
        for (long left = Bits.getLong(source, start + 2 + Long.BYTES); left != 0; left &= ~lowPart(left)) {
            at = numbers.read(source, at, column, stored, from, to);
            System.arraycopy(column, from, column, 0, from == 0 ? 0 : count);
            BitGather.spreadInto(column, lowPart(left), words, count);
        }
        if ((small | capitals) != 0) {
            toHexDigits((small | capitals) * 0xFF, letterShifts(small, capitals), count);
        }
        return at;
    }

    /** Moves the lowest bit of each byte to the bit of that number. */
    private static byte toFlags(long places) {
        return (byte) (places * 0x0102040810204080L >>> 56);
    }

    private static long toPlaces(byte flags) {
        return (((flags & 0xFF) * ONES & 0x8040201008040201L) + 0x7F * ONES) >>> 7 & ONES;
    }

    private static long lowPart(long bits) {
        return Long.bitCount(bits) <= NumberCodec.MAX_BITS ? bits : BitGather.spread(0xFFFFFFFFL, bits);
    }

    /** The lowest bit of each byte at which all words have a hex digit. */
    private long hexPlaces(long letterShifts, int count) {
        long wrong = 0;
        for (int i = 0; i < count; i++) {
            wrong |= words[i] ^ hexDigits(digitValues(words[i]), letterShifts);
        }
        long low = 0x7F * ONES;
        return (~(((wrong & low) + low) | wrong) >>> 7) & ONES;
    }

    /** Returns the bits that vary then. */
    private long toDigitValues(long places, int count) {
        for (int i = 0; i < count; i++) {
            words[i] = (words[i] & ~places) | (digitValues(words[i]) & places);
        }
        long first = words[0];
        long varying = 0;
        for (int i = 0; i < count; i++) {
            varying |= words[i] ^ first;
        }
        return varying;
    }

    private void toHexDigits(long places, long letterShifts, int count) {
        for (int i = 0; i < count; i++) {
            words[i] = (words[i] & ~places) | (hexDigits(words[i] & LOW_HALVES, letterShifts) & places);
        }
    }

    private static long digitValues(long text) {
        long letters = (text >>> LETTER_BIT) & ONES;
        return ((text & LOW_HALVES) + letters + (letters << 3)) & LOW_HALVES;
    }

    private static long hexDigits(long values, long letterShifts) {
        long letters = ((values + 6 * ONES) >>> 4) & ONES;
        return values + '0' * ONES + (((letters << Byte.SIZE) - letters) & letterShifts);
    }

    /** For each place, how far its letters lie from where more digits would. */
    private static long letterShifts(long small, long capitals) {
        return small * ('a' - '9' - 1) + capitals * ('A' - '9' - 1);
    }
}
