package io.tidemark.spark;

import io.tidemark.client.IndexDefinition;
import io.tidemark.connector.EngineTable;
import io.tidemark.connector.SqlIndexes;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.UnresolvedTable;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.logical.CreateIndex;
import org.apache.spark.sql.catalyst.plans.logical.DropIndex;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.execution.command.LeafRunnableCommand;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.Enumeration;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** {@code CREATE INDEX}, {@code DROP INDEX} or {@code SHOW INDEXES}. Spark itself runs those on tables of other sources. */
final class IndexCommand extends LogicalPlan implements LeafRunnableCommand {
    private static final String INCLUDE = "include";
    private static final String RATE = "max_rows_per_second";

    private final Seq<String> table;
    private final @Nullable LogicalPlan change;
    private final Seq<Attribute> output;

    private IndexCommand(Seq<String> table, @Nullable LogicalPlan change) {
        this.table = table;
        this.change = change;
        StructType columns = new StructType();
        for (SqlIndexes.Heading heading : change == null ? SqlIndexes.HEADINGS : List.<SqlIndexes.Heading>of()) {
            columns = columns.add(heading.name(), heading.isText() ? DataTypes.StringType : DataTypes.LongType);
        }
        output = Scala.seq(List.<Attribute>copyOf(Scala.list(DataTypeUtils.toAttributes(columns))));
    }

    static LogicalPlan showing(Seq<String> table) {
        return new IndexCommand(table, null);
    }

    static LogicalPlan inPlaceOf(LogicalPlan parsed) {
        return (parsed instanceof CreateIndex || parsed instanceof DropIndex)
                        && parsed.children().head() instanceof UnresolvedTable table
                ? new IndexCommand(table.multipartIdentifier(), parsed)
                : parsed;
    }

    @Override
    public Seq<Row> run(SparkSession caller) {
        var session = (org.apache.spark.sql.classic.SparkSession) caller;
        Optional<EngineTable> found = NamedTables.find(session, table, change != null);
        if (found.isEmpty()) {
            if (change == null) {
                throw new IllegalArgumentException(
                        "Cannot show the indexes of " + table.mkString(".") + ": it is no Iceberg or Delta table");
            }
            return Scala.seq(Dataset.ofRows(session, change).collectAsList());
        }
        try (SqlIndexes indexes =
                Settings.ofStatements(session.sessionState().conf()).client().indexesOf(found.get())) {
            if (change instanceof CreateIndex create) {
                indexes.create(definitionOf(create), create.ignoreIfExists());
            } else if (change instanceof DropIndex drop) {
                indexes.drop(drop.indexName(), drop.ignoreIfNotExists());
            } else {
                return Scala.seq(indexes.list().stream()
                        .map(row -> RowFactory.create(row.toArray()))
                        .toList());
            }
            return Scala.seq(List.of());
        }
    }

    private static IndexDefinition definitionOf(CreateIndex create) {
        Map<String, String> options = new TreeMap<>();
        CollectionConverters.asJava(create.properties())
                .forEach((name, value) -> options.put(name.toLowerCase(Locale.ROOT), value));
        String include = options.remove(INCLUDE);
        String rate = options.remove(RATE);
        if (!options.isEmpty()
                || Scala.list(create.columns()).stream()
                        .anyMatch(term -> term._2().nonEmpty())) {
            throw new IllegalArgumentException(
                    "Invalid options: an index takes " + INCLUDE + " and " + RATE + ", and its columns take none");
        }
        if (rate != null && !rate.matches("\\d{1,18}")) {
            throw new IllegalArgumentException("Invalid " + RATE + " '" + rate + "': expected a whole number");
        }
        return SqlIndexes.definition(
                create.indexName(),
                Scala.list(create.columns()).stream()
                        .map(term -> term._1().name().mkString("."))
                        .toList(),
                include == null
                        ? List.of()
                        : Stream.of(include.split(",")).map(String::strip).toList(),
                create.indexType(),
                rate == null ? null : Long.valueOf(rate));
    }

    @Override
    public Seq<Attribute> output() {
        return output;
    }

    @Override
    public Seq<LogicalPlan> children() {
        return Scala.seq(List.of());
    }

    @Override
    public LogicalPlan withNewChildrenInternal(IndexedSeq<LogicalPlan> none) {
        return this;
    }

    @Override
    public Seq<Enumeration.Value> nodePatterns() {
        return Scala.seq(List.of(TreePattern.COMMAND()));
    }

    /** Scala's trait would set what {@link #nodePatterns} gives. */
    @Override
    public void org$apache$spark$sql$catalyst$plans$logical$Command$_setter_$nodePatterns_$eq(
            Seq<Enumeration.Value> patterns) {}

    /** Spark would copy it by its constructor and its elements, and it never changes. */
    @Override
    public LogicalPlan clone() {
        return this;
    }

    @Override
    public int productArity() {
        return 1;
    }

    @Override
    public Object productElement(int place) {
        return table.mkString(".");
    }

    @Override
    public boolean canEqual(Object other) {
        return other instanceof IndexCommand;
    }
}
