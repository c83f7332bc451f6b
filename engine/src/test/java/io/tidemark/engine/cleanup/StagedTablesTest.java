package io.tidemark.engine.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.OldVersion;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.catalog.marked.LiveNames;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StagedTablesTest {
    private static final String ID = "0123456789abcdef0123456789abcdef";
    private static final String FILE =
            new TablePaths(ID).incoming() + "data/00000-0-3f2b8c1e-5d4a-4b6f-9e7d-1a2b3c4d5e6f.parquet";

    private final Set<String> oldVersions = ConcurrentHashMap.newKeySet();
    private final ObjectStore store = new ForwardingStore(new MemoryStore()) {
        @Override
        public void delete(List<String> locations) {
            oldVersions.addAll(locations);
            inner.delete(locations);
        }

        @Override
        public List<OldVersion> eraseOldVersions(String folder, long deletedByMillis, Predicate<String> spared) {
            oldVersions.removeIf(
                    old -> old.startsWith(folder) && !spared.test(old) && deletedByMillis >= real.nowMillis());
            return List.of();
        }
    };
    private final SystemScheduler real = new SystemScheduler();
    private Duration passed = Duration.ZERO;
    private final Scheduler scheduler = new Scheduler() {
        @Override
        public long nowMillis() {
            return real.nowMillis();
        }

        @Override
        public long nanoTime() {
            return passed.toNanos();
        }

        @Override
        public RandomGenerator random() {
            return real.random();
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return real.fork(work);
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            return real.awaitDone(future, timeout);
        }
    };

    @AfterEach
    void stop() {
        real.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void filesGoAfterADayThatManyServersHaveCounted(boolean entered) {
        store.put(FILE, new byte[1]);
        if (entered) {
            new StagedTables(store, scheduler).add(ID, "copy");
        }

        passHours(23);
        assertThat(store.stat(FILE)).isPresent();

        passHours(2);
        assertThat(store.stat(FILE)).isEmpty();
        assertThat(store.list("catalog/", 1)).isEmpty();
        assertThat(new TableLog(store, ID).started())
                .as("no commit can come now")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"dropped with its files kept", "log lost", "all but its name lost"})
    void aTableKeepsItsFiles(String fate) {
        store.put(FILE, new byte[1]);
        new StagedTables(store, scheduler).add(ID, "copy");
        switch (fate) {
            case "log lost" -> store.put(Witness.folderOf(ID) + "1", new byte[1]);
            case "all but its name lost" -> new LiveNames(store).add("copy", ID);
            default -> new TableLog(store, ID).create(header(ID).asDropped(true, null), 0);
        }

        passHours(50);

        assertThat(store.stat(FILE)).isPresent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"invoice.pdf", "data/orders.parquet"})
    void anotherProgramsFolderIsLeftAlone(String name) {
        String foreign = new TablePaths(ID).incoming() + name;
        store.put(foreign, new byte[1]);
        store.put(FILE, new byte[1]);

        passHours(50);

        assertThat(store.list("incoming/", 3)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVersionedBucketKeepsNoneOfTheirFiles(boolean deletedByTheClient) {
        store.put(FILE, new byte[1]);
        new StagedTables(store, scheduler).add(ID, "copy");
        store.delete(deletedByTheClient ? List.of(FILE) : List.of());

        passHours(25);

        assertThat(store.stat(FILE)).isEmpty();
        assertThat(oldVersions).doesNotContain(FILE);
    }

    @Test
    void whatAJobWritesAfterItWasGivenUpGoesToo() {
        store.put(FILE, new byte[1]);
        new StagedTables(store, scheduler).add(ID, "copy");
        passHours(25);

        store.put(FILE, new byte[1]);
        passHours(26);

        assertThat(store.stat(FILE)).isEmpty();
    }

    @Test
    void aLaterTableOfThatNameIsToldOfThem() {
        StagedTables staged = new StagedTables(store, scheduler);
        staged.add(ID, "copy");
        TableState later =
                new TableLog(store, "later").create(header("later"), 0).state();
        assertThat(staged.foldersBeside(later)).isEmpty();

        store.put(FILE, new byte[1]);

        assertThat(staged.foldersBeside(later)).containsExactly(new TablePaths(ID).incoming());
    }

    @Test
    void aLaterTableIsStillToldOfACommitThatNeverGotItsName() {
        StagedTables staged = new StagedTables(store, scheduler);
        staged.add(ID, "copy");
        store.put(FILE, new byte[1]);
        new TableLog(store, ID).create(header(ID), 0);
        TableState later =
                new TableLog(store, "later").create(header("later"), 0).state();

        assertThat(staged.round()).isEmpty();

        passHours(50);

        assertThat(staged.round()).extracting(TableState::id).containsExactly(ID);
        assertThat(staged.foldersBeside(later)).containsExactly(new TablePaths(ID).incoming());
    }

    /** Two servers at a time, which each live for an hour. */
    private void passHours(int hours) {
        for (int hour = 0; hour < hours; hour++) {
            List<StagedTables> servers =
                    List.of(new StagedTables(store, scheduler), new StagedTables(store, scheduler));
            servers.forEach(StagedTables::round);
            passed = passed.plusHours(1);
            servers.forEach(StagedTables::round);
        }
    }

    private static TableHeader header(String id) {
        return new TableHeader(id, "copy", new Schema(List.of(), List.of()), Retention.DEFAULT, false);
    }
}
