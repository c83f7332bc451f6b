package io.tidemark.interop;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.NewFollowers;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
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

    @ParameterizedTest
    @CsvSource({"LHR, true", "JFK, false"})
    void historyIsKeptUnlessAValueChanges(String inFile, boolean kept) throws IOException {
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
            add(source, lake.resolve("a.parquet"), inFile);
            try (Server server = new Server(node, "server", policy);
                    Worker worker = new Worker(node, "worker", 1)) {
                reached.set(server);
                server.start();
                worker.start();
                long first = new NewFollowers(node, server)
                        .create("parcels", new SourceName("lake", "db.parcels"), Retention.DEFAULT, Caller.PRESENT)
                        .snapshots()
                        .lastKey();
                add(source, lake.resolve("b.parquet"), inFile);
                server.source("parcels").catchUp();

                upgraded = true;
                // As after an upgrade, the rules are no longer those under which the last snapshot was followed.
                source.updateProperties()
                        .set(TableProperties.DEFAULT_NAME_MAPPING, MAPPING + " ")
                        .commit();
                server.source("parcels").catchUp();
                assertThat(server.table("parcels").snapshots().containsKey(first))
                        .isEqualTo(kept);
            }
        }
    }

    /** A file with no field ids, in the partition LHR. */
    private static void add(Table source, Path path, String depot) throws IOException {
        MessageType type = MessageTypeParser.parseMessageType("message m { optional binary depot (STRING); }");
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
            return sources.look(name);
        }

        @Override
        public SourceReader reader(String layout, ObjectStore store, Scheduler scheduler, ReadCache cache) {
            SourceReader reader = sources.reader(layout, store, scheduler, cache);
            return (SourceReader) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {SourceReader.class}, (_, method, arguments) -> {
                        Object result = method.invoke(reader, arguments);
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
