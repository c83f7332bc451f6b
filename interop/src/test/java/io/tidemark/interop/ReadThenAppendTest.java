package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Match;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of Iceberg Java appends after it has scanned the table, while another writer commits. */
@Tag("slow")
class ReadThenAppendTest extends WithJavaCatalog {
    private static final Schema SCHEMA = new Schema(
            Types.NestedField.optional(1, "id", Types.IntegerType.get()),
            Types.NestedField.optional(2, "v", Types.StringType.get()));
    private static final Map<String, String> KEYED = Map.of("tidemark.key", "id");
    /** The server reads only the first such header. */
    private static final Map<String, String> NO_COOKIES = Map.of("header.Cookie", "other=1");

    @Test
    void aStatementReplacesNoRowThatCameAfterItsRead() throws IOException {
        Table table = create("merged", KEYED);
        scan(table);
        otherWrites("merged", 1);
        otherWrites("merged", 2);
        cluster.client.table("merged").compact();
        assertThatThrownBy(() -> insert(table.newAppend(), table, 1))
                .isInstanceOf(BadRequestException.class)
                .hasMessageContaining("has written one of its keys");
        assertThat(cluster.scan("merged")).contains(List.of("1", "other"));

        insert(table.newAppend(), table, 1);
        assertThat(cluster.scan("merged")).contains(List.of("1", "own"));
    }

    @Test
    void otherKeysPassAndSoDoesAStatementThatOpensTheTableAgain() throws IOException {
        Table table = create("apart", KEYED);
        scan(table);
        otherWrites("apart", 1);
        insert(table.newAppend(), table, 2);

        scan(table);
        otherWrites("apart", 3);
        Table reopened = catalog.loadTable(name("apart"));
        insert(reopened.newAppend(), reopened, 3);
        assertThat(cluster.scan("apart")).contains(List.of("1", "other"), List.of("2", "own"), List.of("3", "own"));
    }

    @Test
    void noOtherStatementOfTheSessionEndsARead() throws IOException {
        Table table = create("shared", KEYED);
        DataFile first = rowOf(table, 1);
        DataFile second = rowOf(table, 1);
        scan(table);
        otherWrites("shared", 1);
        for (int id = 2; id < 12; id++) {
            scan(catalog.loadTable(name("shared")));
            insert(table.newAppend(), table, id);
        }
        for (DataFile merged : List.of(first, second)) {
            assertThatThrownBy(() -> commit(table.newAppend(), merged))
                    .hasMessageContaining("has written one of its keys");
        }
        assertThat(cluster.scan("shared")).contains(List.of("1", "other"));
    }

    @Test
    void statementsInTurnWriteOneKeyAgainAndAgain() throws IOException {
        Table table = create("turns", KEYED);
        insert(table.newAppend(), table, 0);
        scan(table);
        insert(table.newAppend(), table, 0);
        insert(table.newAppend(), table, 0);
        scan(table);
        insert(table.newAppend(), table, 0);
        assertThat(cluster.scan("turns")).containsExactly(List.of("0", "own"));
    }

    @Test
    void rowsFromBeforeTheSessionAreRestoredAtOnce() throws IOException {
        long earlier = create("restored", KEYED).currentSnapshot().snapshotId();
        otherWrites("restored", 0);
        try (RESTCatalog later = StockClients.connect(cluster.url(0), Map.of())) {
            Table table = later.loadTable(name("restored"));
            scan(table.newScan().useSnapshot(earlier));
            insert(table.newAppend(), table, 0);
        }
        assertThat(cluster.scan("restored")).containsExactly(List.of("0", "own"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "id_v"})
    void aSnapshotThatWasChosenBeforeALaterLoadCountsAlsoAfterAnotherStatementWasRefused(String columns)
            throws IOException {
        String name = "pinned_" + columns;
        Table table = create(name, KEYED);
        TableScan keys = table.newScan()
                .select(columns.split("_"))
                .useSnapshot(table.currentSnapshot().snapshotId());
        long chosen = table.currentSnapshot().sequenceNumber();
        otherWrites(name, 1);
        table.refresh();
        scan(keys);
        assertThatThrownBy(() -> insert(table.newAppend(), table, 1))
                .hasMessageContaining("has written one of its keys");
        scan(keys);
        assertThatThrownBy(() -> insert(table.newAppend(), table, 1)).hasMessageContaining(name + "@INSTANT");

        scan(catalog.loadTable(name(name + "@" + chosen)));
        insert(table.newAppend(), table, 1);
        assertThat(cluster.scan(name)).contains(List.of("1", "own"));
    }

    @Test
    void aScanOfAnEmptyTableCountsThoughItSendsNoRequest() throws IOException {
        catalog.buildTable(name("empty"), SCHEMA).withProperties(KEYED).create();
        Table table = catalog.loadTable(name("empty"));
        otherWrites("empty", 1);
        assertThatThrownBy(() -> insert(table.newAppend(), table, 1))
                .hasMessageContaining("has written one of its keys");
        assertThat(cluster.scan("empty")).containsExactly(List.of("1", "other"));

        Table apart =
                catalog.buildTable(name("first"), SCHEMA).withProperties(KEYED).create();
        otherWrites("first", 1);
        insert(apart.newAppend(), apart, 2);
    }

    @Test
    void aStatementWithNoCookiesReplacesNoRecentRowUnlessItOnlyWrites() throws IOException {
        create("hidden", KEYED);
        try (RESTCatalog stripped = StockClients.connect(cluster.url(0), NO_COOKIES)) {
            Table table = stripped.loadTable(name("hidden"));
            scan(table);
            otherWrites("hidden", 1);
            assertThatThrownBy(() -> insert(table.newAppend(), table, 1))
                    .isInstanceOf(BadRequestException.class)
                    .hasMessageContainingAll("cookie", "warehouse=writers");
            insert(table.newAppend(), table, 2);
        }
        assertThat(cluster.scan("hidden")).contains(List.of("1", "other"), List.of("2", "own"));

        Map<String, String> options = new HashMap<>(NO_COOKIES);
        options.put("warehouse", "writers");
        try (RESTCatalog writer = StockClients.connect(cluster.url(0), options)) {
            Table table = writer.loadTable(name("hidden"));
            insert(table.newAppend(), table, 1);
        }
        assertThat(cluster.scan("hidden")).contains(List.of("1", "own"));
    }

    @Test
    void aClientWithNoCookiesHearsOfOneCommitThatCameAfterItsCheck() throws IOException {
        create("unseen", Map.of());
        try (RESTCatalog stripped = StockClients.connect(cluster.url(0), NO_COOKIES)) {
            Table table = stripped.loadTable(name("unseen"));
            assertThatThrownBy(() -> insertJustAfterAnother(table, "unseen")).isInstanceOf(CommitFailedException.class);

            // Another commit overtakes each of its attempts.
            TableOperations operations = ((HasTableOperations) table).operations();
            AtomicInteger attempts = new AtomicInteger();
            TableOperations overtaken = (TableOperations) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {TableOperations.class}, (_, method, arguments) -> {
                        if (method.getName().equals("commit")) {
                            otherWrites("unseen", 10 + attempts.incrementAndGet());
                        }
                        try {
                            return method.invoke(operations, arguments);
                        } catch (InvocationTargetException e) {
                            throw e.getCause();
                        }
                    });
            insert(new BaseTable(overtaken, "unseen").newAppend(), table, 2);
            assertThat(attempts).hasValue(2);
        }
    }

    @Test
    void aClientThatPlansForItselfCannotTurnItsReportsOff() throws IOException {
        try (RESTCatalog quiet =
                StockClients.connect(cluster.url(0), Map.of("rest-metrics-reporting-enabled", "false"))) {
            assertThat(quiet.properties()).containsEntry("rest-metrics-reporting-enabled", "true");
        }
    }

    @ParameterizedTest
    @CsvSource({"manifests,spark", "streams,spark", "plain,spark", "default,presto"})
    void anEngineThatPlansForItselfMayHaveReadThoughNoReportCame(String warehouse, String engine) throws IOException {
        String name = "unreported_" + warehouse;
        create(name, KEYED);
        try (RESTCatalog reader = StockClients.connect(cluster.url(0), Map.of("warehouse", warehouse))) {
            Table table = reader.loadTable(name(name));
            otherWrites(name, 1);
            assertThatThrownBy(() -> insertAs(engine, table, 1)).hasMessageContaining("has written one of its keys");
            assertThat(cluster.scan(name)).contains(List.of("1", "other"));
            insertAs(engine, table, 1);
            insertAs(engine, table, 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"default,spark", "writers,presto"})
    void anInsertThatIsKnownToHaveReadNothingReplacesAnyRow(String warehouse, String engine) throws IOException {
        String name = "blind_" + warehouse;
        create(name, KEYED);
        try (RESTCatalog writer = StockClients.connect(cluster.url(0), Map.of("warehouse", warehouse))) {
            Table table = writer.loadTable(name(name));
            otherWrites(name, 1);
            insertAs(engine, table, 1);
        }
        assertThat(cluster.scan(name)).contains(List.of("1", "own"));
    }

    @ParameterizedTest
    @CsvSource({"manifests,0", "manifests,3", "streams,3", "plain,3"})
    void noOtherThreadOfSparkHidesAScanWhoseReportWasLost(String warehouse, int earlier) throws IOException {
        String name = "threads_" + warehouse + earlier;
        create(name, KEYED);
        try (RESTCatalog spark = StockClients.connect(cluster.url(0), Map.of("warehouse", warehouse))) {
            Table table = spark.loadTable(name(name));
            for (int statement = 0; statement < earlier; statement++) {
                insertAs("spark", table, 1);
            }
            DataFile merged = rowOf(table, 1);
            otherWrites(name, 1);
            insertAs("spark", table, 2);
            otherWrites(name, 3);
            insertAs("spark", spark.loadTable(name(name)), 3);

            assertThatThrownBy(() -> table.newAppend()
                            .appendFile(merged)
                            .set("engine-name", "spark")
                            .commit())
                    .hasMessageContaining("has written one of its keys");
            assertThat(cluster.scan(name)).contains(List.of("1", "other"), List.of("3", "own"));
            insertAs("spark", table, 1);
        }
    }

    @Test
    void eachOfTrinosStatementsIsJudgedFromItsOwnStart() throws IOException {
        create("overlapping", KEYED);
        Transaction stale = beginAsTrino("overlapping", 1);
        otherWrites("overlapping", 1);
        Transaction later = beginAsTrino("overlapping", 1);
        for (int id = 2; id < 8; id++) {
            beginAsTrino("overlapping", id).commitTransaction();
        }
        assertThatThrownBy(stale::commitTransaction).hasMessageContaining("has written one of its keys");
        assertThat(cluster.scan("overlapping")).contains(List.of("1", "other"));
        later.commitTransaction();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "key",
                "condition",
                "key_compact",
                "condition_compact",
                "compact_key_compact",
                "compact_condition"
            })
    void aStatementBringsBackNoRowThatWasDeletedAfterItsRead(String steps) throws IOException {
        String name = "deleted_" + steps;
        Table table = create(name, KEYED);
        insert(table.newAppend(), table, 1);
        insert(table.newAppend(), table, 2);
        var ours = cluster.client.table(name);
        ours.writer().delete("before", List.<Object[]>of(new Object[] {2}));
        table.refresh();
        scan(table);
        DataFile deletedSince = rowOf(table, 1);
        DataFile deletedBefore = rowOf(table, 2);
        for (String step : steps.split("_", -1)) {
            switch (step) {
                case "key" -> ours.writer().delete("since", List.<Object[]>of(new Object[] {1}));
                case "condition" -> ours.deleteWhere("since", "id", Match.in(List.of(1)));
                default -> ours.compact();
            }
        }
        assertThatThrownBy(() -> commit(table.newAppend(), deletedSince))
                .hasMessageContaining("has deleted one of its keys");
        commit(table.newAppend(), deletedBefore);
        assertThat(cluster.scan(name)).containsExactlyInAnyOrder(List.of("0", "own"), List.of("2", "own"));
    }

    @Test
    void aTableCanForbidEveryCommitSinceTheRead() throws IOException {
        Table table = create("strict", Map.of("tidemark.rebase-appends", "false"));
        scan(table);
        otherWrites("strict", 1);
        assertThatThrownBy(() -> insert(table.newAppend(), table, 2)).isInstanceOf(BadRequestException.class);
    }

    @Test
    void aClientThatMayCheckItsReadHearsOfACommitThatCameAfterItsCheck() throws IOException {
        Table table = create("checked", Map.of());
        scan(table);
        assertThatThrownBy(() -> insertJustAfterAnother(table, "checked")).isInstanceOf(CommitFailedException.class);
        // It goes on though it has now seen that commit, so it checks nothing, and a busy table must not starve it.
        insertJustAfterAnother(table, "checked");
        assertThat(cluster.scan("checked")).containsOnlyOnce(List.of("2", "own"));
    }

    private static void insertJustAfterAnother(Table table, String name) throws IOException {
        TableOperations operations = ((HasTableOperations) table).operations();
        TableMetadata base = operations.refresh();
        Transaction staged = table.newTransaction();
        insert(staged.newAppend(), table, 2);
        otherWrites(name, 1);
        operations.commit(base, ((BaseTransaction) staged).currentMetadata());
    }

    private static Table create(String name, Map<String, String> properties) throws IOException {
        Table table = catalog.buildTable(name(name), SCHEMA)
                .withProperties(properties)
                .create();
        insert(table.newAppend(), table, 0);
        return table;
    }

    private static void scan(Table table) throws IOException {
        scan(table.newScan());
    }

    private static void scan(TableScan scan) throws IOException {
        try (var tasks = scan.planFiles()) {
            assertThat(tasks).isNotEmpty();
        }
    }

    private static void insert(AppendFiles append, Table table, int id) {
        commit(append, rowOf(table, id));
    }

    private static void insertAs(String engine, Table table, int id) {
        table.newAppend()
                .appendFile(rowOf(table, id))
                .set("engine-name", engine)
                .commit();
    }

    private static Transaction beginAsTrino(String name, int id) {
        Table table = catalog.loadTable(name(name));
        Transaction insert = table.newTransaction();
        insert.newAppend()
                .appendFile(rowOf(table, id))
                .set("trino_query_id", "q")
                .commit();
        return insert;
    }

    private static DataFile rowOf(Table table, int id) {
        return StockClients.writeFile(table, List.<Object[]>of(new Object[] {id, "own"}));
    }

    private static void commit(AppendFiles append, DataFile file) {
        append.appendFile(file).set("engine-name", "sql").commit();
    }

    private static void otherWrites(String name, int id) throws IOException {
        try (RESTCatalog other = StockClients.connect(cluster.url(1), Map.of())) {
            Table table = other.loadTable(name(name));
            table.newAppend()
                    .appendFile(StockClients.writeFile(table, List.<Object[]>of(new Object[] {id, "other"})))
                    .commit();
        }
    }

    private static TableIdentifier name(String table) {
        return TableIdentifier.of("default", table);
    }
}
