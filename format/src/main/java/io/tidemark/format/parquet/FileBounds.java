package io.tidemark.format.parquet;

import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.parquet.read.KeyScan;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.parquet.value.Conversion;
import io.tidemark.format.parquet.value.Conversions;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Type;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** From a footer's statistics, a range of encoded keys for each column that holds all its values but null. */
final class FileBounds {
    /** Floats hide NaN, and writers have disagreed on the order of the other kinds. */
    private static final Set<Kind> TRUSTED =
            Set.of(Kind.INT32, Kind.INT64, Kind.DATE, Kind.MILLIS, Kind.MICROS, Kind.TEXT);

    /** They rule no file out here, but a client skips row groups by them. */
    private static final Set<Kind> TRUSTED_BY_CLIENTS = Set.of(Kind.FLOAT, Kind.DOUBLE, Kind.DECIMAL, Kind.BYTES);

    private static final Set<Kind> FLOATING = Set.of(Kind.FLOAT16, Kind.FLOAT, Kind.DOUBLE);

    private static final int MOST_BYTES = 24;
    private static final KeyRange NOTHING = new KeyRange(new byte[0], new byte[0]);

    private FileBounds() {}

    /** By column id. A column is left out if its bounds are not known. */
    static Map<Integer, KeyRange> of(FileMetaData metadata, Projection projection, List<Column> columns) {
        Map<Integer, KeyRange> bounds = new TreeMap<>();
        for (Projection.Source source : projection.sources()) {
            Column column = source.column();
            if (column != null
                    && columns.contains(column)
                    && trusted(metadata, source.leaf())
                    && !projection.shifts(source.leaf())) {
                KeyRange range = rangeOf(metadata, source.leaf(), column);
                if (range != null) {
                    bounds.put(column.id(), range);
                }
            }
        }
        return bounds;
    }

    static boolean countNoNulls(FileMetaData metadata, Projection projection) {
        return !projection.sources().isEmpty()
                && projection.sources().stream()
                        .flatMap(source -> metadata.getRow_groups().stream()
                                .filter(group -> group.getNum_rows() > 0)
                                .map(group -> group.getColumns()
                                        .get(source.leaf().index())
                                        .getMeta_data()))
                        .allMatch(chunk -> chunk.isSetStatistics()
                                && chunk.getStatistics().isSetNull_count()
                                && chunk.getStatistics().getNull_count() == 0);
    }

    /** Whether any chunk of UUIDs has bounds. They give no range. */
    static boolean anyOfUuids(FileMetaData metadata, Projection projection) {
        return projection.sources().stream()
                .filter(source -> source.column() != null && source.column().type() == Type.Primitive.UUID)
                .flatMap(source -> metadata.getRow_groups().stream()
                        .filter(group -> group.getNum_rows() > 0)
                        .map(group ->
                                group.getColumns().get(source.leaf().index()).getMeta_data()))
                .anyMatch(chunk -> chunk.isSetStatistics()
                        && (chunk.getStatistics().isSetMin_value()
                                || chunk.getStatistics().isSetMin()));
    }

    /** The rows of the groups in which floating-point values have a number for their upper bound. It hides any NaN there. */
    static RoaringBitmap rowsBelowANumber(FileMetaData metadata, Projection projection) {
        return rowsOfFloats(metadata, projection, FileBounds::endsAtANumber);
    }

    /** The same for either bound. Java's writer gives NaN as the upper one, and Arrow still skips by the lower. */
    static RoaringBitmap rowsBoundedByANumber(FileMetaData metadata, Projection projection) {
        return rowsOfFloats(
                metadata, projection, statistics -> startsAtANumber(statistics) || endsAtANumber(statistics));
    }

    /** The rows of the groups in which floating-point values have equal bounds, as -0.0 and 0.0 are. */
    static RoaringBitmap rowsWithEqualBounds(FileMetaData metadata, Projection projection) {
        return rowsOfFloats(
                metadata,
                projection,
                statistics -> statistics != null
                        && numberIn(statistics.isSetMin_value() ? statistics.getMin_value() : statistics.getMin())
                                == numberIn(
                                        statistics.isSetMax_value() ? statistics.getMax_value() : statistics.getMax()));
    }

    private static RoaringBitmap rowsOfFloats(
            FileMetaData metadata, Projection projection, Predicate<@Nullable Statistics> test) {
        RoaringBitmap rows = new RoaringBitmap();
        long first = 0;
        for (RowGroup group : metadata.getRow_groups()) {
            if (group.getNum_rows() > 0
                    && projection.sources().stream()
                            .map(Projection.Source::leaf)
                            .filter(leaf -> FLOATING.contains(leaf.meaning().kind()))
                            .anyMatch(leaf -> test.test(group.getColumns()
                                    .get(leaf.index())
                                    .getMeta_data()
                                    .getStatistics()))) {
                rows.add(first, first + group.getNum_rows());
            }
            first += group.getNum_rows();
        }
        return rows;
    }

    private static boolean startsAtANumber(@Nullable Statistics statistics) {
        return statistics != null
                && !Double.isNaN(
                        numberIn(statistics.isSetMin_value() ? statistics.getMin_value() : statistics.getMin()));
    }

    private static boolean endsAtANumber(@Nullable Statistics statistics) {
        return statistics != null
                && !Double.isNaN(
                        numberIn(statistics.isSetMax_value() ? statistics.getMax_value() : statistics.getMax()));
    }

    /** NaN for no bound, and 0 for any half float. */
    private static double numberIn(byte @Nullable [] bound) {
        if (bound == null) {
            return Double.NaN;
        }
        ByteBuffer bytes = ByteBuffer.wrap(bound).order(ByteOrder.LITTLE_ENDIAN);
        return switch (bound.length) {
            case Float.BYTES -> bytes.getFloat();
            case Double.BYTES -> bytes.getDouble();
            default -> 0;
        };
    }

    private static boolean trusted(FileMetaData metadata, Leaf leaf) {
        return TRUSTED.contains(leaf.meaning().kind())
                && metadata.getColumn_ordersSize() > leaf.index()
                && metadata.getColumn_orders().get(leaf.index()).isSetTYPE_ORDER();
    }

    /** What the footer says of a field's values, by the first row of each group. Null stands for no bounds. */
    static NavigableMap<Integer, @Nullable KeyRange> ofGroups(
            FileMetaData metadata, Projection projection, Column field) {
        NavigableMap<Integer, @Nullable KeyRange> claims = new TreeMap<>();
        for (Projection.Source source : projection.sources()) {
            Column column = source.column();
            if (column != null
                    && column.id() == field.id()
                    && (trusted(metadata, source.leaf())
                            || TRUSTED_BY_CLIENTS.contains(
                                    source.leaf().meaning().kind()))
                    && !projection.shifts(source.leaf())) {
                int first = 0;
                for (RowGroup group : metadata.getRow_groups()) {
                    claims.put(first, rangeOf(group, source.leaf(), column));
                    first += Math.toIntExact(group.getNum_rows());
                }
            }
        }
        return claims;
    }

    /** Whether each key but null and NaN lies within the bounds of its {@linkplain #ofGroups group}. */
    static boolean enclose(
            NavigableMap<Integer, @Nullable KeyRange> groups, Column field, KeyScan keys, Runnable betweenSteps) {
        KeyRange nan = nanOf(field);
        var check = new KeyVisitor() {
            boolean enclosed = true;
            int rowsDone;
            int endOfGroup;

            @Nullable
            KeyRange bounds;

            @Override
            public void visit(int position, byte[] bytes, int start, int end) {
                if (position >= endOfGroup) {
                    bounds = groups.floorEntry(position).getValue();
                    endOfGroup = Objects.requireNonNullElse(groups.higherKey(position), Integer.MAX_VALUE);
                }
                enclosed &= start == end
                        || bounds == null
                        || bounds.contains(bytes, start, end)
                        || nan.contains(bytes, start, end);
            }
        };
        keys.run(batch -> {
            betweenSteps.run();
            batch.forEach(check.rowsDone, check);
            check.rowsDone += batch.rows();
        });
        return check.enclosed;
    }

    private static KeyRange nanOf(Column field) {
        if (field.type() != Type.Primitive.FLOAT && field.type() != Type.Primitive.DOUBLE) {
            return NOTHING;
        }
        Object[] nan = field.type() == Type.Primitive.FLOAT ? new Object[] {Float.NaN} : new Object[] {Double.NaN};
        return KeyRange.exactly(new KeyEncoder(List.of(field)).encode(nan));
    }

    private static @Nullable KeyRange rangeOf(FileMetaData metadata, Leaf leaf, Column column) {
        byte[] least = null;
        byte[] greatest = null;
        for (RowGroup group : metadata.getRow_groups()) {
            KeyRange range = rangeOf(group, leaf, column);
            if (range == null) {
                return null;
            }
            byte[] end = Objects.requireNonNull(range.to());
            if (end.length > 0) {
                byte[] min = range.from();
                byte[] max = Arrays.copyOf(end, end.length - 1);
                least = least == null || Arrays.compareUnsigned(min, least) < 0 ? min : least;
                greatest = greatest == null || Arrays.compareUnsigned(max, greatest) > 0 ? max : greatest;
            }
        }
        return least == null || greatest == null
                ? NOTHING
                : new KeyRange(Arrays.copyOf(least, Math.min(least.length, MOST_BYTES)), above(greatest));
    }

    /** It ends at the greatest key with a byte added. */
    private static @Nullable KeyRange rangeOf(RowGroup group, Leaf leaf, Column column) {
        ColumnMetaData chunk = group.getNum_rows() == 0
                ? null
                : group.getColumns().get(leaf.index()).getMeta_data();
        if (chunk == null || !FileOutline.mayHoldValue(chunk)) {
            return NOTHING;
        }
        Statistics statistics = chunk.getStatistics();
        if (FLOATING.contains(leaf.meaning().kind()) && !startsAtANumber(statistics)) {
            return null;
        }
        byte[] min = statistics == null ? null : keyOf(leaf, column, statistics.getMin_value());
        byte[] max = statistics == null ? null : keyOf(leaf, column, statistics.getMax_value());
        return min == null || max == null || Arrays.compareUnsigned(min, max) > 0
                ? null
                : new KeyRange(min, KeyRange.exactly(max).to());
    }

    static byte @Nullable [] keyOf(Leaf leaf, Column column, byte @Nullable [] bound) {
        if (bound == null || (leaf.width() > 0 && bound.length != leaf.width())) {
            return null;
        }
        Conversion conversion = Conversions.widening(leaf, column);
        if (conversion == null) {
            return null;
        }
        try {
            Object value = conversion.value(bound, 0, bound.length);
            // Readers do not agree on where such text sorts.
            return value instanceof RawText ? null : new KeyEncoder(List.of(column)).encode(new Object[] {value});
        } catch (RuntimeException outsideTheType) {
            return null;
        }
    }

    /** A short key that is greater, or null if there is none. */
    private static byte @Nullable [] above(byte[] key) {
        if (key.length <= MOST_BYTES) {
            return KeyRange.exactly(key).to();
        }
        for (int last = MOST_BYTES - 1; last >= 0; last--) {
            if (key[last] != (byte) 0xFF) {
                byte[] next = Arrays.copyOf(key, last + 1);
                next[last]++;
                return next;
            }
        }
        return null;
    }
}
