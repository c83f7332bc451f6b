package io.tidemark.spark;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.common.DynFields;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.ArrayTransform;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.CreateNamedStruct;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.LambdaFunction;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.MapFromArrays;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeRows;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.RowLevelWrite;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.streaming.runtime.IncrementalExecution;
import org.apache.spark.sql.execution.streaming.sources.WriteToMicroBatchDataSource;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;
import scala.Option;

/**
 * Tells Tidemark's catalog what only an append's plan shows: which snapshot of its own table it read, and which columns Spark
 * filled with nulls. Both go as properties of the snapshot, which the catalog judges and does not keep.
 */
final class AppendNotes {
    private static final String READ_AT = "snapshot-property.tidemark.read-at";
    private static final String LEFT_OUT = "snapshot-property.tidemark.left-out";

    private AppendNotes() {}

    /** @param append analyzed, and with no cached rows in place of its scans yet */
    static LogicalPlan addTo(AppendData append, DataSourceV2Relation target) {
        Map<String, String> options = notesOf(append.query(), target);
        if (options.isEmpty()) {
            return append;
        }
        DataSourceV2Relation noted = noting(options, target, append.writeOptions());
        return append.copy(
                noted, append.query(), optionsOf(noted), append.isByName(), append.write(), append.analyzedQuery());
    }

    /** One that finds no row to delete commits as an append. */
    static LogicalPlan addTo(OverwriteByExpression overwrite, DataSourceV2Relation target) {
        Map<String, String> options = notesOf(overwrite.query(), target);
        if (options.isEmpty()) {
            return overwrite;
        }
        DataSourceV2Relation noted = noting(options, target, overwrite.writeOptions());
        return overwrite.copy(
                noted,
                overwrite.deleteExpr(),
                overwrite.query(),
                optionsOf(noted),
                overwrite.isByName(),
                overwrite.write(),
                overwrite.analyzedQuery());
    }

    /** A {@code MERGE} that finds no row to change commits as an append. Iceberg checks what it has read. */
    static LogicalPlan addTo(RowLevelWrite merge, DataSourceV2Relation target) {
        if (!(target.table() instanceof SparkTable written)
                || !isGuarded(written.table())
                || !(merge.query() instanceof MergeRows rows)
                || !(merge.table() instanceof DataSourceV2Relation operation)) {
            return (LogicalPlan) merge;
        }
        Map<String, String> notes = noteOfFillers(rows, target, written.table());
        return (LogicalPlan)
                (notes.isEmpty() ? merge : merge.withNewTable(noting(notes, operation, Scala.immutableMap(Map.of()))));
    }

    static LogicalPlan addTo(WriteToMicroBatchDataSource epoch, DataSourceV2Relation target) {
        Map<String, String> options = target.table() instanceof SparkTable written && isGuarded(written.table())
                ? noteOfReads(epoch.query(), written.table())
                : Map.of();
        if (options.isEmpty()) {
            return epoch;
        }
        DataSourceV2Relation noted = noting(options, target, epoch.writeOptions());
        return epoch.copy(
                Option.apply(noted),
                epoch.table(),
                epoch.query(),
                epoch.queryId(),
                optionsOf(noted),
                epoch.outputMode(),
                epoch.batchId());
    }

    /** Spark demands that a write and its table have the same options. */
    private static DataSourceV2Relation noting(
            Map<String, String> notes, DataSourceV2Relation target, scala.collection.Map<String, String> ofWrite) {
        Map<String, String> options = new HashMap<>(target.options().asCaseSensitiveMap());
        options.putAll(Scala.map(ofWrite));
        options.putAll(notes);
        return target.copy(
                target.table(),
                target.output(),
                target.catalog(),
                target.identifier(),
                new CaseInsensitiveStringMap(options),
                target.timeTravelSpec());
    }

    private static scala.collection.immutable.Map<String, String> optionsOf(DataSourceV2Relation target) {
        return Scala.immutableMap(target.options().asCaseSensitiveMap());
    }

    private static Map<String, String> notesOf(LogicalPlan query, DataSourceV2Relation target) {
        if (!(target.table() instanceof SparkTable written) || !isGuarded(written.table())) {
            return Map.of();
        }
        Map<String, String> notes = noteOfReads(query, written.table());
        if (!target.skipSchemaResolution()) {
            notes.putAll(noteOfFillers(query, target, written.table()));
        }
        return notes;
    }

    private static Map<String, String> noteOfReads(LogicalPlan query, Table table) {
        Map<String, String> notes = new HashMap<>();
        oldestRead(query, table).ifPresent(instant -> notes.put(READ_AT, Long.toString(instant)));
        return notes;
    }

    private static boolean isGuarded(Table table) {
        return table.properties().containsKey("tidemark.key")
                || "false".equals(table.properties().get("tidemark.rebase-appends"));
    }

    /** A read that asks for an earlier snapshot restores rows, and is left to the catalog's rule for that. */
    private static OptionalLong oldestRead(LogicalPlan query, Table table) {
        return Stream.concat(Stream.of(query), streamsBehind(query))
                .flatMap(Scala::nodes)
                .flatMap(node -> node instanceof DataSourceV2Relation scan && scan.table() instanceof SparkTable read
                        ? Stream.of(read)
                        : Stream.empty())
                .filter(read -> read.table() instanceof BaseTable
                        && table.uuid().equals(read.table().uuid()))
                .filter(read -> fieldOf(read, "timeTravel") == null
                        && !read.table().name().matches(".*@[0-9]+"))
                .mapToLong(read -> fieldOf(read, "snapshot") instanceof Snapshot chosen ? chosen.sequenceNumber() : 0)
                .min();
    }

    /** In {@code foreachBatch} the batch is rows with no plan, and its stream may have joined them with the table. */
    private static Stream<LogicalPlan> streamsBehind(LogicalPlan query) {
        return Scala.nodes(query).anyMatch(LogicalRDD.class::isInstance)
                ? Statement.enclosing()
                        .filter(IncrementalExecution.class::isInstance)
                        .map(QueryExecution::normalized)
                : Stream.empty();
    }

    private static @Nullable Object fieldOf(SparkTable table, String name) {
        return DynFields.builder()
                .hiddenImpl(SparkTable.class, name)
                .build(table)
                .get();
    }

    private static Map<String, String> noteOfFillers(LogicalPlan rows, DataSourceV2Relation target, Table table) {
        List<AttributeReference> columns = Scala.list(target.output());
        String leftOut = IntStream.range(0, columns.size())
                .boxed()
                .flatMap(column -> valuesOf(rows, column, columns.get(column).name())
                        .flatMap(value -> filledIn(
                                value,
                                table.schema()
                                        .asStruct()
                                        .field(columns.get(column).name()))))
                .map(field -> Integer.toString(field.fieldId()))
                .distinct()
                .collect(Collectors.joining(","));
        return leftOut.isEmpty() ? Map.of() : Map.of(LEFT_OUT, leftOut);
    }

    /** Files do not show which clause made a row, so one clause with a filler puts all nulls of that field in doubt. */
    private static Stream<Expression> valuesOf(LogicalPlan rows, int column, String name) {
        if (rows instanceof WithCTE with) {
            return valuesOf(with.plan(), column, name);
        }
        if (rows instanceof MergeRows merge) {
            // Its rows may begin with their operation.
            int place = Scala.list(merge.output()).stream()
                    .map(Attribute::name)
                    .toList()
                    .indexOf(name);
            return Scala.list(merge.notMatchedInstructions()).stream()
                    .flatMap(clause -> Scala.list(clause.outputs()).stream())
                    .map(values -> values.apply(place));
        }
        return rows instanceof Project project
                ? Stream.of((Expression) project.projectList().apply(column))
                : Stream.empty();
    }

    /** Follows the expressions by which Spark gives a nested value the fields of the table's. */
    private static Stream<NestedField> filledIn(Expression value, NestedField field) {
        if (value instanceof Alias alias) {
            return filledIn(alias.child(), field);
        }
        if (isFiller(value)) {
            return Stream.of(field);
        }
        if (!field.type().isNestedType()) {
            return Stream.empty();
        }
        if (value instanceof If unlessNull) {
            return filledIn(unlessNull.falseValue(), field);
        }
        List<Expression> values = partsOf(value);
        List<NestedField> fields = field.type().asNestedType().fields();
        return IntStream.range(0, Math.min(values.size(), fields.size()))
                .boxed()
                .flatMap(i -> filledIn(values.get(i), fields.get(i)));
    }

    private static List<Expression> partsOf(Expression nested) {
        if (nested instanceof CreateNamedStruct struct) {
            return Scala.list(struct.valExprs());
        }
        if (nested instanceof MapFromArrays map) {
            return List.of(elementOf(map.left()), elementOf(map.right()));
        }
        return nested instanceof ArrayTransform ? List.of(elementOf(nested)) : List.of();
    }

    private static Expression elementOf(Expression array) {
        return array instanceof ArrayTransform each && each.function() instanceof LambdaFunction lambda
                ? lambda.function()
                : array;
    }

    /** A null in SQL has no type until it is cast, and one from a program knows the line that made it. */
    private static boolean isFiller(Expression value) {
        return value instanceof Literal literal
                && literal.value() == null
                && literal.origin().stackTrace().isEmpty();
    }
}
