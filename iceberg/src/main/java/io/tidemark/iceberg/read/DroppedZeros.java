package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.plan.OddValues;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Flink tests each row with its own copy of the filter, by Iceberg's order, in which -0.0 is less than 0. Nothing in a
 * plan changes that, so a plan is refused if Flink would drop such a row. Where the request may be another client's, the
 * plan gets a {@link FlinkStop} instead.
 */
record DroppedZeros(Storage context, Dialect dialect, JsonNode request) {
    static final String ADVICE =
            "the column holds -0.0, which Flink would miss. Write ABS(x) = 0 for x = 0, and ABS(x) = x for x >= 0.";

    /** The planned files that may hold -0.0 in one column, and the test of whether one has it in a live row. */
    record Search<T>(List<T> files, ToLongFunction<T> rows, Predicate<T> holds) {}

    FlinkStop checkFiles(CatalogTable table, long at, List<DataFile> files) {
        return check(
                table.state().schema().columns(),
                column -> new Search<>(
                        files,
                        file -> file.source().rows(),
                        file -> new OddValues(context).holdsNegativeZero(file.source(), column)
                                && isLive(table.reader(), at, file, column)));
    }

    FlinkStop checkCopies(List<Column> columns, List<ParquetSource> copies) {
        return check(
                columns,
                column -> new Search<>(
                        copies, ParquetSource::rows, copy -> new OddValues(context).holdsNegativeZero(copy, column)));
    }

    <T> FlinkStop check(List<Column> columns, Function<Column, Search<T>> searches) {
        FlinkStop stop = FlinkStop.NONE;
        for (Column column : columns.stream().filter(this::isComparedWithZero).toList()) {
            Search<T> search = searches.apply(column);
            BooleanSupplier found = () -> new OddValues(context).anyPasses(search.files, search.holds);
            if (!isFromFlink(column)) {
                // Spark's queries must not wait for a read of a whole large table, nor Flink's fail on a guess.
                if (dialect == Dialect.JAVA
                        && !OddValues.areTooMany(search.files.stream().mapToLong(search.rows), 1)
                        && found.getAsBoolean()) {
                    stop = new FlinkStop(column.name());
                }
            } else if (found.getAsBoolean()) {
                throw ErrorCode.INVALID.error("Cannot plan a comparison of " + column.name() + " with 0: " + ADVICE);
            }
        }
        return stop;
    }

    /** For a file that holds -0.0: whether a row with it is live. */
    boolean isLive(TableReader reader, long at, DataFile file, Column column) {
        RoaringBitmap dead = reader.deadPositions(List.of(file), at).getOrDefault(file.id(), new RoaringBitmap());
        return dead.isEmpty() || new OddValues(context).holdsLiveNegativeZero(file.source(), column, dead::contains);
    }

    private boolean isComparedWithZero(Column column) {
        return dialect.mayBeJava()
                && OddValues.isFloating(column.type())
                && zerosThatDrop(request.path("filter"), column, false)
                        .findAny()
                        .isPresent();
    }

    /** By default Flink ignores letter case, and IcebergGenerics minds it and means Iceberg's order. */
    boolean isFromFlink(Column column) {
        return !new PlanRequest(request).caseSensitive()
                && zerosThatDrop(request.path("filter"), column, false).anyMatch(zero -> !mayBeFromSpark(zero, column));
    }

    /** Spark tests the rows itself. It gives a literal its column's type, and names its snapshot or adds a test for null. */
    private boolean mayBeFromSpark(JsonNode zero, Column column) {
        return zero.isFloatingPointNumber()
                && (request.hasNonNull("snapshot-id") || new PlanRequest(request).testsNotNull(column));
    }

    /** The literals of the conditions that 0 meets and that -0.0 fails. */
    private static Stream<JsonNode> zerosThatDrop(JsonNode filter, Column column, boolean negated) {
        String type = filter.path("type").asText();
        if (type.equals("not")) {
            return zerosThatDrop(filter.path("child"), column, !negated);
        }
        if (filter.has("left")) {
            return Stream.of("left", "right").flatMap(side -> zerosThatDrop(filter.path(side), column, negated));
        }
        List<String> dropping = negated ? List.of("lt", "not-eq", "not-in") : List.of("gt-eq", "eq", "in");
        if (!dropping.contains(type) || !filter.path("term").asText().equalsIgnoreCase(column.name())) {
            return Stream.empty();
        }
        // A decimal is spelled as text.
        return PlanRequest.literalsOf(filter).filter(literal -> literal.asDouble(1) == 0);
    }
}
