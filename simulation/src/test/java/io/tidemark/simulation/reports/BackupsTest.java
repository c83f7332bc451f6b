package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.backup.BackupReport;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.DropTable;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.check.BackupCheck;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.workload.Archivist;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BackupsTest {
    private static final Predicate<Call> COPY_OF_A_FILE = call -> call.from().startsWith("server")
            && call.verb() == Call.Verb.READ
            && call.subject().endsWith(".parquet");

    @ParameterizedTest
    @EnumSource
    void aLaterRunCopiesOnlyWhatIsNewAndRemovesWhatWasErased(Story.Log log) {
        Story.tell(log, Story.TAGGED, story -> {
            BackupCheck place = placeOf(story);
            String erased = story.fileOf(story.write(row(1, "a"), row(2, "b")));
            story.build(Layout.SORTED, "tag");
            assertThat(backUp(story, story.client, place).copiedBytes()).isPositive();
            assertThat(backUp(story, story.client, place).copiedObjects()).isZero();

            story.delete(1);
            story.compact();
            story.cleanAll();
            backUp(story, story.client, place);

            assertThat(place.objects().stat(erased)).isEmpty();
        });
    }

    @Test
    void aBackupEndsThoughCleanupOvertakesEachOfItsCopies() {
        Story.tell(Story.TAGGED, story -> {
            BackupCheck place = placeOf(story);
            story.write(row(0, "a"), row(1, "a"));
            Hold copy = story.hold(COPY_OF_A_FILE);
            CompletableFuture<BackupReport> run = story.meanwhile(client -> backUp(story, client, place));
            int rounds = 0;
            for (; awaitEither(story, copy, run); rounds++) {
                story.write(row(0, "round " + rounds), row(2 + rounds, "a"));
                story.compact();
                story.client
                        .process()
                        .awaitDone(
                                story.meanwhile(client -> client.execute(new Clean(0L, false))), Duration.ofSeconds(2));
                Hold overtaken = copy;
                copy = story.hold(COPY_OF_A_FILE);
                overtaken.release();
            }
            copy.release();

            assertThat(story.outcomeOf(run).tables()).hasSize(1);
            assertThat(rounds).as("one with no pin, and one with it").isEqualTo(2);
        });
    }

    @Test
    void aStalledRunHarmsNoLaterOne() {
        Story.tell(Story.TAGGED, story -> {
            BackupCheck place = placeOf(story);
            story.write(row(1, "a"));
            Hold copy = story.hold(COPY_OF_A_FILE);
            CompletableFuture<BackupReport> stalled = story.meanwhile(client -> backUp(story, client, place));
            story.reach(copy);
            long later = story.write(row(2, "b"));
            backUp(story, story.client, place);

            copy.release();

            assertThat(story.outcomeOf(stalled).tables().getFirst().instant()).isLessThan(later);
            assertThat(place.held().instant()).isGreaterThanOrEqualTo(later);
        });
    }

    @Test
    void aTableThatIsDroppedDuringItsCopyLeavesNothing() {
        Story.tell(Story.TAGGED, story -> {
            BackupCheck place = placeOf(story);
            story.write(row(1, "a"));
            backUp(story, story.client, place);
            String file = story.fileOf(story.write(row(2, "b")));
            Hold copy = story.hold(COPY_OF_A_FILE);
            CompletableFuture<BackupReport> run = story.meanwhile(client -> backUp(story, client, place));
            story.reach(copy);
            story.client.execute(new DropTable());
            story.await("its deletion", () -> !story.cluster.stores(file));

            copy.release();

            assertThat(story.outcomeOf(run).tables()).isEmpty();
            assertThat(place.objects().list("tables/", 1)).isEmpty();
        });
    }

    @Test
    void aLostFileIsNamedAndTheLastCopyStays() {
        Story.tell(Story.TAGGED, story -> {
            BackupCheck place = placeOf(story);
            String copied = story.fileOf(story.write(row(1, "a")));
            backUp(story, story.client, place);
            long held = place.held().instant();
            String lost = story.fileOf(story.write(row(2, "b")));
            story.cluster.oracle().sabotage(copied);
            story.cluster.oracle().sabotage(lost);

            assertThatThrownBy(() -> backUp(story, story.client, place)).hasMessageContainingAll("events", lost);

            assertThat(place.held().instant()).isEqualTo(held);
            assertThat(place.objects().stat(copied)).isPresent();
        });
    }

    @Test
    void anObjectThatListingsLackForAWhileIsNotCalledLost() {
        Story.tell(Story.TAGGED, story -> {
            BackupCheck place = placeOf(story);
            String file = story.fileOf(story.write(row(1, "a")));
            Runnable relist = story.cluster.faults().unlist(file);
            Hold look = story.hold(COPY_OF_A_FILE);
            CompletableFuture<BackupReport> run = story.meanwhile(client -> backUp(story, client, place));
            awaitEither(story, look, run);

            relist.run();
            look.release();

            assertThat(story.outcomeOf(run).tables()).hasSize(1);
            assertThat(place.objects().stat(file)).isPresent();
        });
    }

    @Test
    void aRottenOutputDoesNotReplaceItsSoundInputs() {
        Story.tell(Story.TAGGED, story -> {
            BackupCheck place = placeOf(story);
            String input = story.fileOf(story.write(row(1, "a")));
            story.write(row(2, "b"));
            backUp(story, story.client, place);
            story.compact();
            story.cleanAll();
            String output = story.state()
                    .retainedFiles()
                    .findFirst()
                    .orElseThrow()
                    .source()
                    .location();
            story.cluster.oracle().corrupt(output, 10);

            assertThatThrownBy(() -> backUp(story, story.client, place)).hasMessageContainingAll("events", output);

            assertThat(place.objects().stat(input)).isPresent();
            assertThat(place.objects().stat(output)).isEmpty();
        });
    }

    /** Returns whether the hold has caught a request. */
    private static boolean awaitEither(Story story, Hold hold, CompletableFuture<?> run) {
        story.await("a copy or the end", () -> hold.isCaught() || run.isDone());
        return !run.isDone();
    }

    private static BackupCheck placeOf(Story story) {
        return new BackupCheck(story.cluster.world(), story.cluster.oracle());
    }

    private static BackupReport backUp(Story story, Client client, BackupCheck place) {
        return new Archivist(story.cluster, client, place).backUp();
    }
}
