package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.FurtherStores;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Hold;
import io.tidemark.store.ClusterStore;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.StoreConfig;
import io.tidemark.store.Stores;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An address leads to an empty bucket for a while. It takes writes, and only its lack of a claim shows it. */
class BlankStoreTest {
    enum Blank {
        MAIN_STORE_WITH_THE_LOG,
        MAIN_STORE_BESIDE_THE_LOG,
        LOG_STORE
    }

    @ParameterizedTest
    @MethodSource("blanksAndLogs")
    void noCommitIsAcknowledged(Blank blank, Story.Log log) {
        tell(blank, log, (story, swap) -> {
            Write write = story.request(story.upload(story.spec(), row(1, "second")));
            Runnable swapBack = swap.get();

            CompletableFuture<Long> commit = story.meanwhile(writer -> writer.commit(write));
            story.client.process().sleep(Duration.ofSeconds(2));
            assertThat(commit.state()).isNotEqualTo(Future.State.SUCCESS);

            swapBack.run();
            story.await("the commit", () -> Client.succeeds(() -> story.client.commit(write)));
        });
    }

    @ParameterizedTest
    @MethodSource("blanksAndLogs")
    void aSlotThatWentThereBetweenTwoSightingsOfTheClaimIsNotAcknowledged(Blank blank, Story.Log log) {
        tellOfAHost(blank, log, story -> {
            Write write = story.request(story.upload(story.spec(), row(1, "second")));
            story.cluster
                    .faults()
                    .swallow(name -> name.matches(".*(/slots/|/copies/|-slot-).*"), Duration.ofMillis(500));

            story.await("the commit", () -> Client.succeeds(() -> story.client.commit(write)));

            assertThat(story.cluster.oracle().model().instantOf(write)).isPresent();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"MAIN_STORE_WITH_THE_LOG", "MAIN_STORE_BESIDE_THE_LOG"})
    void aPartThatIsGoneOnceTheClaimIsBackIsNotCommitted(Blank blank) {
        tellOfAHost(blank, Story.Log.BY_TERMS, story -> {
            Write write = story.request(story.upload(story.spec(), row(1, "second")));
            List<Hold> looks = holdLooksForTheClaim(story, "server");
            CompletableFuture<Boolean> commit = story.meanwhile(writer -> Client.succeeds(() -> writer.commit(write)));
            story.reach(looks.getFirst());
            story.client.process().sleep(Duration.ofMillis(200));

            story.cluster
                    .faults()
                    .refuse(
                            call -> call.subject().contains("/uploads/"),
                            _ -> ErrorCode.UNAVAILABLE.error("Gone"),
                            Duration.ofHours(1));
            looks.forEach(Hold::release);

            story.client.process().sleep(Duration.ofSeconds(2));
            assertThat(story.cluster.oracle().model().instantOf(write)).isEmpty();
            story.cluster.faults().heal();
            story.outcomeOf(commit);
        });
    }

    @Test
    void aSlotThatIsGoneOnceTheClaimIsBackIsNotBelieved() {
        tellOfAHost(Blank.LOG_STORE, Story.Log.NUMBERED, story -> {
            Timeline reader = new Timeline(
                    new TableLog(story.client.store(), story.state().id()), story.client.process());
            long slot = reader.fresh().slot();
            story.write(row(1, "second"));
            List<Hold> looks =
                    holdLooksForTheClaim(story, story.client.process().name());
            CompletableFuture<?> read = story.client.process().fork(reader::fresh);
            story.reach(looks.getFirst());
            // The first look may be on its way before the slot has been read.
            story.client.process().sleep(Duration.ofMillis(200));

            for (String name : List.of("log/%s/slots/%016d", "log/%s/witness/copies/%016d")) {
                story.cluster.faults().hide(name.formatted(story.state().id(), slot + 1), Duration.ofSeconds(1));
            }
            looks.forEach(Hold::release);

            assertThatThrownBy(() -> story.outcomeOf(read)).hasMessageContaining("wrong disk");
            story.cluster.faults().heal();
        });
    }

    static Stream<Arguments> blanksAndLogs() {
        return Stream.of(Blank.values())
                .flatMap(blank -> Stream.of(Story.Log.values()).map(log -> Arguments.of(blank, log)));
    }

    private static List<Hold> holdLooksForTheClaim(Story story, String process) {
        return Stream.generate(() -> story.hold(call ->
                        call.from().startsWith(process) && call.subject().endsWith(WatchedStore.CLAIM)))
                .limit(20)
                .toList();
    }

    private static void tellOfAHost(Blank blank, Story.Log log, Consumer<Story> script) {
        tell(blank, log, (story, _) -> {
            story.cluster.faults().letStoreLockNames();
            script.accept(story);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aBlankLogDoesNotPassForOneThatHasEnded(Story.Log log) {
        tell(Blank.LOG_STORE, log, (story, swap) -> {
            Timeline reader = new Timeline(
                    new TableLog(story.client.store(), story.state().id()), story.client.process());
            reader.fresh();
            Runnable swapBack = swap.get();

            assertThatThrownBy(reader::fresh).hasMessageContaining("wrong disk");

            swapBack.run();
            reader.fresh();
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"tables/t/work/a", "tables/t/released/a", "log/t/checkpoints/a", "log/t/pages/a", "catalog/t/a"})
    void noOtherWriteSucceeds(String location) {
        ObjectStore bucket = new MemoryStore();
        ObjectStore swappedByAWrite = new ForwardingStore(bucket) {
            @Override
            protected <T> T around(RequestKind kind, long bytes, Supplier<T> request) {
                if (Set.of(RequestKind.PUT, RequestKind.PUT_IF_ABSENT, RequestKind.UPLOAD)
                        .contains(kind)) {
                    bucket.delete(List.of(WatchedStore.CLAIM));
                }
                return request.get();
            }
        };
        try (ClusterStore store =
                Stores.joined(StoreConfig.of(FurtherStores.MAIN), _ -> swappedByAWrite, new SystemScheduler())) {
            for (Runnable write : List.<Runnable>of(
                    () -> store.put(location, new byte[1]),
                    () -> store.putIfAbsent(location, new byte[1]),
                    () -> store.upload(location).finish())) {
                bucket.put(WatchedStore.CLAIM, new byte[1]);
                assertThatThrownBy(write::run).hasMessageContaining("wrong disk");
            }
        }
    }

    @Test
    void itDoesNotPassForACatalogWithNoTables() {
        try (ClusterStore store =
                Stores.joined(StoreConfig.of(FurtherStores.MAIN), _ -> new MemoryStore(), new SystemScheduler())) {
            for (Runnable read : List.<Runnable>of(
                    () -> store.list("catalog/t/", 1),
                    () -> store.stat("catalog/t/0"),
                    () -> store.get("catalog/t/0"),
                    () -> store.read(new Slice("tables/t/uploads/a", 0, 1)))) {
                assertThatThrownBy(read::run).hasMessageContaining("wrong disk");
            }
        }
    }

    private static void tell(Blank blank, Story.Log log, BiConsumer<Story, Supplier<Runnable>> script) {
        Cluster cluster = log.in(Story.ofQuickNodes(1, Story.TAGGED));
        FurtherStores stores = cluster.addStores(0, 0, blank != Blank.MAIN_STORE_WITH_THE_LOG);
        Story.tell(cluster, 2, story -> {
            story.write(row(0, "first"));
            script.accept(
                    story, () -> stores.hideClaimOf(blank == Blank.LOG_STORE ? FurtherStores.LOG : FurtherStores.MAIN));
        });
    }
}
