package io.tidemark.trino;

import io.trino.plugin.iceberg.aggregation.DataSketchState;
import io.trino.plugin.iceberg.aggregation.IcebergThetaSketchForStats;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.expression.FunctionName;
import io.trino.spi.function.AggregationFunction;
import io.trino.spi.function.AggregationState;
import io.trino.spi.function.BlockIndex;
import io.trino.spi.function.BlockPosition;
import io.trino.spi.function.CombineFunction;
import io.trino.spi.function.InputFunction;
import io.trino.spi.function.OutputFunction;
import io.trino.spi.function.SqlType;
import io.trino.spi.function.TypeParameter;
import io.trino.spi.statistics.ColumnStatisticMetadata;
import io.trino.spi.statistics.TableStatisticsMetadata;
import io.trino.spi.type.StandardTypes;
import io.trino.spi.type.Type;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The function with which Iceberg's writes collect statistics, under a name of its own. Trino refuses two plugins with
 * the same function, and the stock plugin may or may not be installed.
 */
@AggregationFunction(value = DistinctValuesSketch.NAME, hidden = true)
public final class DistinctValuesSketch {
    static final String NAME = "$tidemark_theta_stat";

    private DistinctValuesSketch() {}

    static TableStatisticsMetadata usedIn(TableStatisticsMetadata statistics) {
        Optional<FunctionName> stock = Optional.of(new FunctionName(IcebergThetaSketchForStats.NAME));
        return new TableStatisticsMetadata(
                statistics.getColumnStatistics().stream()
                        .map(column -> column.getAggregationIfPresent().equals(stock)
                                ? new ColumnStatisticMetadata(
                                        column.getColumnName(),
                                        column.getConnectorAggregationId(),
                                        new FunctionName(NAME))
                                : column)
                        .collect(Collectors.toSet()),
                statistics.getTableStatistics(),
                statistics.getGroupingColumns());
    }

    @InputFunction
    @TypeParameter("T")
    public static void add(
            @TypeParameter("T") Type type,
            @AggregationState DataSketchState sketch,
            @BlockPosition @SqlType("T") ValueBlock values,
            @BlockIndex int position) {
        IcebergThetaSketchForStats.input(type, sketch, values, position);
    }

    @CombineFunction
    public static void merge(@AggregationState DataSketchState sketch, @AggregationState DataSketchState other) {
        IcebergThetaSketchForStats.combine(sketch, other);
    }

    @OutputFunction(StandardTypes.VARBINARY)
    public static void write(@AggregationState DataSketchState sketch, BlockBuilder result) {
        IcebergThetaSketchForStats.output(sketch, result);
    }
}
