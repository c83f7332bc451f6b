package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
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
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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
    private static final String LIVE_KEY = "the table has a row with the key (id=1)";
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
                .hasMessageContaining(LIVE_KEY);
        assertThat(cluster.scan("merged")).contains(List.of("1", "other"));

        insert(table.newAppend(), table, 3);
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
            assertThatThrownBy(() -> commit(table.newAppend(), merged)).hasMessageContaining(LIVE_KEY);
        }
        assertThat(cluster.scan("shared")).contains(List.of("1", "other"));
    }

    @Test
    void aSnapshotThatWasChosenBeforeALaterLoadHidesNoRow() throws IOException {
        Table table = create("pinned", KEYED);
        TableScan keys = table.newScan().useSnapshot(table.currentSnapshot().snapshotId());
        otherWrites("pinned", 1);
        table.refresh();
        for (int statement = 0; statement < 2; statement++) {
            scan(keys);
            assertThatThrownBy(() -> insert(table.newAppend(), table, 1)).hasMessageContaining(LIVE_KEY);
        }
    }

    @Test
    void aScanOfAnEmptyTableCountsThoughItSendsNoRequest() throws IOException {
        catalog.buildTable(name("empty"), SCHEMA).withProperties(KEYED).create();
        Table table = catalog.loadTable(name("empty"));
        otherWrites("empty", 1);
        assertThatThrownBy(() -> insert(table.newAppend(), table, 1)).hasMessageContaining(LIVE_KEY);
        assertThat(cluster.scan("empty")).containsExactly(List.of("1", "other"));

        Table apart =
                catalog.buildTable(name("first"), SCHEMA).withProperties(KEYED).create();
        otherWrites("first", 1);
        insert(apart.newAppend(), apart, 2);
    }

    @Test
    void aStatementWithNoCookiesReplacesNoRow() throws IOException {
        create("hidden", KEYED);
        try (RESTCatalog stripped = StockClients.connect(cluster.url(0), NO_COOKIES)) {
            Table table = stripped.loadTable(name("hidden"));
            scan(table);
            otherWrites("hidden", 1);
            assertThatThrownBy(() -> insert(table.newAppend(), table, 1))
                    .isInstanceOf(BadRequestException.class)
                    .hasMessageContaining(LIVE_KEY);
            insert(table.newAppend(), table, 2);
        }
        assertThat(cluster.scan("hidden")).contains(List.of("1", "other"), List.of("2", "own"));
    }

    @Test
    void aClientWithNoCookiesHearsOfOneCommitThatCameAfterItsCheck() throws IOException {
        create("unseen", Map.of());
        try (RESTCatalog stripped = StockClients.connect(cluster.url(0), NO_COOKIES)) {
            Table table = stripped.loadTable(name("unseen"));
            assertThatThrownBy(() -> insertJustAfterAnother(table, "unseen")).isInstanceOf(CommitFailedException.class);

            assertThat(attemptsIfEachIsOvertaken(table, "unseen")).isEqualTo(2);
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
    @CsvSource({"manifests,spark", "streams,spark", "plain,spark", "default,presto", "default,spark", "writers,presto"})
    void anEngineReplacesNoRowThoughNoReportCame(String warehouse, String engine) throws IOException {
        String name = "unreported_" + warehouse + engine;
        create(name, KEYED);
        try (RESTCatalog reader = StockClients.connect(cluster.url(0), Map.of("warehouse", warehouse))) {
            Table table = reader.loadTable(name(name));
            otherWrites(name, 1);
            assertThatThrownBy(() -> insertAs(engine, table, 1)).hasMessageContaining(LIVE_KEY);
            assertThat(cluster.scan(name)).contains(List.of("1", "other"));
            insertAs(engine, table, 2);
        }
    }

    @Test
    void noLaterStatementOfTrinosLetsAStaleOnePass() throws IOException {
        create("overlapping", KEYED);
        Transaction stale = beginAsTrino("overlapping", 1);
        otherWrites("overlapping", 1);
        for (int id = 2; id < 8; id++) {
            beginAsTrino("overlapping", id).commitTransaction();
        }
        assertThatThrownBy(stale::commitTransaction).hasMessageContaining(LIVE_KEY);
        assertThat(cluster.scan("overlapping")).contains(List.of("1", "other"));
    }

    @Test
    void aTableCanForbidEveryCommitSinceTheRead() throws IOException {
        Table table = create("strict", Map.of("tidemark.rebase-appends", "false"));
        scan(table);
        otherWrites("strict", 1);
        assertThatThrownBy(() -> insert(table.newAppend(), table, 2)).isInstanceOf(BadRequestException.class);
    }

    @Test
    void noOtherStatementOfTheSessionHidesACommitFromATableThatForbidsIt() throws IOException {
        Table table = create("busy", Map.of("tidemark.rebase-appends", "false"));
        DataFile merged = rowOf(table, 1);
        scan(table);
        for (int id = 1; id < 20; id++) {
            scan(catalog.loadTable(name("busy"))
                    .newScan()
                    .useSnapshot(table.currentSnapshot().snapshotId()));
            insertAs("spark", table, id);
        }
        assertThatThrownBy(() -> commitAs("spark", table, merged)).hasMessageContaining("another writer has committed");
        insertAs("spark", table, 20);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            upserts           | spark | key
            default           | spark | key
            writers,upserts   | spark | condition
            upserts,files     | spark | key compact
            upserts           | spark | index condition compact
            upserts           | trino | key
            """)
    void aStatementBringsBackNoRowThatWasDeletedAfterItsRead(String warehouse, String engine, String steps)
            throws IOException {
        String name = ("revived " + warehouse + engine + steps).replaceAll("[ ,]", "_");
        create(name, KEYED);
        var own = cluster.client.table(name);
        otherWrites(name, 1);
        if (steps.contains("index")) {
            own.createIndex(IndexDefinition.of("id", "id")).awaitReady();
        }
        try (RESTCatalog session = StockClients.connect(cluster.url(0), Map.of("warehouse", warehouse))) {
            Table table = session.loadTable(name(name));
            DataFile revived = rowOf(table, 1);
            DataFile replacing = rowOf(table, 0);
            Transaction ofTrino = table.newTransaction();
            if (engine.equals("trino")) {
                commitAs(engine, ofTrino.table(), revived);
            } else {
                scan(table);
            }
            own.writer().write("replaced", List.<Object[]>of(new Object[] {0, "other"}));
            if (steps.contains("key")) {
                own.writer().delete("deleted", List.<Object[]>of(new Object[] {1}));
            } else {
                own.deleteWhere("deleted", "id", Match.in(List.of(1)));
            }
            if (steps.contains("compact")) {
                own.compact();
            }
            // Another statement of the session.
            insertAs("spark", session.loadTable(name(name)), 2);

            assertThatThrownBy(
                            engine.equals("trino")
                                    ? ofTrino::commitTransaction
                                    : () -> commitAs(engine, table, revived))
                    .isInstanceOf(BadRequestException.class)
                    .hasMessageContaining("bring back the row with the key (id=1)");
            if (warehouse.contains("upserts")) {
                commitAs(engine, table, replacing);
                assertThat(cluster.scan(name)).containsExactlyInAnyOrder(List.of("0", "own"), List.of("2", "own"));
            }
            insertAs(engine, session.loadTable(name(name)), 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"upserts,spark", "'writers,upserts',trino"})
    void aJobThatOnlyWritesMayWriteAKeyThatIsDeletedMeanwhile(String warehouse, String engine) throws IOException {
        String name = "blind_" + engine;
        create(name, KEYED);
        try (RESTCatalog session = StockClients.connect(cluster.url(0), Map.of("warehouse", warehouse))) {
            Transaction insert = session.loadTable(name(name)).newTransaction();
            insertAs(engine, insert.table(), 0);
            cluster.client.table(name).writer().delete("deleted", List.<Object[]>of(new Object[] {0}));
            insert.commitTransaction();
        }
        assertThat(cluster.scan(name)).containsExactly(List.of("0", "own"));
    }

    /** Spark empties its cache when it commits, and a refusal has told its user to. */
    @ParameterizedTest
    @CsvSource({"upserts,spark,true", "default,spark,true", "'writers,upserts',spark,false", "upserts,trino,false"})
    void sparkMayHaveCachedAnyScanSinceItsLastCommit(String warehouse, String engine, boolean refused)
            throws IOException {
        String name = ("cached_" + warehouse + engine).replace(',', '_');
        create(name, KEYED);
        otherWrites(name, 1);
        var writer = cluster.client.table(name).writer();
        try (RESTCatalog session = StockClients.connect(cluster.url(0), Map.of("warehouse", warehouse))) {
            scan(session.loadTable(name(name)));
            writer.delete("first", List.<Object[]>of(new Object[] {0}));
            scan(session.loadTable(name(name)));
            otherWrites(name, 2);
            if (refused) {
                assertThatThrownBy(() -> insertAs(engine, session.loadTable(name(name)), 0))
                        .hasMessageContaining("bring back the row with the key (id=0)");
            }
            insertAs(engine, session.loadTable(name(name)), 0);

            scan(session.loadTable(name(name)));
            writer.delete("second", List.<Object[]>of(new Object[] {1}));
            insertAs(engine, session.loadTable(name(name)), 3);
            insertAs(engine, session.loadTable(name(name)), 1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"altered", "refused"})
    void sparkKeepsItsCacheThroughAnAlterationOrAnotherRefusal(String name) throws IOException {
        create(name, KEYED);
        otherWrites(name, 1);
        try (RESTCatalog session = StockClients.connect(cluster.url(0), Map.of())) {
            scan(session.loadTable(name(name)));
            cluster.client.table(name).writer().delete("deleted", List.<Object[]>of(new Object[] {0}));
            Table table = session.loadTable(name(name));
            if (name.equals("altered")) {
                table.updateProperties().set("team", "parcels").commit();
            } else {
                assertThatThrownBy(() -> insertAs("spark", table, 1)).hasMessageContaining("(id=1)");
            }

            assertThatThrownBy(() -> insertAs("spark", session.loadTable(name(name)), 0))
                    .hasMessageContaining("bring back the row with the key (id=0)");
            insertAs("spark", session.loadTable(name(name)), 0);
        }
    }

    @Test
    void aRestoreByTimeTravelPassesWhenItIsRunAgain() throws IOException {
        long before = create("restored", KEYED).currentSnapshot().snapshotId();
        cluster.client.table("restored").writer().delete("deleted", List.<Object[]>of(new Object[] {0}));
        ThrowingCallable restore = () -> {
            Table table = catalog.loadTable(name("restored"));
            scan(table.newScan().useSnapshot(before));
            insertAs("spark", table, 0);
        };
        assertThatThrownBy(restore).hasMessageContaining("Run the statement again");
        assertThatCode(restore).doesNotThrowAnyException();
    }

    @Test
    void aClientThatMayCheckItsReadHearsOfACommitThatCameAfterItsCheck() throws IOException {
        Table table = create("checked", Map.of());
        scan(table);
        assertThatThrownBy(() -> insertJustAfterAnother(table, "checked")).isInstanceOf(CommitFailedException.class);
        // It goes on though it has now seen that commit, so it checks nothing, and a busy table must not starve it.
        assertThat(attemptsIfEachIsOvertaken(table, "checked")).isEqualTo(2);
        assertThat(cluster.scan("checked")).containsOnlyOnce(List.of("2", "own"));
    }

    @Test
    void aStatementOfAWriterNeedsOneAttempt() throws IOException {
        create("writing", Map.of());
        try (RESTCatalog writer = StockClients.connect(cluster.url(0), Map.of("warehouse", "writers"))) {
            assertThat(attemptsIfEachIsOvertaken(writer.loadTable(name("writing")), "writing"))
                    .isEqualTo(1);
        }
    }

    private static int attemptsIfEachIsOvertaken(Table table, String name) {
        TableOperations operations = ((HasTableOperations) table).operations();
        AtomicInteger attempts = new AtomicInteger();
        TableOperations overtaken = (TableOperations) Proxy.newProxyInstance(
                Table.class.getClassLoader(), new Class<?>[] {TableOperations.class}, (_, method, arguments) -> {
                    if (method.getName().equals("commit")) {
                        otherWrites(name, 10 + attempts.incrementAndGet());
                    }
                    try {
                        return method.invoke(operations, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        insert(new BaseTable(overtaken, name).newAppend(), table, 2);
        return attempts.get();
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
        commitAs(engine, table, rowOf(table, id));
    }

    private static void commitAs(String engine, Table table, DataFile file) {
        table.newAppend().appendFile(file).set("engine-name", engine).commit();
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
