package io.tidemark.engine.cleanup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.Planner;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Run;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.FilesCovered;
import io.tidemark.timeline.change.FilesStaged;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.PinEnded;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.change.StagedParts;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.Sequencer;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Most of this table's pages cannot be decoded, so whatever passes over its files fails. */
class NoPassOverFilesTest {
    private static final Schema SCHEMA = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());
    private static final String REAL = "s3://lake/real.parquet";
    private static final ImportPolicy POLICY = new ImportPolicy(List.of(URI.create("s3://lake/")), List.of());
    private static final int PAGES = 5;

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final ObjectStore store = new MemoryStore();
    private NodeContext node;
    private Server server;

    @Test
    void aTakeoverAPlanACleanupACheckpointAndAnImportDecodeNoOtherFiles() {
        serve(() -> {
            server.createTable(new TableDefinition("t", SCHEMA, Retention.DEFAULT));
            write(REAL);
            server.execute("t", new Commit("real", List.of(), List.of(REAL), false));
            server.execute("t", new CreateIndex(new IndexPlanned("plan", "id", List.of("id"), null, 0)));
            await().until(() -> server.table("t").index("id").ready());
        });
        addFilesThatCannotBeDecoded(new Catalog(store).latest("t").orElseThrow().tableId());

        for (int restart = 0; restart < 2; restart++) {
            serve(() -> {
                server.execute("t", new Clean(0L, true));
                TableState table = server.table("t");
                Filter seven = Filter.Comparison.oneOf(
                        IndexTerms.of(List.of(SCHEMA.columns().getFirst())), List.of(7L));

                assertThat(new Planner(server.reader("t"), table, table.instant())
                                .plan(seven, _ -> {})
                                .files())
                        .extracting(file -> file.source().location())
                        .containsExactly(REAL);
                assertThatThrownBy(() -> table.files().all().toList()).isInstanceOf(UncheckedIOException.class);
            });
        }
        serve(() -> {
            NewPartitions lake = new NewPartitions(node, server, POLICY);
            for (String file : List.of("s3://lake/new/a.parquet", "s3://lake/new/b.parquet")) {
                write(file);
                assertThat(lake.filesAt("s3://lake/new/", "t").files()).containsExactly(file);
                Commit commit = new Commit(
                        file.substring(file.lastIndexOf('/') + 1), List.of(), List.of(file), false, null, true);
                server.execute("t", lake.resolve(server.table("t"), commit));
            }
        });
    }

    private void write(String file) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), bytes);
        writer.write(new Object[] {7L});
        writer.finish(file);
        store.put(file, bytes.toByteArray());
    }

    private void addFilesThatCannotBeDecoded(String tableId) {
        Timeline timeline = new Timeline(new TableLog(store, tableId), scheduler);
        try (Sequencer sequencer = Sequencer.takeOver(timeline, scheduler, timeline.fresh(), "server")) {
            ToLongFunction<Change> record = change ->
                    scheduler.await(sequencer.submit(change, Duration.ZERO)).instant();
            long pin = record.applyAsLong(new PinTaken(Pin.Kind.CLEAN));
            List<Change> changes = new ArrayList<>();
            IntStream.range(0, PAGES)
                    .forEach(page -> changes.add(new FilesStaged(pin, new Intake.Plan(0, "", 0), page, page(page))));
            changes.add(new Committed(new Ledger.Claim("many", List.of(), List.of()), List.of(), false)
                    .with(new StagedParts(pin, PAGES, null, null)));
            long[] ids = LongStream.rangeClosed(1, (long) PAGES * PackedFiles.MOST_FILES)
                    .toArray();
            changes.add(new FilesCovered(
                    pin,
                    sequencer.state().index("id").id(),
                    new Run(ids, Arrays.stream(ids).mapToInt(_ -> 1).toArray(), List.of())));
            changes.add(new PinEnded(pin));
            assertThat(changes.stream().mapToLong(record)).doesNotHaveDuplicates();
        }
    }

    /** The first and the last are sound, since a sample may fall on them. */
    private static PackedFiles page(int number) {
        PackedFiles sound = PackedFiles.of(
                IntStream.range(0, PackedFiles.MOST_FILES)
                        .mapToObj(id -> new DataFile(
                                id,
                                new ParquetSource("s3://lake/" + number + "/" + id, 9, null, 1, 1, 1, Binding.BY_NAME),
                                0,
                                0,
                                DataFile.NOT_REMOVED,
                                0,
                                null))
                        .toList(),
                _ -> null);
        String text = new String(sound.bytes(), StandardCharsets.ISO_8859_1);
        return number % (PAGES - 1) == 0
                ? sound
                : new PackedFiles(text.replace("byFieldId", "noFieldId").getBytes(StandardCharsets.ISO_8859_1));
    }

    private void serve(Runnable requests) {
        node = new NodeContext(
                scheduler,
                store,
                new ReadCache(scheduler, 1 << 20),
                (_, message, _) -> server.handle(message),
                new SimpleMeterRegistry(),
                Settings.DEFAULT);
        server = new Server(node, "server", POLICY);
        try (Server started = server;
                Worker worker = new Worker(node, "worker", 1)) {
            started.start();
            worker.start();
            requests.run();
        }
    }
}
