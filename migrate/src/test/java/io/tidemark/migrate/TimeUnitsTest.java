package io.tidemark.migrate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.DeleteWhere;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.imports.NewPartitions;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.parquet.TimesOfDay;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each file holds one o'clock, as pyarrow wrote it. */
class TimeUnitsTest {
    private static final String LAKE = "file:///lake/";
    private static final String PLAIN = "plain";
    private static final long NANOSECONDS = 3_600_000_000_000L;
    private static final Schema SCHEMA = Schemas.create(
            List.of(new ColumnDefinition("id", "long", false), new ColumnDefinition("at", "long", false)), List.of());

    private final SystemScheduler scheduler = new SystemScheduler();
    private final AtomicInteger looksAtFiles = new AtomicInteger();
    private final ObjectStore store = new ForwardingStore(new MemoryStore()) {
        @Override
        public Optional<ObjectInfo> stat(String location) {
            looksAtFiles.addAndGet(location.startsWith(LAKE) ? 1 : 0);
            return super.stat(location);
        }
    };
    private final ImportPolicy policy = new ImportPolicy(List.of(URI.create(LAKE)), List.of());
    private final NodeContext node = new NodeContext(
            scheduler,
            store,
            new ReadCache(scheduler, 0),
            (_, message, _) -> handle(message),
            new SimpleMeterRegistry(),
            Settings.DEFAULT);
    private final Server server =
            new Server(node, "server", policy, Membership.UNKNOWN, LogMemory.NONE, new AllMigrations());
    private final NewPartitions partitions = new NewPartitions(node, server, policy);

    @BeforeEach
    void start() {
        server.start();
        server.createTable(new TableDefinition("t", SCHEMA, Retention.DEFAULT));
    }

    @AfterEach
    void stop() {
        server.close();
        scheduler.close();
    }

    @Test
    void aColumnOfTwoUnitsIsRefusedAlsoOnceItsFilesAreRewritten() {
        importAsTheFirstRelease(List.of("us", "ns"));
        assertThatThrownBy(() -> times(ReadOptions.LATEST)).hasMessageContainingAll("'at'", "nanoseconds", "0.1.0");
        assertThat(values("id", ReadOptions.LATEST)).containsExactly(1L, 1L);

        try (Worker worker = new Worker(node, "worker", 2)) {
            worker.start();
            server.execute("t", new Compact(true));
        }
        TableState table = server.table("t");
        assertThat(table.filesAt(table.instant()))
                .noneMatch(file -> file.source().outsideStore());
        table.retainedFiles()
                .filter(file -> file.source().outsideStore())
                .forEach(file -> store.delete(List.of(file.source().location())));
        TableReader restarted = new TableReader(node, server.reader("t").source());
        assertThatThrownBy(() -> restarted.scan(ReadOptions.LATEST)).hasMessageContainingAll("'at'", "nanoseconds");
    }

    @Test
    void everyFooterCountsAndOnlyATableWithNoOtherUnitIsSparedThem() {
        List<String> units = new ArrayList<>(Collections.nCopies(200, PLAIN));
        units.set(1, "us");
        units.set(2, "ns");
        importAsTheFirstRelease(units);
        noteIfSound();

        assertThatThrownBy(() -> times(ReadOptions.LATEST)).hasMessageContainingAll("'at'", "nanoseconds");
    }

    @Test
    void aMigratedTableWithNoOtherUnitNeedsNoFooters() {
        importAsTheFirstRelease(List.of(PLAIN, "us"));
        noteIfSound();
        looksAtFiles.set(0);

        TableState table = server.table("t");
        assertThat(new OldTimeUnits(node).mixture(table, table.instant(), SCHEMA.columns().stream()))
                .isEmpty();
        assertThat(looksAtFiles).hasValue(0);
    }

    private void noteIfSound() {
        server.execute("t", (Command) leader -> {
            new OldTimeUnits(node).noteIfSound(leader.term());
            return 0;
        });
    }

    @Test
    void noRowIsDeletedByAColumnOfTwoUnits() {
        importAsTheFirstRelease(List.of("us", "ns"));
        Condition afterTwo = new Condition.Range(new Object[] {2 * NANOSECONDS / 1000}, null);

        try (Worker worker = new Worker(node, "worker", 2)) {
            worker.start();
            assertThatThrownBy(() -> server.execute("t", DeleteWhere.of(server.table("t"), "r", "at", _ -> afterTwo)))
                    .hasMessageContainingAll("'at'", "nanoseconds");
        }
        assertThat(values("id", ReadOptions.LATEST)).containsExactly(1L, 1L);
    }

    @Test
    void oneUnitGoesOnWorkingAndTakesNoOther() {
        long before = importAsTheFirstRelease(Collections.nCopies(70, "ns"));
        assertThat(times(ReadOptions.LATEST)).hasSize(70).containsOnly(NANOSECONDS);
        looksAtFiles.set(0);
        assertThat(times(ReadOptions.LATEST.withLimit(1))).containsExactly(NANOSECONDS);
        assertThat(looksAtFiles.get()).isLessThan(3);

        Commit later = new Commit("later", List.of(), List.of(save("ns")), false);
        assertThatThrownBy(() -> partitions.resolve(server.table("t"), later))
                .hasMessageContainingAll("'at'", "microseconds");
        assertThatThrownBy(() -> partitions.holdToUnits(server.table("t"), Map.of("at", TimesOfDay.IN_UPLOAD), false))
                .hasMessageContainingAll("'at'", "microseconds");

        // As a node of an earlier release commits it.
        server.execute("t", later);
        assertThatThrownBy(() -> times(ReadOptions.LATEST)).hasMessageContainingAll("'at'", "nanoseconds");
        assertThat(times(ReadOptions.LATEST.withAt(before))).containsOnly(NANOSECONDS);
    }

    @Test
    void oldMicrosecondsTakeAnyUnit() {
        importAsTheFirstRelease(List.of("us"));
        server.execute(
                "t", partitions.resolve(server.table("t"), new Commit("later", List.of(), List.of(save("ns")), false)));
        partitions.holdToUnits(server.table("t"), Map.of("at", TimesOfDay.IN_UPLOAD), false);
        assertThat(times(ReadOptions.LATEST)).containsExactly(NANOSECONDS / 1000, NANOSECONDS / 1000);
    }

    @Test
    void aUnitWhoseRowsWereAllReplacedCountsNoMore() {
        server.dropTable(server.table("t"), false, Caller.PRESENT);
        Schema keyed = Schemas.create(
                List.of(new ColumnDefinition("id", "long", true), new ColumnDefinition("at", "long", false)),
                List.of("id"));
        server.createTable(new TableDefinition("t", keyed, Retention.DEFAULT));
        importAsTheFirstRelease(List.of("ns"));
        server.execute("t", new Commit("later", List.of(), List.of(save("us")), true));
        assertThatThrownBy(() -> times(ReadOptions.LATEST)).hasMessageContaining("tidemark compact");

        try (Worker worker = new Worker(node, "worker", 2)) {
            worker.start();
            server.execute("t", new Compact(false));
        }

        assertThat(times(ReadOptions.LATEST)).containsExactly(NANOSECONDS / 1000);
    }

    @Test
    void numbersThatAnEarlierReleaseWroteBesideOldNanosecondsAreRefusedUntilTheOwnerConfirmsThem() {
        long before = importAsTheFirstRelease(List.of("ns"));
        upgradedAfter(write(NANOSECONDS / 1000));

        assertThatThrownBy(() -> times(ReadOptions.LATEST)).hasMessageContainingAll("'at'", TimeUnits.CONFIRMED);
        assertThat(values("id", ReadOptions.LATEST)).hasSize(2);
        assertThat(times(ReadOptions.LATEST.withAt(before))).containsExactly(NANOSECONDS);

        try (Worker worker = new Worker(node, "worker", 2)) {
            worker.start();
            server.execute("t", new Compact(false));
        }
        server.execute("t", new Clean(0L, false));
        TableReader restarted = new TableReader(node, server.reader("t").source());
        assertThatThrownBy(() -> restarted.scan(ReadOptions.LATEST)).hasMessageContaining(TimeUnits.CONFIRMED);

        set(TimeUnits.CONFIRMED, "true");
        assertThat(times(ReadOptions.LATEST)).hasSize(2);
    }

    @Test
    void numbersThatWereWrittenAfterTheUpgradeAreTrusted() {
        upgradedAfter(importAsTheFirstRelease(List.of("ns")));
        write(NANOSECONDS);

        assertThat(times(ReadOptions.LATEST)).containsExactly(NANOSECONDS, NANOSECONDS);
    }

    @Test
    void earlierNumbersBesideOldMicrosecondsAreTrusted() {
        importAsTheFirstRelease(List.of("us"));
        upgradedAfter(write(NANOSECONDS / 1000));

        assertThat(times(ReadOptions.LATEST)).containsExactly(NANOSECONDS / 1000, NANOSECONDS / 1000);
    }

    private long write(long time) {
        String part = new PartWriter(store, scheduler)
                .write(
                        server.table("t").spec(),
                        PartKind.ROWS,
                        List.<Object[]>of(new Object[] {2L, time}).iterator());
        return server.execute("t", new Commit(part, List.of(part), List.of(), false));
    }

    /** Leaves the mark that the rise to level 3 leaves on an old table. */
    private void upgradedAfter(long instant) {
        set(HeaderNote.IDS_DERIVED_FROM.name(), Long.toString(instant + 1));
    }

    private void set(String property, String value) {
        Command alter = leader -> leader.term()
                .record(new TableAltered(null, Map.of(property, value), List.of()))
                .instant();
        server.execute("t", alter);
    }

    private byte[] handle(byte[] message) {
        return server.handle(message);
    }

    private long importAsTheFirstRelease(List<String> units) {
        List<ParquetSource> sources = units.stream()
                .map(unit -> node.parquet().inspect(save(unit), SCHEMA).withBinding(Binding.BY_NAME))
                .toList();
        return server.execute(
                "t",
                Commit.of("first", new CatalogFiles(server.table("t").id(), sources, null, SnapshotTerms.NONE), false));
    }

    private String save(String unit) {
        String location = LAKE + scheduler.uniqueName();
        if (unit.equals(PLAIN)) {
            ByteArrayOutputStream plain = new ByteArrayOutputStream();
            ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), plain);
            writer.write(new Object[] {1L, null});
            writer.finish(location);
            store.put(location, plain.toByteArray());
            return location;
        }
        try (InputStream bytes = TimeUnitsTest.class.getResourceAsStream("one-oclock-" + unit + ".parquet")) {
            store.put(location, bytes.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return location;
    }

    private List<Object> times(ReadOptions options) {
        return values("at", options);
    }

    private List<Object> values(String column, ReadOptions options) {
        List<Object> values = new ArrayList<>();
        try (Answer answer = server.reader("t").scan(options.withColumns(List.of(column)))) {
            answer.forEachRemaining(row -> values.add(row[0]));
        }
        return values;
    }
}
