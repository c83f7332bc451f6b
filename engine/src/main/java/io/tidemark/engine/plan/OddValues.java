package io.tidemark.engine.plan;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.read.RowScan;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the values that readers in Java order otherwise than engines do, and so skip row groups wrongly by. Statistics do
 * not show them, so columns are read.
 */
public record OddValues(Storage context) {
    private static final int PARALLEL_READS = 8;
    private static final int FILES_AT_A_TIME = 64;

    // No more than this is read for a client that may not need the answer.
    private static final long MOST_VALUES = 1L << 26;
    private static final int VALUES_PER_FILE = 1 << 14;

    private enum Kind {
        ZERO(0.0),
        NEGATIVE_ZERO(-0.0),
        NAN(Double.NaN);

        final Double value;

        Kind(double value) {
            this.value = value;
        }
    }

    private record Holds(ParquetSource origin, Column column, Kind kind) implements CacheKey {}

    private record UuidBounds(ParquetSource origin, List<Column> columns) implements CacheKey {}

    /** Whether another writer's file can have such a value at all. */
    public static boolean canBeIn(Schema schema) {
        return !columnsWith(schema, type -> isFloating(type) || type == Type.Primitive.UUID)
                .isEmpty();
    }

    /**
     * Tests whether one of these files would mislead such a reader, which our own never do. Where they have too many
     * floating-point values to read, only their footers are judged.
     */
    public Predicate<ParquetSource> misleadingAmong(List<ParquetSource> files, Schema schema) {
        List<Column> uuids = columnsWith(schema, Type.Primitive.UUID::equals);
        List<Column> floating = floatingColumnsOf(schema);
        boolean searched = !areTooMany(
                files.stream().filter(OddValues::isForeign).mapToLong(ParquetSource::rows), floating.size());
        return file -> isForeign(file) && misleads(file, uuids, searched ? floating : List.of());
    }

    public List<ParquetSource> misleading(List<ParquetSource> files, Schema schema) {
        return canBeIn(schema) ? passing(files, misleadingAmong(files, schema)) : List.of();
    }

    public static boolean isForeign(ParquetSource file) {
        return file.etag() != null;
    }

    public static boolean areTooMany(LongStream rowsOfFiles, int columns) {
        return columns * rowsOfFiles.map(rows -> VALUES_PER_FILE + rows).sum() > MOST_VALUES;
    }

    /** It reads the whole column, and remembers the answer. */
    public boolean holdsNegativeZero(ParquetSource file, Column column) {
        return holds(file, column, Kind.NEGATIVE_ZERO);
    }

    public boolean holdsLiveNegativeZero(ParquetSource file, Column column, IntPredicate dead) {
        return read(file, column, Kind.NEGATIVE_ZERO, dead);
    }

    /** @param anywhere also between bounds that differ */
    public boolean hidesNaN(ParquetSource file, Column column, boolean anywhere) {
        ParquetFiles parquet = context.parquet();
        return holdsAmong(
                anywhere ? parquet.rowsBoundedByANumber(file, column) : parquet.rowsWithEqualBounds(file, column),
                file,
                column,
                Kind.NAN);
    }

    public boolean hasGroupOfZeros(ParquetSource file, Column column) {
        RoaringBitmap rows = context.parquet().rowsWithEqualBounds(file, column);
        return holdsAmong(rows, file, column, Kind.ZERO) || holdsAmong(rows, file, column, Kind.NEGATIVE_ZERO);
    }

    private boolean holdsAmong(RoaringBitmap rows, ParquetSource file, Column column, Kind kind) {
        return !rows.isEmpty() && read(file, column, kind, row -> !rows.contains(row));
    }

    public <T> boolean anyPasses(List<T> items, Predicate<T> test) {
        return items.stream()
                .gather(Gatherers.windowFixed(FILES_AT_A_TIME))
                .anyMatch(batch -> !passing(batch, test).isEmpty());
    }

    public <T> List<T> passing(List<T> items, Predicate<T> test) {
        List<Boolean> passed = context.scheduler().map(items, PARALLEL_READS, test::test);
        return IntStream.range(0, items.size())
                .filter(passed::get)
                .mapToObj(items::get)
                .toList();
    }

    /** Also the structs that have such a field. */
    public static List<Column> floatingColumnsOf(Schema schema) {
        return columnsWith(schema, OddValues::isFloating);
    }

    public static boolean isFloating(Type type) {
        return type == Type.Primitive.FLOAT || type == Type.Primitive.DOUBLE;
    }

    private boolean misleads(ParquetSource file, List<Column> uuids, List<Column> floating) {
        try {
            return (!uuids.isEmpty() && hasUuidBounds(file, uuids))
                    || floating.stream()
                            .anyMatch(column -> holds(file, column, Kind.NAN) || holdsNegativeZero(file, column));
        } catch (DamagedObjectException e) {
            // Whoever reads the file hears of that, and it must not stop a writer's load or a purge.
            return false;
        }
    }

    private boolean hasUuidBounds(ParquetSource file, List<Column> columns) {
        return context.cache()
                .get(new UuidBounds(file, columns), () -> context.parquet().hasUuidBounds(file, columns), _ -> 0);
    }

    private boolean holds(ParquetSource file, Column column, Kind kind) {
        return context.cache()
                .get(
                        new Holds(file, column, kind),
                        () -> read(file, column, kind, harmless(file, column, kind)),
                        _ -> 0);
    }

    /** Nothing is skipped for a NaN with no bounds beside it, as in a path or from Java's own writer. */
    private IntPredicate harmless(ParquetSource file, Column column, Kind kind) {
        if (kind != Kind.NAN) {
            return _ -> false;
        }
        IntPredicate hiding = context.parquet().rowsThatWouldHideNaN(file, column)::contains;
        return hiding.negate();
    }

    private boolean read(ParquetSource file, Column column, Kind kind, IntPredicate dead) {
        try (RowScan rows = context.parquet().open(file).rowsSkipping(List.of(column), dead)) {

            while (rows.hasNext()) {
                if (Arrays.stream(rows.next()).anyMatch(value -> contains(value, kind.value))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A struct is a map of its fields. */
    private static boolean contains(@Nullable Object value, Double wanted) {
        return switch (value) {
            case Double number -> wanted.equals(number);
            case Float number -> wanted.equals(number.doubleValue());
            case Map<?, ?> fields -> fields.values().stream().anyMatch(inner -> contains(inner, wanted));
            case null, default -> false;
        };
    }

    private static List<Column> columnsWith(Schema schema, Predicate<Type> leaf) {
        return schema.columns().stream()
                .filter(column -> filterableTypes(column.type()).anyMatch(leaf))
                .toList();
    }

    private static Stream<Type> filterableTypes(Type type) {
        return type instanceof Type.Struct
                ? Types.children(type).stream().flatMap(field -> filterableTypes(field.type()))
                : Stream.of(type);
    }
}
