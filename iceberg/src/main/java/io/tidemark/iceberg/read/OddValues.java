package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.NodeContext;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the values that Iceberg Java orders otherwise than engines do. Statistics do not show them, so columns are read. */
record OddValues(NodeContext context) {
    private static final int PARALLEL_READS = 8;
    private static final int FILES_AT_A_TIME = 64;

    // No more than this is read for a client that may not need the answer.
    private static final long MOST_VALUES = 1L << 26;
    private static final int VALUES_PER_FILE = 1 << 14;

    private enum Kind {
        NEGATIVE_ZERO,
        NAN
    }

    private record Holds(ParquetSource origin, Column column, Kind kind) implements CacheKey {}

    /** Whether a Java client that reads the table's manifests may miss or swap values. It reads our own files rightly. */
    boolean misleadJava(TableState state) {
        List<ParquetSource> foreign = state.filesAt(state.instant())
                .map(DataFile::source)
                .filter(file -> file.etag() != null)
                .toList();
        List<Column> floating = columnsWith(state, OddValues::isFloating);
        return foreign.stream().anyMatch(file -> file.binding().displaced())
                || (!foreign.isEmpty()
                        && !columnsWith(state, Type.Primitive.UUID::equals).isEmpty())
                || areTooMany(foreign.stream().mapToLong(ParquetSource::rows), floating.size())
                || (!floating.isEmpty()
                        && !firstAmong(foreign, file -> mayHoldAny(file, floating))
                                .isEmpty());
    }

    static boolean areTooMany(LongStream rowsOfFiles, int columns) {
        return columns * rowsOfFiles.map(rows -> VALUES_PER_FILE + rows).sum() > MOST_VALUES;
    }

    /** It reads the whole column, and remembers the answer. */
    boolean holdsNegativeZero(ParquetSource file, Column column) {
        return holds(file, column, Kind.NEGATIVE_ZERO);
    }

    boolean holdsLiveNegativeZero(ParquetSource file, Column column, IntPredicate dead) {
        return read(file, column, Kind.NEGATIVE_ZERO, dead);
    }

    /** Some of the items that pass the test, if any does. */
    <T> List<T> firstAmong(List<T> items, Predicate<T> test) {
        return items.stream()
                .gather(Gatherers.windowFixed(FILES_AT_A_TIME))
                .map(batch ->
                        context
                                .scheduler()
                                .map(batch, PARALLEL_READS, item -> test.test(item) ? List.of(item) : List.<T>of())
                                .stream()
                                .flatMap(List::stream)
                                .toList())
                .filter(found -> !found.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    static boolean isFloating(Type type) {
        return type == Type.Primitive.FLOAT || type == Type.Primitive.DOUBLE;
    }

    private boolean mayHoldAny(ParquetSource file, List<Column> columns) {
        try {
            return columns.stream()
                    .anyMatch(column -> holds(file, column, Kind.NAN) || holdsNegativeZero(file, column));
        } catch (DamagedObjectException e) {
            // A load also serves writers. A plan names the file.
            return true;
        }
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
        Iterator<Object[]> rows = context.parquet().open(file).rowsSkipping(List.of(column), dead);
        Double wanted = kind == Kind.NAN ? Double.NaN : -0.0;
        while (rows.hasNext()) {
            if (Arrays.stream(rows.next()).anyMatch(value -> contains(value, wanted))) {
                return true;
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

    private static List<Column> columnsWith(TableState state, Predicate<Type> leaf) {
        return state.schema().columns().stream()
                .filter(column -> filterableTypes(column.type()).anyMatch(leaf))
                .toList();
    }

    private static Stream<Type> filterableTypes(Type type) {
        return type instanceof Type.Struct
                ? Types.children(type).stream().flatMap(field -> filterableTypes(field.type()))
                : Stream.of(type);
    }
}
