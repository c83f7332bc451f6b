package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An append to a keyed table replaces rows only if its writer has declared upserts. */
@Tag("slow")
class AppendedKeysTest extends WithJavaCatalog {
    private static final Schema SCHEMA = new Schema(
            Types.NestedField.required(1, "id", Types.IntegerType.get()),
            Types.NestedField.optional(2, "v", Types.StringType.get()));

    private final String name = "t" + UUID.randomUUID().toString().replace("-", "");
    private final TableIdentifier identifier = TableIdentifier.of("default", name);

    @ParameterizedTest
    @ValueSource(strings = {"none", "compact", "index", "index compact"})
    void aLiveKeyIsRefusedAndADeletedOnePasses(String steps) {
        Table table = create();
        var own = cluster.client.table(name);
        append(table, file(table, "old", 1, 2, 3));
        own.writer().delete("by key", List.<Object[]>of(new Object[] {2}));
        own.deleteWhere("by condition", "id", Match.in(List.of(3)));
        if (steps.contains("index")) {
            own.createIndex(IndexDefinition.of("id", "id")).awaitReady();
        }
        if (steps.contains("compact")) {
            own.compact();
        }
        own.writer().write("in the tail", List.<Object[]>of(new Object[] {4, "old"}));

        for (int live : new int[] {1, 4}) {
            assertThatThrownBy(() -> append(table, file(table, "new", 9), file(table, "new", 2, live)))
                    .isInstanceOf(BadRequestException.class)
                    .hasMessageContainingAll("(id=" + live + ")", "warehouse=upserts");
        }
        append(table, file(table, "new", 2, 3, 9));

        assertThat(rows()).containsExactlyInAnyOrder("[1, old]", "[2, new]", "[3, new]", "[4, old]", "[9, new]");
    }

    @Test
    void oneLiveKeyAmongManyIsFoundInALargeFile() {
        Table table = create();
        append(table, file(table, "old", IntStream.range(0, 100_000).toArray()));
        int[] others = IntStream.range(100_000, 200_000).toArray();

        assertThatThrownBy(() -> append(table, file(table, "new", others), file(table, "new", 99_999)))
                .hasMessageContaining("(id=99999)");
        append(table, file(table, "new", others));
    }

    @ParameterizedTest
    @ValueSource(strings = {"upserts", "writers,upserts", "upserts,manifests"})
    void aDeclaredUpsertReplacesWholeRows(String warehouse) throws IOException {
        Table table = create();
        append(table, file(table, "old", 1, 2));
        try (RESTCatalog client = connect(warehouse)) {
            Table upserted = client.loadTable(identifier);
            append(upserted, file(upserted, null, 1, 3));
        }
        assertThat(rows()).containsExactlyInAnyOrder("[1, null]", "[2, old]", "[3, null]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"default", "writers", "upserts"})
    void aKeyThatComesTwiceIsRefused(String warehouse) throws IOException {
        create();
        try (RESTCatalog client = connect(warehouse)) {
            Table table = client.loadTable(identifier);
            assertThatThrownBy(() -> append(table, file(table, "a", 1, 2, 1)))
                    .isInstanceOf(BadRequestException.class)
                    .hasMessageContaining("(id=1) more than once");
            assertThatThrownBy(() -> append(table, file(table, "a", 1, 2), file(table, "b", 3, 2)))
                    .hasMessageContaining("(id=2) more than once");
        }
        assertThat(rows()).isEmpty();
    }

    @Test
    void aTableIsNotCreatedFromRowsThatShareAKey() {
        Transaction creation = catalog.buildTable(identifier, SCHEMA)
                .withProperty("tidemark.key", "id")
                .createTransaction();
        append(creation.table(), file(creation.table(), "a", 1, 1));

        assertThatThrownBy(creation::commitTransaction).hasMessageContaining("more than once");
        assertThat(catalog.tableExists(identifier)).isFalse();
    }

    @Test
    void aRepeatedAppendIsNotRefusedForItsOwnKeys() {
        BaseTable table = (BaseTable) create();
        TableMetadata base = table.operations().current();
        Transaction staged = table.newTransaction();
        append(staged.table(), file(table, "once", 1));

        for (int copy = 0; copy < 2; copy++) {
            table.operations().commit(base, ((BaseTransaction) staged).currentMetadata());
        }

        assertThat(table.history()).hasSize(1);
        assertThat(rows()).containsExactly("[1, once]");
    }

    @Test
    void anOwnerWhoRefusesMissingColumnsHasEachNullDoubted() throws IOException {
        Table table = create();
        append(table, file(table, "kept", 1));
        cluster.client.table(name).allowMissingColumns(false);
        try (RESTCatalog client = connect("upserts")) {
            Table upserted = client.loadTable(identifier);
            assertThatThrownBy(() -> append(upserted, file(upserted, null, 1))).hasMessageContaining("[v]");
            DataFile mixed = StockClients.writeFile(upserted, List.of(new Object[] {1, null}, new Object[] {2, "b"}));
            assertThatThrownBy(() -> append(upserted, mixed)).hasMessageContaining("[v]");

            append(upserted, StockClients.writeFile(upserted, List.of(new Object[] {1, "a"}, new Object[] {2, null})));
        }
        append(table, file(table, null, 3));
        assertThat(rows()).containsExactlyInAnyOrder("[1, a]", "[2, null]", "[3, null]");
    }

    @Test
    void aWriterThatBeganUnderTheLastReleaseKeepsItsPartitionSpec() throws IOException {
        String cookie = "tidemark-read." + create().uuid().toString().substring(0, 8) + ".7.12=1";
        try (RESTCatalog client = StockClients.connect(cluster.url(0), Map.of("header.Cookie", cookie))) {
            for (int spec : new int[] {1_000_001, 1_000_007}) {
                Table table = (spec == 1_000_001 ? catalog : client).loadTable(identifier);
                DataFile written = file(table, "a", spec);
                append(
                        table,
                        DataFiles.builder(table.specs().get(spec))
                                .withPath(written.location())
                                .withFileSizeInBytes(written.fileSizeInBytes())
                                .withRecordCount(1)
                                .build());
            }
        }
        assertThat(rows()).hasSize(2);
    }

    private Table create() {
        return catalog.buildTable(identifier, SCHEMA)
                .withProperty("tidemark.key", "id")
                .create();
    }

    private List<String> rows() {
        return cluster.scan(name).stream().map(Object::toString).toList();
    }

    private static RESTCatalog connect(String warehouse) {
        return StockClients.connect(cluster.url(1), Map.of("warehouse", warehouse));
    }

    private static void append(Table table, DataFile... files) {
        AppendFiles append = table.newAppend();
        Arrays.stream(files).forEach(append::appendFile);
        append.commit();
    }

    private static DataFile file(Table table, @Nullable String value, int... ids) {
        return StockClients.writeFile(
                table,
                Arrays.stream(ids).mapToObj(id -> new Object[] {id, value}).toList());
    }
}
