package io.tidemark.interop;

import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.state.SourceName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Catalogs that oblige their clients to take their plans. */
class DemandedPlansTest {
    /** It runs work at once, and its time passes only when it is read or moved. */
    private static final class Inline implements Scheduler {
        private long nanos;

        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return ++nanos;
        }

        @Override
        public RandomGenerator random() {
            return new Random(0);
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return CompletableFuture.supplyAsync(work, Runnable::run);
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            nanos += future.isDone() ? 0 : timeout.toNanos();
            return future.isDone();
        }
    }

    private final Inline scheduler = new Inline();
    private RestCatalogServer catalog;

    @BeforeEach
    void create(@TempDir Path folder) throws IOException {
        catalog = new RestCatalogServer(
                folder.resolve("catalog"), folder.resolve("lake").toString());
        try (RESTCatalog lake = StockClients.connect("lake", catalog.uri(), Map.of())) {
            lake.createTable(TableIdentifier.of("db", "t"), new Schema(required(1, "id", Types.IntegerType.get())));
        }
    }

    @AfterEach
    void close() throws IOException {
        catalog.close();
    }

    @ParameterizedTest
    @CsvSource({"server,", ",server", "client,SERVER"})
    void aSourceIsRefusedUnlessTheOperatorAllowsIt(String ofCatalog, String ofTable) {
        catalog.demandPlanning(ofCatalog, ofTable);
        try (IcebergSources wishing = sources(Map.of("scan-planning-mode", "client"));
                IcebergSources allowed = sources(Map.of("tidemark.allow-client-planning", "true"))) {
            assertRefused(wishing);
            assertThat(look(allowed).schema().columns()).hasSize(1);
        }
    }

    @ParameterizedTest
    @CsvSource({",", "server,client"})
    void onlyTheCatalogsLastWordCounts(String ofCatalog, String ofTable) {
        catalog.demandPlanning(ofCatalog, ofTable);
        try (IcebergSources sources = sources(Map.of("scan-planning-mode", "server"))) {
            assertThat(look(sources).schema().columns()).hasSize(1);
        }
    }

    @Test
    void aLaterDemandIsNoticedAtTheCostOfOneRequestAMinute() {
        try (IcebergSources sources = sources(Map.of("header.X-Follower", "true"))) {
            look(sources);
            look(sources);
            assertThat(catalog.connectionsOfFollowers()).isEqualTo(1);
            scheduler.nanos += Duration.ofMinutes(1).toNanos();
            look(sources);
            look(sources);
            assertThat(catalog.connectionsOfFollowers()).isEqualTo(2);

            catalog.demandPlanning(null, "server");
            assertRefused(sources);
            catalog.demandPlanning("server", null);
            scheduler.nanos += Duration.ofMinutes(1).toNanos();
            assertRefused(sources);
        }
    }

    private IcebergSources sources(Map<String, String> options) {
        Map<String, String> properties = new HashMap<>(options);
        properties.putAll(Map.of("type", "rest", "uri", catalog.uri()));
        return new IcebergSources(
                Map.of("lake", properties), new MemoryStore(), new ImportPolicy(List.of(), List.of()), scheduler);
    }

    private static SourceHead look(IcebergSources sources) {
        return sources.look(new SourceName("lake", "db.t"));
    }

    private static void assertRefused(IcebergSources sources) {
        assertThatThrownBy(() -> look(sources))
                .hasMessageContaining("tidemark.allow-client-planning=true")
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID);
    }
}
