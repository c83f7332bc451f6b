package io.tidemark.spark;

import io.tidemark.connector.Source;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.command.ExplainCommand;

/** What a scan must know of the whole plan that it is part of. */
final class Statement {
    private final Set<ExprId> read = new HashSet<>();
    private final Set<LogicalPlan> needPruning = Collections.newSetFromMap(new IdentityHashMap<>());
    private final boolean stores;
    private final List<SourceScan<?>> rewritten;

    Statement(LogicalPlan plan) {
        noteReads(plan, true);
        RuntimeFilters.scansThatNeedThem(plan).forEach(needPruning::add);
        rewritten = Scala.nodes(plan)
                .flatMap(node -> SourceScan.of(node).stream())
                .filter(SourceScan::isRewritten)
                .toList();
        stores = plan instanceof Command
                || runsWithinCommand()
                || Scala.nodes(plan)
                        .flatMap(node -> SourceScan.of(node).stream())
                        .anyMatch(scan -> scan.change().isPresent());
    }

    /** @param whole whether the node's parent may take its columns without naming them */
    private void noteReads(LogicalPlan node, boolean whole) {
        Stream<Expression> named = node.children().isEmpty() ? Stream.empty() : Scala.parts(node);
        Stream.concat(named, whole ? Scala.list(node.output()).stream() : Stream.empty())
                .filter(Attribute.class::isInstance)
                .forEach(attribute -> read.add(((Attribute) attribute).exprId()));
        boolean below = node instanceof Filter ? whole : !(node instanceof Project);
        Scala.list(node.children()).forEach(child -> noteReads(child, below));
        Scala.list(node.subqueries()).forEach(subquery -> noteReads(subquery, true));
    }

    /** Many commands plan the rows that they write as an ordinary query. */
    private static boolean runsWithinCommand() {
        return enclosing()
                .map(QueryExecution::logical)
                .anyMatch(outer -> outer instanceof Command && !(outer instanceof ExplainCommand));
    }

    /** The executions within which this thread plans. */
    private static Stream<QueryExecution> enclosing() {
        return Stream.of(SQLExecution.EXECUTION_ID_KEY(), SQLExecution.EXECUTION_ROOT_ID_KEY())
                .map(SparkSession.active().sparkContext()::getLocalProperty)
                .filter(Objects::nonNull)
                .map(id -> SQLExecution.getQueryExecution(Long.parseLong(id)))
                .filter(Objects::nonNull);
    }

    /** Whether the rows that it reads may be stored again. */
    boolean stores() {
        return stores;
    }

    /** The scans of that table whose files it replaces. */
    Stream<SourceScan<?>> rewritesOf(Source table) {
        return rewritten.stream().filter(scan -> scan.searchedTable().equals(Optional.of(table)));
    }

    /** A Delta scan lists all of its table's columns, whichever are read. */
    List<Attribute> columnsOf(LogicalPlan leaf) {
        return Scala.list(leaf.output()).stream()
                .filter(attribute -> read.contains(attribute.exprId()))
                .toList();
    }

    /** See {@link RuntimeFilters#scansThatNeedThem}. */
    boolean needsPruning(LogicalPlan plan) {
        return Scala.nodes(plan).anyMatch(needPruning::contains);
    }
}
