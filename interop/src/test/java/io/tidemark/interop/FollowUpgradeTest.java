package io.tidemark.interop;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.FreeName;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.interop.source.SourceFiles;
import io.tidemark.migrate.AllMigrations;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableHeader;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.3.0 kept no partition value for a column that a file holds, so an upgrade binds such files again. */
class FollowUpgradeTest {
    private static final Schema SCHEMA = new Schema(optional(1, "depot", Types.StringType.get()));
    private static final String MAPPING = NameMappingParser.toJson(MappingUtil.create(SCHEMA));

    @TempDir
    Path folder;

    private final AtomicReference<Server> reached = new AtomicReference<>();
    private volatile boolean upgraded;
    private volatile boolean appliesAllDeletes;
    private volatile int agreedLevel = FeatureLevel.NEWEST;

    @ParameterizedTest
    @CsvSource({"LHR, true", "JFK, false"})
    void historyIsKeptUnlessAValueChanges(String inFile, boolean kept) throws IOException {
        followTwoFiles("", inFile, (server, source) -> {
            long first = server.table("parcels").snapshots().firstKey();
            // As after an upgrade, the rules are no longer those under which the last snapshot was followed.
            source.updateProperties()
                    .set(TableProperties.DEFAULT_NAME_MAPPING, MAPPING + " ")
                    .commit();
            server.source("parcels").catchUp();
            assertThat(server.table("parcels").snapshots().containsKey(first)).isEqualTo(kept);
        });
    }

    @ParameterizedTest
    @CsvSource({"LHR, true", "JFK, false"})
    void filesWithFieldIdsAreBoundAgainAndNotReadUntilThen(String inFile, boolean kept) throws IOException {
        agreedLevel = FeatureLevel.LEAST;
        followTwoFiles(" = 1", inFile, (server, _) -> {
            long first = server.table("parcels").snapshots().firstKey();
            assertThatThrownBy(() -> server.reader("parcels").scan(ReadOptions.LATEST))
                    .hasMessageContainingAll("0.3.0", "feature level 6");

            agreedLevel = FeatureLevel.NEWEST;
            await().until(() -> server.table("parcels").header().level() == FeatureLevel.NEWEST);

            assertThat(depotsAt(server, null)).containsExactly("LHR", "LHR");
            assertThat(server.table("parcels").snapshots().containsKey(first)).isEqualTo(kept);
        });
    }

    @Test
    void theSnapshotsOfARemovedFileThatMayBeMisboundExpire() throws IOException {
        agreedLevel = FeatureLevel.LEAST;
        followTwoFiles(" = 1", "JFK", (server, source) -> {
            long misbound = source.currentSnapshot().snapshotId();
            source.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
            server.source("parcels").catchUp();
            assertThatThrownBy(() -> server.source("parcels").history().instantOf(misbound))
                    .hasMessageContaining("0.3.0");

            agreedLevel = FeatureLevel.NEWEST;
            await().until(() -> server.table("parcels").header().level() == FeatureLevel.NEWEST);

            assertThatThrownBy(() -> server.source("parcels").history().instantOf(misbound))
                    .hasMessageContaining("expired");
            assertThat(server.source("parcels")
                            .history()
                            .instantOf(source.currentSnapshot().snapshotId()))
                    .isPositive();
        });
    }

    @Test
    void aSnapshotWhoseDefaultWasLostUnnoticedIsRefusedBeforeTheFollowerSeesIt() throws IOException {
        agreedLevel = FeatureLevel.LEAST;
        followTwoFiles("", "LHR", (server, source) -> {
            upgraded = false;
            source.updateProperties().set(TableProperties.FORMAT_VERSION, "3").commit();
            source.updateSchema()
                    .addColumn("service", Types.StringType.get(), Expressions.lit("standard"))
                    .commit();
            source.newAppend().commit();
            long defaulted = source.currentSnapshot().snapshotId();
            server.source("parcels").catchUp();
            TableOperations operations = ((HasTableOperations) source).operations();
            Schema bare = new Schema(SCHEMA.findField(1), optional(2, "service", Types.StringType.get()));
            operations.commit(
                    operations.current(),
                    TableMetadata.buildFrom(operations.current())
                            .setCurrentSchema(bare, 2)
                            .build());
            source.newAppend().commit();
            server.source("parcels").catchUp();
            assertThat(server.table("parcels").snapshots().values()).anyMatch(kept -> kept.id() == defaulted);

            upgraded = true;

            assertThatThrownBy(() -> server.source("parcels").history().instantOf(defaulted))
                    .hasMessageContaining("expired");
            assertThat(server.source("parcels")
                            .history()
                            .instantOf(source.currentSnapshot().snapshotId()))
                    .isPositive();
        });
    }

    /** A migration that has been refused is tried again only after ten seconds, so one case does without. */
    @ParameterizedTest
    @CsvSource({"-0.0, 0.0, true", "NaN, NaN, false"})
    void rowsThatADeleteByZeroOrNaNTookAreNeverMissingFromAnAnswer(double deleted, double kept, boolean risesEarly)
            throws IOException {
        agreedLevel = FeatureLevel.LEAST;
        followTwoFiles("", "LHR", (server, source) -> {
            source.updateSpec().removeField("depot").commit();
            source.updateSchema().addColumn("x", Types.DoubleType.get()).commit();
            source.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
            SourceFiles files = new SourceFiles(source);
            DataFile data = files.data(List.of(new Object[] {"a", kept}, new Object[] {"b", 1.5}));
            source.newAppend().appendFile(data).commit();
            ToLongFunction<Double> delete = x -> {
                source.newRowDelta()
                        .addDeletes(files.equalityDeletes(data, List.of("x"), List.<Object[]>of(new Object[] {x})))
                        .commit();
                server.source("parcels").catchUp();
                return server.table("parcels").snapshots().lastKey();
            };
            long sound = delete.applyAsLong(1.5);
            assertThat(depotsAt(server, null)).containsExactly("a");

            appliesAllDeletes = true;
            long wrong = delete.applyAsLong(deleted);
            appliesAllDeletes = false;

            assertThatThrownBy(() -> depotsAt(server, null))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY)
                    .hasMessageContainingAll("0.5.0", "zero or NaN", "Rewrite");
            if (risesEarly) {
                agreedLevel = FeatureLevel.NEWEST;
                await().during(Duration.ofSeconds(2))
                        .until(() -> server.table("parcels").header().level() == FeatureLevel.LEAST);
                agreedLevel = FeatureLevel.LEAST;
            }

            source.newRewrite()
                    .validateFromSnapshot(source.currentSnapshot().snapshotId())
                    .deleteFile(data)
                    .addFile(files.data(List.<Object[]>of(new Object[] {"a", kept})))
                    .commit();
            server.source("parcels").catchUp();
            for (int level : List.of(FeatureLevel.LEAST, FeatureLevel.NEWEST)) {
                agreedLevel = level;
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> server.table("parcels").header().level() == level);
                assertThat(depotsAt(server, null)).containsExactly("a");
                assertThat(depotsAt(server, sound)).containsExactly("a");
                assertThatThrownBy(() -> depotsAt(server, wrong))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
            }
        });
    }

    private static List<Object> depotsAt(Server server, @Nullable Long instant) {
        List<Object> depots = new ArrayList<>();
        try (Answer answer = server.reader("parcels")
                .scan(instant == null ? ReadOptions.LATEST : ReadOptions.LATEST.withAt(instant))) {
            answer.forEachRemaining(row -> depots.add(row[0]));
        }
        return depots;
    }

    private void followTwoFiles(String fieldId, String inFile, BiConsumer<Server, Table> afterUpgrade)
            throws IOException {
        Path lake = Files.createDirectories(folder.resolve("lake"));
        ObjectStore store = new FolderStore(folder.resolve("store"));
        ImportPolicy policy = new ImportPolicy(List.of(lake.toUri()), List.of());
        try (RestCatalogServer catalog = new RestCatalogServer(folder.resolve("catalog"), lake.toString());
                RESTCatalog client = StockClients.connect("lake", catalog.uri(), Map.of());
                SystemScheduler scheduler = new SystemScheduler();
                IcebergSources sources = new IcebergSources(
                        Map.of("lake", Map.of("type", "rest", "uri", catalog.uri())), store, policy, scheduler)) {
            NodeContext node = new NodeContext(
                            scheduler,
                            store,
                            new ReadCache(scheduler, 1 << 20),
                            (_, message, _) -> reached.get().handle(message),
                            new SimpleMeterRegistry(),
                            Settings.DEFAULT)
                    .following(new OldUntilUpgraded(sources));
            Table source = client.createTable(
                    TableIdentifier.of("db", "parcels"),
                    SCHEMA,
                    PartitionSpec.builderFor(SCHEMA).identity("depot").build(),
                    Map.of(TableProperties.DEFAULT_NAME_MAPPING, MAPPING));
            add(source, lake.resolve("a.parquet"), fieldId, inFile);
            Membership membership = new Membership() {
                @Override
                public int agreedLevel() {
                    return agreedLevel;
                }
            };
            try (Server server = new Server(node, "server", policy, membership, LogMemory.NONE, new AllMigrations());
                    Worker worker = new Worker(node, "worker", 1)) {
                reached.set(server);
                server.start();
                worker.start();
                SourceName name = new SourceName("lake", "db.parcels");
                SourceHead head = sources.look(name);
                FreeName vacancy = server.vacancy("parcels", Caller.PRESENT);
                // Its ids are derived only from a later instant, as if it had been made below level 3.
                TableHeader header = new TableHeader(
                                vacancy.newId(), "parcels", head.schema(), Retention.DEFAULT, false)
                        .noting(HeaderNote.IDS_DERIVED_FROM, 1000L);
                server.createTable(vacancy, header, List.of(new FollowCommand.BeginFollowing(name, head.uuid())));
                add(source, lake.resolve("b.parquet"), fieldId, inFile);
                server.source("parcels").catchUp();

                upgraded = true;
                afterUpgrade.accept(server, source);
            }
        }
    }

    /** A file in the partition LHR. */
    private static void add(Table source, Path path, String fieldId, String depot) throws IOException {
        MessageType type =
                MessageTypeParser.parseMessageType("message m { optional binary depot (STRING)" + fieldId + "; }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(path))
                .withType(type)
                .build()) {
            writer.write(new SimpleGroup(type).append("depot", depot));
        }
        source.newAppend()
                .appendFile(DataFiles.builder(source.spec())
                        .withPath(path.toString())
                        .withPartitionPath("depot=LHR")
                        .withFileSizeInBytes(Files.size(path))
                        .withRecordCount(1)
                        .build())
                .commit();
    }

    private final class OldUntilUpgraded implements Sources {
        private final Sources sources;

        OldUntilUpgraded(Sources sources) {
            this.sources = sources;
        }

        @Override
        public SourceHead look(SourceName name) {
            return upgraded ? sources.look(name) : blindToEarlierColumns(sources.look(name));
        }

        private SourceHead blindToEarlierColumns(SourceHead head) {
            return (SourceHead) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {SourceHead.class}, (_, method, arguments) -> {
                        Object result = method.getName().equals("schemaOfFollowed")
                                ? Optional.empty()
                                : method.invoke(head, arguments);
                        return result instanceof SourceHead seen ? blindToEarlierColumns(seen) : result;
                    });
        }

        @Override
        public SourceReader reader(String layout, ObjectStore store, Scheduler scheduler, ReadCache cache) {
            SourceReader reader = sources.reader(layout, store, scheduler, cache);
            return (SourceReader) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {SourceReader.class}, (_, method, arguments) -> {
                        if (appliesAllDeletes && method.getName().equals("inspect")) {
                            return new ParquetFiles(store, scheduler, cache)
                                    .inspect(
                                            ((SourceFile) arguments[0]).location(),
                                            (io.tidemark.format.schema.Schema) arguments[1],
                                            new Binding(true, Map.of()));
                        }
                        Object result;
                        try {
                            result = method.invoke(reader, arguments);
                        } catch (InvocationTargetException e) {
                            throw e.getCause();
                        }
                        return result instanceof ParquetSource file && !upgraded ? withoutConstants(file) : result;
                    });
        }

        private static ParquetSource withoutConstants(ParquetSource file) {
            Binding now = file.binding();
            return file.withBinding(
                    new Binding(now.byFieldId(), Map.of(), now.quirk(), now.displaced(), now.revision(), now.names()));
        }
    }
}
