package io.tidemark.format.key;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns values into keys, and questions into ranges of keys; {@link KeyBuffer} has the bytes. Safe to share.
 *
 * <p>No comparison matches null. A question may be more precise than its column (see {@link Values#parseProbe}).
 * It then lies in the <em>gap</em> between two values that the column can hold. One key stands for the whole gap. No row has
 * that key, but a file's unreadable value may lie there too, so every range that reaches into a gap has it.
 *
 * <p>That key sorts between the rows on either side, unless the next column is the last and is text or binary. Such
 * values leave no room above them, so the key is then one that lies among them and that none of them has.
 */
public final class KeyEncoder {
    private static final KeyRange NOTHING = new KeyRange(new byte[0], new byte[0]);
    /** So many bytes of FF are above a further column's marker, and above any last value of fixed width. */
    private static final int GAP_BYTES = 2 * Long.BYTES + 1;

    private final List<Column> columns;

    public KeyEncoder(List<Column> columns) {
        this.columns = flat(columns);
    }

    /** The key of a stored row, given one value for each column. */
    public byte[] encode(@Nullable Object[] values) {
        checkCount(values, columns.size());
        KeyBuffer key = new KeyBuffer();
        for (int i = 0; i < values.length; i++) {
            key.put(columns.get(i).type(), values[i], isLast(i));
        }
        return key.toByteArray();
    }

    /** The key to look up for equality, or nothing if no row can be equal: a value is null or too precise. */
    public Optional<byte[]> equalTo(@Nullable Object[] values) {
        checkCount(values, columns.size());
        return hasNull(values)
                ? Optional.empty()
                : Optional.of(lowestFrom(values)).filter(Bound::exact).map(Bound::key);
    }

    /** The keys whose first columns equal the values, or nothing if one of those is null. */
    public Optional<KeyRange> leading(@Nullable Object[] values) {
        checkCount(values, 1);
        if (hasNull(values)) {
            return Optional.empty();
        }
        Bound bound = lowestFrom(values);
        byte[] gap = bound.gap();
        if (gap != null) {
            return Optional.of(KeyRange.exactly(gap));
        }
        return Optional.of(bound.key())
                .map(values.length == columns.size() ? KeyRange::exactly : KeyRange::startingWith);
    }

    /** Keys whose first columns equal the values, except that a last value of text or binary need only start so. */
    public KeyRange prefix(@Nullable Object[] values) {
        checkCount(values, 1);
        int end = values.length - 1;
        Type type = columns.get(end).type();
        boolean open = type == Type.Primitive.STRING || type == Type.Primitive.BINARY;
        if (!open && columns.size() == 1) {
            throw ErrorCode.INVALID.error("Cannot look up a prefix of the " + Types.name(type) + " column '"
                    + columns.get(end).name() + "'. Use from and to.");
        }
        if (hasNull(values)) {
            return NOTHING;
        }
        Bound bound = lowestFrom(values);
        byte[] gap = bound.gap();
        if (gap != null) {
            return KeyRange.exactly(gap);
        }
        byte[] key = bound.key();
        boolean empty = "".equals(values[end]) || (values[end] instanceof byte[] bytes && bytes.length == 0);
        // Leave out the terminator, or the zero that stands for an empty last value.
        byte[] shared = open && (empty || !isLast(end)) ? Arrays.copyOf(key, key.length - 1) : key;
        return new KeyRange(key, KeyRange.startingWith(shared).to());
    }

    /**
     * From {@code from}, inclusive, to {@code to}, exclusive. A null array is an open end, and a short one stands
     * before all keys that start with it.
     */
    public KeyRange range(@Nullable Object @Nullable [] from, @Nullable Object @Nullable [] to) {
        byte[] lower = from == null
                ? Objects.requireNonNull(isNull().to())
                : rangeEnd(from).key();
        byte[] upper = to == null ? null : rangeEnd(to).asUpperEnd();
        return upper != null && Arrays.compareUnsigned(lower, upper) >= 0 ? NOTHING : new KeyRange(lower, upper);
    }

    /** The {@link #range}, and the key of the gap in which it begins, if that key lies before it. */
    public List<KeyRange> rangeWithGaps(@Nullable Object @Nullable [] from, @Nullable Object @Nullable [] to) {
        KeyRange range = range(from, to);
        if (from == null) {
            return List.of(range);
        }
        Bound lower = rangeEnd(from);
        byte[] gap = lower.gap();
        return gap != null
                        && !Arrays.equals(gap, lower.key())
                        && (to == null
                                || Arrays.compareUnsigned(
                                                lower.key(), rangeEnd(to).key())
                                        <= 0)
                ? List.of(KeyRange.exactly(gap), range)
                : List.of(range);
    }

    /** A key that parts the stored keys whose first columns are above the values from the rest. Null is the end. */
    public byte @Nullable [] after(@Nullable Object[] values) {
        Bound bound = rangeEnd(values);
        return bound.exact() ? leading(values).orElseThrow().to() : bound.asUpperEnd();
    }

    /** Keys whose first column is null. */
    public KeyRange isNull() {
        return nullAfter(new byte[0], 0);
    }

    /** Keys whose columns before that one are these bytes, and in which it is null. */
    public KeyRange nullAfter(byte[] start, int column) {
        return isLast(column) ? KeyRange.exactly(start) : KeyRange.startingWith(Arrays.copyOf(start, start.length + 1));
    }

    /** The gaps in which a row may lie, if its unreadable values were rounded down to give this key. */
    public List<byte[]> gapsAfter(byte[] rounded) {
        KeyReader reader = new KeyReader(rounded, 0);
        List<byte[]> gaps = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            Type type = columns.get(i).type();
            if (Floors.mayBeOne(type, reader.next(type, isLast(i)))) {
                byte[] start = Arrays.copyOf(rounded, reader.position());
                // Even with no room, a range that runs from the rounded value past the gap has this key.
                gaps.add(gapAfter(start));
                if (leavesNoRoomAfter(i)) {
                    gaps.add(unusedKeyAmong(start));
                }
            }
        }
        return gaps;
    }

    /** @param start of a key, up to the end of a value of fixed width */
    public static byte[] gapAfter(byte[] start) {
        byte[] gap = Arrays.copyOf(start, start.length + GAP_BYTES);
        Arrays.fill(gap, start.length, gap.length, (byte) 0xFF);
        return gap;
    }

    /** A last value of text or binary never begins with 00 01. */
    private static byte[] unusedKeyAmong(byte[] start) {
        byte[] key = Arrays.copyOf(start, start.length + 2);
        key[start.length + 1] = 1;
        return key;
    }

    private boolean leavesNoRoomAfter(int column) {
        return isLast(column + 1)
                && !KeyBuffer.hasFixedWidth(columns.get(column + 1).type());
    }

    /** Returns the columns if they can make a key. */
    public static List<Column> flat(List<Column> columns) {
        if (columns.isEmpty()) {
            throw ErrorCode.INVALID.error("Invalid key: it needs at least one column");
        }
        for (Column column : columns) {
            if (column.type().nested()) {
                throw ErrorCode.INVALID.error("Cannot index the nested column '" + column.name() + "'");
            }
        }
        return List.copyOf(columns);
    }

    /** @param gap the key of the gap in which the values lie, if they do */
    @SuppressWarnings("ArrayRecordComponent")
    private record Bound(byte[] key, byte @Nullable [] gap) {
        boolean exact() {
            return gap == null;
        }

        byte[] asUpperEnd() {
            return Arrays.equals(key, gap)
                    ? Objects.requireNonNull(KeyRange.exactly(key).to())
                    : key;
        }
    }

    private Bound rangeEnd(@Nullable Object[] values) {
        checkCount(values, 1);
        if (hasNull(values)) {
            throw ErrorCode.INVALID.error("Invalid range: nothing compares with null. Leave that end out.");
        }
        return lowestFrom(values);
    }

    /** A key that parts the stored keys below the values from the rest. */
    private Bound lowestFrom(@Nullable Object[] values) {
        KeyBuffer key = new KeyBuffer();
        for (int i = 0; i < values.length; i++) {
            if (!Floors.put(key, columns.get(i).type(), Objects.requireNonNull(values[i]), isLast(i))) {
                byte[] start = key.toByteArray();
                return leavesNoRoomAfter(i)
                        ? new Bound(
                                Objects.requireNonNull(
                                        KeyRange.startingWith(start).to()),
                                unusedKeyAmong(start))
                        : new Bound(gapAfter(start), gapAfter(start));
            }
        }
        return new Bound(key.toByteArray(), null);
    }

    private boolean isLast(int column) {
        return column == columns.size() - 1;
    }

    private void checkCount(@Nullable Object[] values, int least) {
        if (values.length < least || values.length > columns.size()) {
            throw ErrorCode.INVALID.error("Invalid key: got " + values.length + " values for the columns "
                    + columns.stream().map(Column::name).toList());
        }
    }

    private static boolean hasNull(@Nullable Object[] values) {
        return Arrays.asList(values).contains(null);
    }
}
