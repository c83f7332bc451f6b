package io.tidemark.spark;

import io.tidemark.connector.EngineTable;
import io.tidemark.connector.Source;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.TableWritePrivilege;
import org.apache.spark.sql.delta.files.TahoeFileIndex;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.collection.immutable.Seq;

/** Finds the Iceberg or Delta table that a statement names. It goes by class names, so a format need not be installed. */
final class NamedTables {
    private NamedTables() {}

    /** @param toChange the table's catalog is then asked for the right to write it, which is the highest that Spark knows */
    static Optional<EngineTable> find(SparkSession session, Seq<String> name, boolean toChange) {
        UnresolvedRelation named = new UnresolvedRelation(name, CaseInsensitiveStringMap.empty(), false);
        if (toChange) {
            named = named.requireWritePrivileges(Scala.seq(List.of(TableWritePrivilege.values())));
        }
        LogicalPlan plan = Dataset.ofRows(session, named).queryExecution().analyzed();
        while (plan instanceof SubqueryAlias alias) {
            plan = alias.child();
        }
        Set<List<String>> fields = fieldsIn(plan.schema(), List.of()).collect(Collectors.toSet());
        if (plan instanceof DataSourceV2Relation relation
                && relation.table().getClass().getName().equals("org.apache.iceberg.spark.source.SparkTable")) {
            return Iceberg.tableOf(relation, fields);
        }
        if (plan instanceof LogicalRelation relation
                && relation.relation() instanceof HadoopFsRelation files
                && files.location().getClass().getName().startsWith("org.apache.spark.sql.delta.")) {
            return Optional.of(Delta.tableOf(relation, files, fields));
        }
        return Optional.empty();
    }

    private static Stream<List<String>> fieldsIn(DataType type, List<String> parent) {
        if (type instanceof StructType struct) {
            return Stream.of(struct.fields()).flatMap(field -> {
                List<String> path =
                        Stream.concat(parent.stream(), Stream.of(field.name())).toList();
                return Stream.concat(Stream.of(path), fieldsIn(field.dataType(), path));
            });
        }
        return type instanceof ArrayType list ? fieldsIn(list.elementType(), parent) : Stream.empty();
    }

    private static final class Iceberg {
        static Optional<EngineTable> tableOf(DataSourceV2Relation relation, Set<List<String>> fields) {
            if (!(((SparkTable) relation.table()).table() instanceof BaseTable table)) {
                return Optional.empty();
            }
            Identifier name = relation.identifier().get();
            return Optional.of(new EngineTable(
                    Source.iceberg(table.uuid().toString(), table.location()),
                    Stream.concat(Stream.of(name.namespace()), Stream.of(name.name()))
                            .toList(),
                    fields));
        }
    }

    private static final class Delta {
        static EngineTable tableOf(LogicalRelation relation, HadoopFsRelation files, Set<List<String>> fields) {
            TahoeFileIndex index = (TahoeFileIndex) files.location();
            return new EngineTable(
                    Source.delta(index.metadata().id(), index.path().toString()),
                    relation.catalogTable().isDefined()
                            ? List.of(
                                    relation.catalogTable().get().database(),
                                    relation.catalogTable().get().identifier().table())
                            : List.of(index.path().getName()),
                    fields);
        }
    }
}
