package io.tidemark.engine.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.lookup.MapNames;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.Part;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UnlistedImportsTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final NodeContext node = new NodeContext(
            scheduler,
            new MemoryStore(),
            new ReadCache(scheduler, 0),
            (_, _, _) -> {
                throw new IllegalStateException();
            },
            new SimpleMeterRegistry(),
            Settings.DEFAULT);

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void aMapOfAFileInUseIsNotNamed() {
        TableHeader header = new TableHeader(
                        "id",
                        "t",
                        Schemas.create(List.of(new ColumnDefinition("n", "int", false)), List.of()),
                        Retention.DEFAULT,
                        false)
                .atLevel(FeatureLevel.NEWEST);
        ParquetSource file = new ParquetSource("file:///lake/a.parquet", 1 << 30, "etag", 9, 0, 9, Binding.BY_FIELD_ID);
        Committed commit = new Committed(
                new Ledger.Claim("r", List.of(), List.of(file.location())),
                List.of(new Part(file, null, Map.of())),
                false);
        TableState state =
                StateMachine.apply(StateMachine.apply(TableState.UNBORN, new TableCreated(header), 0), commit, 0);
        String stray = state.paths().maps() + "00-7";
        node.store()
                .put(Objects.requireNonNull(MapNames.of(state, Objects.requireNonNull(state.file(0)))), new byte[1]);
        node.store().put(stray, new byte[1]);

        assertThat(new Unerased(node, state).all(false))
                .filteredOn(holder -> holder.uri().contains("/maps/"))
                .singleElement()
                .matches(holder ->
                        holder.uri().endsWith(stray) && holder.advice().startsWith("cleanup"));
    }

    @Test
    void aFollowedFilesGuardIsFoundInAnHourAfterTheOldestSnapshots() {
        TableHeader header = new TableHeader(
                        "id",
                        "t",
                        Schemas.create(List.of(new ColumnDefinition("n", "int", false)), List.of()),
                        Retention.DEFAULT,
                        false)
                .atLevel(FeatureLevel.NEWEST);
        ParquetSource file = new ParquetSource("file:///lake/p=1/a.parquet", 99, "etag", 9, 0, 9, Binding.BY_FIELD_ID);
        TableState state = TableState.UNBORN;
        for (Change change : List.of(
                new TableCreated(header),
                new Committed(
                        new Ledger.Claim("r", List.of(), List.of(file.location())),
                        List.of(new Part(file, null, Map.of())),
                        false),
                new FollowingBegun(new SourceName("lake", "db.t", false), "uuid"))) {
            state = StateMachine.apply(state, change, 0);
        }
        String guard = state.paths().iceberg(Duration.ofHours(2).toMillis()) + "guard.parquet";
        node.store().put(guard, new byte[1]);
        Sources callingAllStale = (Sources) Proxy.newProxyInstance(
                Sources.class.getClassLoader(),
                new Class<?>[] {Sources.class},
                (_, _, arguments) -> ((List<?>) arguments[0])
                        .stream()
                                .map(listed -> ((ObjectInfo) listed).location())
                                .toList());
        TableState followed = state;

        assertThat(StaleManifests.find(node.following(callingAllStale), followed, () -> followed))
                .containsExactly(guard);
    }
}
