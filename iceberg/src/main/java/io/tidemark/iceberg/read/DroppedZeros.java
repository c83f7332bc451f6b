package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.NodeContext;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Flink tests each row with its own copy of the filter, by Iceberg's order, in which -0.0 is less than 0. Nothing in a
 * plan changes that, so a plan is refused if Flink would drop such a row. Where the request may be another client's, the
 * plan gets a {@link FlinkStop} instead.
 */
record DroppedZeros(NodeContext context, CatalogTable table, long at, Dialect dialect, JsonNode request) {
    FlinkStop checkFiles(List<DataFile> files) {
        return check(files, DataFile::source, this::holdsLiveOne);
    }

    FlinkStop checkCopies(List<ParquetSource> copies) {
        return check(copies, copy -> copy, new OddValues(context)::holdsNegativeZero);
    }

    private <T> FlinkStop check(List<T> files, Function<T, ParquetSource> sourceOf, BiPredicate<T, Column> holds) {
        OddValues values = new OddValues(context);
        FlinkStop stop = FlinkStop.NONE;
        for (Column column : comparedWithZero()) {
            BooleanSupplier found = () ->
                    !values.firstAmong(files, file -> holds.test(file, column)).isEmpty();
            if (!isFromFlink(column)) {
                // Spark's queries must not wait for a read of a whole large table.
                if (OddValues.areTooMany(files.stream().map(sourceOf), 1) || found.getAsBoolean()) {
                    stop = new FlinkStop(column.name());
                }
            } else if (found.getAsBoolean()) {
                throw ErrorCode.INVALID.error(
                        "Cannot plan a comparison of " + column.name()
                                + " with 0: the column holds -0.0, which Flink would miss. Write ABS(x) = 0 for x = 0, and ABS(x) = x for x >= 0.");
            }
        }
        return stop;
    }

    private boolean holdsLiveOne(DataFile file, Column column) {
        OddValues values = new OddValues(context);
        if (!values.holdsNegativeZero(file.source(), column)) {
            return false;
        }
        RoaringBitmap dead =
                table.reader().deadPositions(List.of(file), at).getOrDefault(file.id(), new RoaringBitmap());
        return dead.isEmpty() || values.holdsLiveNegativeZero(file.source(), column, dead::contains);
    }

    private List<Column> comparedWithZero() {
        return table.state().schema().columns().stream()
                .filter(column -> dialect == Dialect.JAVA
                        && OddValues.isFloating(column.type())
                        && zerosThatDrop(request.path("filter"), column, false)
                                .findAny()
                                .isPresent())
                .toList();
    }

    /** By default Flink ignores letter case, and IcebergGenerics minds it and means Iceberg's order. */
    private boolean isFromFlink(Column column) {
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
