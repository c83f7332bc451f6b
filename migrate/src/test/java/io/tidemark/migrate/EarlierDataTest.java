package io.tidemark.migrate;

import static io.tidemark.migrate.RunningServer.LAKE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.cleanup.Unerased;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Migrations;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.receipts.ReceiptArchiver;
import io.tidemark.engine.receipts.TakenFiles;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.Locations;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A server with no migrations stands for an earlier release, and the tests take away what that did not write. */
class EarlierDataTest {
    private static final String ORIGINAL = LAKE + "original.parquet";

    private final Map<String, Server> reachable = new ConcurrentHashMap<>();
    private final Set<String> inADataStore = ConcurrentHashMap.newKeySet();
    private volatile boolean logsAreOnS3;
    private volatile Instant oldestSignatureTaken = Instant.MIN;
    private final ObjectStore store = new ForwardingStore(new MemoryStore()) {
        /** Its clock is decades behind the servers'. */
        @Override
        public Optional<Instant> modifiedAt(String location) {
            return stat(location).filter(_ -> logsAreOnS3).map(_ -> Instant.EPOCH);
        }

        @Override
        public boolean refusesRequestsFrom(Instant signed, String location) {
            return signed.isBefore(oldestSignatureTaken);
        }

        @Override
        public String uriOf(String location) {
            return logsAreOnS3 && !Locations.isUri(location) ? "s3://bucket/" + location : super.uriOf(location);
        }

        @Override
        public StoreHealth health() {
            return new StoreHealth() {
                @Override
                public OptionalInt furtherStoreOf(String location) {
                    return inADataStore.contains(location) ? OptionalInt.of(1) : OptionalInt.empty();
                }
            };
        }
    };

    @Test
    void theNumbersOfATableThatEverTookFilesAreGuessesAndElsewhereOnlyThoseOfAKey() {
        try (RunningServer old = earlier()) {
            createEarlier(old, "imported", List.of(), ORIGINAL);
            createEarlier(old, "keyed", List.of("id"));
            createEarlier(old, "plain", List.of());
            create(old, "later", List.of("id"));
        }
        try (RunningServer now = current(FeatureLevel.LEAST)) {
            assertThat(guesses(now, "imported")).containsExactlyInAnyOrder("id", "account");
            assertThat(guesses(now, "keyed")).containsExactly("id");
            assertThat(guesses(now, "plain")).isEmpty();
            assertThat(guesses(now, "later")).isEmpty();
        }
    }

    @Test
    void aNoteThatADeclarationCalledCompleteIsDoubtedOnceHoweverYoungTheTableLooks() {
        Map<String, String> declared = HeaderNote.GUESSED_COLUMNS.of("0,").plus(PathColumns.DECLARED, "1,2,3");
        try (RunningServer old = earlier()) {
            createEarlier(old, "keyed", List.of("id"), ORIGINAL);
            record(old, "keyed", new TableAltered(null, declared, List.of(HeaderNote.EXPECTED_COLUMNS.name())));
            createEarlier(old, "oldest", List.of(), ORIGINAL);
            record(old, "oldest", TableAltered.noting(HeaderNote.IDS_DERIVED_FROM, 2L));
            record(old, "oldest", new TableAltered(null, declared, List.of()));
            createEarlier(old, "unkeyed", List.of(), ORIGINAL);
            record(old, "unkeyed", new TableAltered(null, declared, List.of()));
            create(old, "fileless", List.of("id"));
            record(old, "fileless", new TableAltered(null, declared, List.of()));
        }
        try (RunningServer now = current(FeatureLevel.LEAST)) {
            assertThat(guesses(now, "keyed")).containsExactlyInAnyOrder("id", "account");
            assertThat(guesses(now, "oldest")).containsExactlyInAnyOrder("id", "account");
            assertThat(guesses(now, "unkeyed")).containsExactlyInAnyOrder("id", "account");
            assertThat(guesses(now, "fileless")).isEmpty();
            TableHeader keyed = now.server.table("keyed").header();
            record(
                    now,
                    "keyed",
                    new TableAltered(
                            null,
                            InputProperties.declaring(keyed, keyed.schema().keyColumns()),
                            List.of()));
        }
        try (RunningServer next = current(FeatureLevel.LEAST)) {
            assertThat(guesses(next, "keyed")).containsExactly("account");
        }
    }

    @Test
    void aTableIsTakenFromALiveSequencerThatWillNotMigrateItAndNoOtherIs() {
        try (RunningServer old = earlier()) {
            createEarlier(old, "imported", List.of(), ORIGINAL);
            create(old, "later", List.of());
            record(old, "later", TableAltered.noting(HeaderNote.PASSED_LEVELS, "run"));
            TableState later = old.server.table("later");

            try (RunningServer now =
                    new RunningServer(reachable, "new", store, new AllMigrations(), FeatureLevel.LEAST)) {
                assertThat(guesses(now, "imported")).contains("account");
                assertThat(now.server.table("imported").leader().url()).isEqualTo("new");
                assertThat(now.server.table("later").leader()).isEqualTo(later.leader());
            }
        }
    }

    @Test
    void aPurgeNamesTheLogUntilTheStoreRefusesALatePutThatHasNoKey() {
        logsAreOnS3 = true;
        try (RunningServer now = current(FeatureLevel.LEAST)) {
            create(now, "earlier", List.of());
            assertThat(unerased(now, "earlier")).singleElement().asString().contains("/log/", "upgrade every node");
            now.agreedLevel = 6;
            create(now, "at-six", List.of());
            assertThat(unerased(now, "at-six")).singleElement().asString().contains("/log/", "upgrade every node");

            now.agreedLevel = FeatureLevel.NEWEST;
            awaitNewestLevel(now, "earlier");
            record(now, "at-six", new TableAltered(null, Map.of("wakes", "it"), List.of()));
            TableState cleared = awaitNewestLevel(now, "at-six");
            create(now, "later", List.of());
            oldestSignatureTaken = Instant.EPOCH.plusSeconds(60);
            assertThat(unerased(now, "earlier")).singleElement().asString().contains("/log/", "purge again after");
            assertThat(unerased(now, "later")).isEmpty();

            String note = "log/" + cleared.id() + "/unkeyed";
            assertThat(unerased(now, "at-six")).singleElement().asString().contains("delete s3://bucket/" + note);
            store.delete(List.of(note));
            assertThat(unerased(now, "at-six")).isEmpty();

            oldestSignatureTaken = Instant.EPOCH.plusSeconds(3000);
            assertThat(unerased(now, "earlier")).isEmpty();
        }
    }

    @Test
    void aFollowedTableOnS3ReachesTheNewestLevelToo() {
        logsAreOnS3 = true;
        try (RunningServer now = current(FeatureLevel.LEAST)) {
            create(now, "followed", List.of());
            record(now, "followed", new FollowingBegun(SourceName.ofDelta(LAKE + "delta/"), "uuid"));

            now.agreedLevel = FeatureLevel.NEWEST;

            assertThat(now.server.unerasedUntilMigrated(awaitNewestLevel(now, "followed")))
                    .singleElement()
                    .asString()
                    .contains("purge again after");
        }
    }

    @Test
    void aPurgeSaysThatItCannotTellUntilForgottenOriginalsAreListed() {
        store.put(ORIGINAL, new byte[1]);
        store.put(LAKE + "another.parquet", new byte[1]);
        try (RunningServer old = earlier()) {
            createEarlier(old, "matched", List.of(), ORIGINAL);
            createEarlier(old, "unmatched", List.of(), ORIGINAL, "file:///elsewhere/a.parquet");
            create(old, "later", List.of());
            record(old, "later", voiding("file:///elsewhere/a.parquet"));
        }
        try (RunningServer now = current(FeatureLevel.LEAST)) {
            assertThat(List.of("matched", "unmatched", "later"))
                    .filteredOn(name -> now.server.awaitsSearchForOriginals(now.server.table(name)))
                    .as("tables that take no import")
                    .containsExactly("matched", "unmatched");
            assertThat(unerased(now, "matched")).singleElement().asString().contains("have yet to be looked for");
            assertThat(unerased(now, "later")).isEmpty();

            now.agreedLevel = FeatureLevel.NEWEST;
            Stream.of("matched", "unmatched", "later").forEach(name -> awaitNewestLevel(now, name));

            assertThat(unerased(now, "matched")).singleElement().asString().startsWith(ORIGINAL);
            assertThat(unerased(now, "unmatched"))
                    .satisfiesExactly(
                            first -> assertThat(first).startsWith(ORIGINAL),
                            second -> assertThat(second).contains("cannot tell"));
            assertThat(unerased(now, "later")).isEmpty();
        }
    }

    @Test
    void aCrashAfterAnyWriteLeavesTheRestToTheNextServer() {
        store.put(ORIGINAL, new byte[1]);
        int puts = 0;
        for (boolean crashed = true; crashed; puts++) {
            delete(location -> !location.startsWith(LAKE));
            try (RunningServer old = earlier()) {
                createEarlier(old, "t", List.of(), ORIGINAL);
                archiveReceipts(old, "t").forEach(run -> inADataStore.add(run.location()));
            }
            DyingStore dying = new DyingStore(store, puts);
            try (RunningServer first =
                    new RunningServer(reachable, "a", dying, new AllMigrations(), FeatureLevel.NEWEST)) {
                await().pollInterval(Duration.ofMillis(5))
                        .until(() -> dying.isDead()
                                || first.server.knownTables().stream()
                                        .anyMatch(table -> table.header().level() == FeatureLevel.NEWEST));
                crashed = dying.isDead();
            }
            try (RunningServer next = current(FeatureLevel.NEWEST)) {
                assertThat(guesses(next, "t")).contains("account");
                TableState table = awaitNewestLevel(next, "t");
                assertThat(unerased(next, "t")).singleElement().asString().startsWith(ORIGINAL);
                assertThat(table.ledger().runs())
                        .singleElement()
                        .matches(run -> !inADataStore.contains(run.location()));
                assertThat(new TakenFiles(next.node, table, () -> table).untaken(List.of(ORIGINAL)))
                        .isEmpty();
            }
        }
        assertThat(puts).isGreaterThan(6);
    }

    @Test
    void aDropThatLeftNoWitnessFreesNoInstantOnceItsEntryIsLost() {
        long last;
        try (RunningServer old = earlier()) {
            createEarlier(old, "t", List.of(), ORIGINAL);
            last = old.server.table("t").instant();
            old.server.dropTable(old.server.table("t"), false, Caller.PRESENT);
        }
        delete(location -> location.startsWith("witness/@dropped/"));
        try (RunningServer now = current(FeatureLevel.LEAST)) {
            assertThat(now.server.tableNames()).isEmpty();
            store.delete(List.of(Catalog.locationOf("t", 0)));

            assertThat(create(now, "t", List.of()).instant()).isGreaterThan(last + 1);
        }
    }

    @Test
    void theTablesOfAStoreThatHasOnlyTheCatalogAreFound() {
        TableState kept;
        try (RunningServer old = earlier()) {
            kept = create(old, "kept", List.of());
            old.server.dropTable(create(old, "gone", List.of()), false, Caller.PRESENT);
        }
        delete(location -> location.startsWith("catalog/@"));
        try (RunningServer now = current(FeatureLevel.NEWEST)) {
            assertThat(now.server.tableNames()).containsExactly("kept");
            assertThat(new WakeSchedule(store).current())
                    .extracting(WakeSchedule.Entry::tableId)
                    .contains(kept.id());
        }
    }

    private RunningServer earlier() {
        return new RunningServer(reachable, "a", store, Migrations.NONE, FeatureLevel.LEAST);
    }

    private RunningServer current(int agreedLevel) {
        return new RunningServer(reachable, "a", store, new AllMigrations(), agreedLevel);
    }

    private void delete(Predicate<String> doomed) {
        store.delete(store.list("", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(doomed)
                .toList());
    }

    private static TableState create(RunningServer on, String name, List<String> key) {
        List<ColumnDefinition> columns = List.of(
                new ColumnDefinition("id", "long", false),
                new ColumnDefinition("account", "int", false),
                new ColumnDefinition("name", "string", false));
        return on.server.createTable(new TableDefinition(name, Schemas.create(columns, key), Retention.DEFAULT));
    }

    /** @param forgotten files of which only the receipts are left */
    private static void createEarlier(RunningServer on, String name, List<String> key, String... forgotten) {
        create(on, name, key);
        record(on, name, voiding(forgotten));
        record(on, name, new TableAltered(null, Map.of(), List.of(HeaderNote.GUESSED_COLUMNS.name())));
    }

    private static Change voiding(String... files) {
        return new Cleaned(0, 0, List.of(), List.of(files));
    }

    private static long record(RunningServer on, String name, Change change) {
        return on.server.execute(
                name, (Command) leader -> leader.term().record(change).instant());
    }

    private static List<ReceiptRun> archiveReceipts(RunningServer on, String name) {
        record(on, name, new Cleaned(0, on.server.table(name).instant(), List.of(), List.of()));
        on.server.execute(name, (Command) leader -> {
            new ReceiptArchiver(leader.term(), 1).archiveIfDue(Duration.ZERO);
            return 0;
        });
        return on.server.table(name).ledger().runs();
    }

    private static Set<String> guesses(RunningServer on, String name) {
        return InputProperties.rulesOf(on.server.table(name)).guessed();
    }

    private static TableState awaitNewestLevel(RunningServer on, String name) {
        return await().pollInterval(Duration.ofMillis(5))
                .until(() -> on.server.table(name), table -> table.header().level() == FeatureLevel.NEWEST);
    }

    private static List<String> unerased(RunningServer on, String name) {
        TableState table = on.server.table(name);
        return Stream.concat(new Unerased(on.node, table).imported(), on.server.unerasedUntilMigrated(table))
                .map(holder -> holder.uri() + " " + holder.advice())
                .toList();
    }
}
