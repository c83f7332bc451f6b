package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.iceberg.follow.CatalogPlaces;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.interop.source.SourceFiles;
import io.tidemark.minio.MinioServer;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.state.SourceName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.hadoop.hive.metastore.api.GetTableRequest;
import org.apache.hadoop.hive.metastore.api.GetTableResult;
import org.apache.hadoop.hive.metastore.api.NoSuchObjectException;
import org.apache.hadoop.hive.metastore.api.StorageDescriptor;
import org.apache.hadoop.hive.metastore.api.ThriftHiveMetastore;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TBinaryProtocol;
import org.apache.thrift.protocol.TMessage;
import org.apache.thrift.protocol.TMessageType;
import org.apache.thrift.transport.TSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stand-ins for Glue, S3 Tables, a Hive metastore and a catalog that vends credentials. */
@Tag("slow")
class RealCatalogsTest {
    private static final Schema SCHEMA = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()));

    @TempDir
    static Path folder;

    private static final Deque<AutoCloseable> started = new ArrayDeque<>();
    private static MinioServer ownS3;
    private static MinioServer otherS3;
    private static RestCatalogServer catalog;
    private static TestCluster cluster;
    private static volatile Table source;

    @BeforeAll
    static void start() throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        started.push(ownS3 = MinioServer.start(folder.resolve("own")));
        started.push(otherS3 = MinioServer.start(folder.resolve("other")));
        started.push(
                catalog = new RestCatalogServer(
                        folder.resolve("catalog"), folder.resolve("lake").toString()));
        HttpServer glue = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", RealCatalogsTest::answerAsGlue);
        glue.start();
        started.push(() -> glue.stop(0));
        ServerSocket hive = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        started.push(hive);
        Thread.ofVirtual().start(() -> answerAsHive(hive));
        Map<String, String> catalogs = Map.of(
                "glue",
                        "type=glue\nglue.endpoint=http://127.0.0.1:"
                                + glue.getAddress().getPort(),
                "hive", "type=hive\nuri=thrift://127.0.0.1:" + hive.getLocalPort(),
                "plain", "type=rest\nuri=" + catalog.uri(),
                "trusted",
                        "type=rest\ntidemark.allow-places=true\nheader.X-Follower=true\nrest.auth.type=sigv4\nrest.signing-name=s3tables\nrest.signing-region=us-east-1\nuri="
                                + catalog.uri());
        for (String name : catalogs.keySet()) {
            Files.writeString(folder.resolve(name), catalogs.get(name) + "\nclient.region=us-east-1");
        }
        started.push(
                cluster = new TestCluster(folder, "cluster", options -> {
                    catalogs.keySet().forEach(name -> options.catalog(name, folder.resolve(name)));
                    return options.store(ownS3.createBucket("tidemark").toString())
                            .environment(ownS3.environment());
                }));
    }

    @AfterAll
    static void stop() throws Exception {
        for (AutoCloseable one : started) {
            one.close();
        }
    }

    @AfterEach
    void dropTables() {
        cluster.client.tableNames().forEach(name -> cluster.client.table(name).drop());
        catalog.vend(Map.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"glue", "hive"})
    void aMetastoreNeedsNoFurtherJars(String kind) {
        create(kind, folder.resolve("lake/" + kind).toString(), ownS3);
        assertThatThrownBy(() -> cluster.client.follow("t", kind, "db.absent", null))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
        cluster.client.follow("t", kind, "db." + kind, null);
        appendAndFind();
    }

    @Test
    void aNameInGlueMayHaveAHyphen() {
        create("with-hyphen", folder.resolve("lake/with-hyphen").toString(), ownS3);
        cluster.client.follow("t", "glue", "db.with-hyphen", null);
        assertThat(cluster.scan("t")).hasSize(1);
    }

    @Test
    void glueTellsAnAbsentTableFromOneThatCannotBeFollowed() {
        create("deep", folder.resolve("lake/deep").toString(), ownS3);
        assertThatThrownBy(() -> cluster.client.follow("t", "glue", "db.other.deep", null))
                .hasMessageContaining("database.table")
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID);
        assertThatThrownBy(() -> cluster.client.follow("t", "glue", "db.csv", null))
                .hasMessageContaining("not an Iceberg table")
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID);
    }

    @Test
    void anAbsentTableInGlueMayBeNamedLikeATableOfMetadata() {
        assertThatThrownBy(() -> cluster.client.follow("t", "glue", "db.history", null))
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
    }

    @Test
    void eachFileIsReadWithTheCredentialsOfItsLongestPrefix() {
        otherS3.createBucket("divided");
        create("divided", "s3://divided/t", otherS3);
        Map<String, String> revoked = new HashMap<>(access(otherS3));
        revoked.put("s3.access-key-id", "revoked");
        catalog.vend(Map.of(
                "storage-credentials",
                List.of(
                        Map.of("prefix", "s3://divided/t/data", "config", access(otherS3)),
                        Map.of("prefix", "s3://divided/t", "config", revoked),
                        Map.of("prefix", "s3://divided/t/metadata/", "config", access(otherS3)))));
        cluster.client.follow("t", "trusted", "db.divided", null);
        appendAndFind();
    }

    @Test
    void aNewBucketThatATrustedCatalogNamesNeedsNoRestartAndIsNotOpenToImports() {
        ownS3.createBucket("new--table-s3");
        create("tables", "s3://new--table-s3", ownS3);
        assertThatThrownBy(() -> cluster.client.follow("t", "plain", "db.tables", null))
                .hasMessageContaining("--allow");
        cluster.client.follow("t", "trusted", "db.tables", null);
        appendAndFind();
        assertThatThrownBy(() -> cluster.client.follow("u", "plain", "db.tables", null))
                .hasMessageContaining("--allow");
        assertThat(catalog.lastAuthorizationOfAFollower())
                .startsWith("AWS4-HMAC-SHA256")
                .contains("/s3tables/");
        String file = source.currentSnapshot()
                .addedDataFiles(source.io())
                .iterator()
                .next()
                .location();
        assertThatThrownBy(() -> cluster.command("import", "copy", file)).hasMessageContaining("--allow");
    }

    @Test
    void aPathForDataThatIsNoLongerNamedCanBeReadOnlyInsideTheTablesLocation() {
        ownS3.createBucket("paths");
        create("paths", "s3://paths/t", ownS3);
        cluster.client.follow("t", "trusted", "db.paths", null);
        List<DataFile> files = new ArrayList<>();
        for (String path : List.of("s3://paths/t/inside", "s3://paths/outside")) {
            source.updateProperties().set("write.data.path", path).commit();
            files.add(new SourceFiles(source).data(List.<Object[]>of(new Object[] {2L})));
            assertThat(cluster.scan("t")).hasSize(1);
        }
        source.updateProperties().remove("write.data.path").commit();

        source.newAppend().appendFile(files.getFirst()).commit();
        assertThat(cluster.scan("t")).hasSize(2);
        source.newAppend().appendFile(files.getLast()).commit();
        assertThatThrownBy(() -> cluster.scan("t")).hasMessageContainingAll("s3://paths/outside", "--allow");
    }

    @Test
    void aTrustedCatalogCannotNameTheClustersOwnFolders() {
        create("inside", "s3://tidemark/tables/inside", ownS3);
        assertThatThrownBy(() -> cluster.client.follow("t", "trusted", "db.inside", null))
                .hasMessageContaining("writes and cleans");
    }

    @ParameterizedTest
    @CsvSource({"inner, /t, /t/v2", "outer, /t/data, /t"})
    void aWorkerDoesWithoutADroppedTablesCredentials(String bucket, String first, String second) throws IOException {
        otherS3.createBucket(bucket);
        withPlacesOfAServerAndAWorker((server, worker) -> {
            catalog.vend(Map.of("config", revokedAccess()));
            String denied = fileOfNewTable(bucket + "1", "s3://" + bucket + first, server);
            assertThatThrownBy(() -> worker.get(denied)).hasMessageContaining(denied);
            try (RESTCatalog lake = StockClients.connect("lake", catalog.uri(), Map.of())) {
                lake.dropTable(TableIdentifier.of("db", bucket + "1"), false);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            catalog.vend(Map.of("config", access(otherS3)));
            String file = fileOfNewTable(bucket + "2", "s3://" + bucket + second, server);
            await().ignoreExceptions().until(() -> worker.get(file).length > 0);
        });
    }

    @Test
    void aDenialOfVendedCredentialsNamesItsFileAsThatOfOwnOnesDoes() throws IOException {
        otherS3.createBucket("denying");
        catalog.vend(Map.of("config", revokedAccess()));
        withPlacesOfAServerAndAWorker((server, worker) -> {
            String file = fileOfNewTable("denying", "s3://denying/t", server);
            assertThatThrownBy(() -> worker.get(file))
                    .isInstanceOf(DamagedObjectException.class)
                    .hasMessageContaining("denied");
        });
    }

    @Test
    void vendedCredentialsReachEveryNodeAndAreRenewedWhenTheyFail() {
        otherS3.createBucket("closed");
        create("vended", "s3://closed/t", otherS3);
        Map<String, String> revoked = new HashMap<>(access(otherS3));
        revoked.put("s3.access-key-id", "revoked");
        catalog.vend(Map.of("config", revoked));
        assertThatThrownBy(() -> cluster.client.follow("t", "trusted", "db.vended", null))
                .hasMessageContaining("s3://closed/t");
        catalog.vend(Map.of(
                "storage-credentials",
                List.of(
                        Map.of("prefix", "s3://closed/t", "config", access(otherS3)),
                        Map.of("prefix", "s3://", "config", revoked))));
        await().ignoreExceptions().until(() -> cluster.client.follow("t", "trusted", "db.vended", null) != null);
        appendAndFind();
    }

    private static void withPlacesOfAServerAndAWorker(BiConsumer<CatalogPlaces, CatalogPlaces> test)
            throws IOException {
        var catalogs = Map.of("trusted", Map.of("type", "rest", "uri", catalog.uri(), "tidemark.allow-places", "true"));
        ImportPolicy none = new ImportPolicy(List.of(), List.of());
        try (SystemScheduler scheduler = new SystemScheduler();
                FolderStore store = new FolderStore(Files.createTempDirectory(folder, "notes"));
                CatalogPlaces server = new CatalogPlaces(store, catalogs, none, scheduler);
                CatalogPlaces worker = new CatalogPlaces(store, catalogs, none, scheduler)) {
            test.accept(server, worker);
        }
    }

    private static String fileOfNewTable(String name, String location, CatalogPlaces server) {
        create(name, location, otherS3);
        server.note(
                new SourceName("trusted", "db." + name),
                ((HasTableOperations) source).operations().current());
        return source.currentSnapshot()
                .addedDataFiles(source.io())
                .iterator()
                .next()
                .location();
    }

    private static Map<String, String> revokedAccess() {
        Map<String, String> revoked = new HashMap<>(access(otherS3));
        revoked.put("s3.access-key-id", "revoked");
        return revoked;
    }

    private static void appendAndFind() {
        var index = cluster.client.table("t").createIndex(IndexDefinition.of("id", "id"));
        index.awaitReady();
        append(2);
        assertThat(index.count(Match.equalTo(2L), Read.latest()).count()).isOne();
        assertThat(cluster.scan("t")).containsExactlyInAnyOrder(List.of("1"), List.of("2"));
        assertThat(index.verify().exact()).isTrue();
    }

    private static void create(String name, String location, MinioServer s3) {
        Map<String, String> properties = new HashMap<>(access(s3));
        properties.put("uri", catalog.uri());
        properties.put(
                "io-impl",
                location.startsWith("s3:") ? "org.apache.iceberg.aws.s3.S3FileIO" : LocalFileIO.class.getName());
        RESTCatalog writers = new RESTCatalog();
        writers.initialize("lake", properties);
        started.push(writers);
        source = writers.buildTable(TableIdentifier.of("db", name), SCHEMA)
                .withLocation(location)
                .create();
        append(1);
    }

    private static void append(long id) {
        source.newAppend()
                .appendFile(new SourceFiles(source).data(List.<Object[]>of(new Object[] {id})))
                .commit();
    }

    private static Map<String, String> access(MinioServer s3) {
        return Map.of(
                "s3.endpoint",
                s3.endpoint().toString(),
                "s3.path-style-access",
                "true",
                "client.region",
                "us-east-1",
                "s3.access-key-id",
                s3.environment().get("AWS_ACCESS_KEY_ID"),
                "s3.secret-access-key",
                s3.environment().get("AWS_SECRET_ACCESS_KEY"));
    }

    private static Map<String, String> parameters() {
        return Map.of(
                "table_type",
                "ICEBERG",
                "metadata_location",
                ((HasTableOperations) source).operations().current().metadataFileLocation());
    }

    private static void answerAsGlue(HttpExchange exchange) throws IOException {
        try (exchange) {
            ObjectMapper json = new ObjectMapper();
            String name = json.readTree(exchange.getRequestBody()).path("Name").asText();
            boolean absent = List.of("absent", "history").contains(name);
            exchange.sendResponseHeaders(absent ? 400 : 200, 0);
            json.writeValue(
                    exchange.getResponseBody(),
                    absent
                            ? Map.of("__type", "EntityNotFoundException")
                            : Map.of("Table", Map.of("Parameters", name.equals("csv") ? Map.of() : parameters())));
        }
    }

    /** Hive's own classes read the call and write the reply. */
    private static void answerAsHive(ServerSocket listener) {
        while (!listener.isClosed()) {
            try (TSocket socket = new TSocket(listener.accept())) {
                TBinaryProtocol wire = new TBinaryProtocol(socket);
                TMessage call = wire.readMessageBegin();
                var arguments = new ThriftHiveMetastore.get_table_req_args();
                arguments.read(wire);
                var result = new ThriftHiveMetastore.get_table_req_result();
                if (arguments.getReq().equals(new GetTableRequest("db", "hive"))) {
                    var table = new org.apache.hadoop.hive.metastore.api.Table();
                    table.setTableName("hive");
                    table.setSd(new StorageDescriptor());
                    table.setParameters(parameters());
                    result.setSuccess(new GetTableResult(table));
                } else {
                    result.setO2(new NoSuchObjectException("There is no such table"));
                }
                wire.writeMessageBegin(new TMessage(call.name, TMessageType.REPLY, call.seqid));
                result.write(wire);
                socket.flush();
            } catch (IOException | TException closed) {
                // The loop ends if it was the listener.
            }
        }
    }
}
