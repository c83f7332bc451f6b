package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.TAGGED;
import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.LiveKeys;
import io.tidemark.engine.commit.OfferedKeys;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An append that may replace no row: its server looks for live keys, and the sequencer for those that were written since. */
class UnwrittenKeysTest {
    @Test
    void aRivalThatIsNotDecidedYetRefusesIt() {
        Story.tell(TAGGED, story -> {
            story.write(row(2, "other"));
            assertRefusedBehind(story, story.request(story.upload(story.spec(), row(1, "rival"))));
        });
    }

    @Test
    void aFirstImportThatIsNotDecidedYetRefusesIt() {
        Story.tell(TAGGED, story -> {
            Cargo file = story.client.writeFile(TAGGED, List.<Object[]>of(row(1, "rival")));
            assertRefusedBehind(story, story.client.newRequest(List.of(file), false));
        });
    }

    @Test
    void aNewSequencerKnowsTheKeysThatTheLastOneTook() {
        Story.tell(TAGGED, story -> {
            story.write(row(2, "other"));
            TableState searched = story.state();
            story.write(row(1, "rival"));
            var sequencer = story.cluster.sequencer();
            sequencer.crash();
            sequencer.restart();
            story.await("a sequencer", () -> Client.succeeds(() -> story.write(row(3, "other"))));

            assertThat(failureOf(story.client, append(story, 1), searched)).hasMessageContaining("came first");
            Write passing = append(story, 4);
            assertThat(commit(story.client, passing, searched)).isEqualTo(commit(story.client, passing, searched));
        });
    }

    @Test
    void settledCommitsRefuseItOnlyForTheirOwnKeys() {
        Story.tell(TAGGED, story -> {
            story.write(row(1, "old"), row(2, "other"));
            TableState searched = story.state();
            story.write(row(4, "other"));
            story.delete(2);
            story.compact();

            assertThat(failureOf(story.client, append(story, 4), searched)).hasMessageContaining("came first");
            commit(story.client, append(story, 3), searched);
        });
    }

    @Test
    void aRewriteIsRefusedByALaterDeleteOfItsKeyAndNotByAWrite() {
        Story.tell(TAGGED, story -> {
            story.write(row(1, "old"), row(2, "old"), row(3, "old"), row(4, "old"));
            TableState searched = story.state();
            CatalogFiles rewrite =
                    new CatalogFiles(searched.id(), List.of(), null, SnapshotTerms.NONE).withKeysKeptIn(searched);
            story.delete(1);
            story.compact();
            story.delete(2);
            story.write(row(3, "other"));

            for (int deleted = 1; deleted <= 2; deleted++) {
                Write append = append(story, deleted);
                assertThat(catchThrowableOfType(TidemarkException.class, () -> commit(story.client, append, rewrite)))
                        .hasMessageContaining("came first");
            }
            commit(story.client, append(story, 3), rewrite);
        });
    }

    @Test
    void aSearchThatCleanupOvertakesFindsTheRowInItsNewFile() {
        Story.tell(TAGGED, story -> {
            String searched = story.fileOf(story.write(row(1, "old")));
            story.write(row(2, "other"));
            TableState table = story.state();
            Cargo own = story.client.writeFile(TAGGED, List.<Object[]>of(row(1, "own")));
            Hold read = story.hold(
                    call -> call.from().startsWith("server") && call.subject().equals(searched));
            CompletableFuture<TidemarkException> failure = story.meanwhile(writer -> search(writer, table, own));
            story.reach(read);
            story.compact();
            story.cleanAll();
            read.release();

            assertThat(story.outcomeOf(failure)).hasMessageContaining("(id=1)");
        });
    }

    @Test
    void aFileThatIsAwayIsNotTakenToLackTheKey() {
        Story.tell(TAGGED, story -> {
            String searched = story.fileOf(story.write(row(1, "old")));
            TableState table = story.state();
            Cargo own = story.client.writeFile(TAGGED, List.<Object[]>of(row(1, "own")));
            story.cluster.faults().hide(searched, Duration.ofMinutes(1));

            assertThat(search(story.client, table, own).code()).isEqualTo(ErrorCode.UNAVAILABLE);
            story.client.process().sleep(Duration.ofMinutes(1));
        });
    }

    private static void assertRefusedBehind(Story story, Write rival) {
        TableState searched = story.state();
        Write append = append(story, 1);
        Hold put = story.hold(Story.PUT_OF_A_SLOT);
        CompletableFuture<Long> first = story.meanwhile(writer -> writer.commit(rival));
        story.reach(put);
        CompletableFuture<TidemarkException> failure = story.meanwhile(engine -> failureOf(engine, append, searched));
        story.client.process().sleep(Duration.ofMillis(500));
        put.release();

        story.outcomeOf(first);
        assertThat(story.outcomeOf(failure)).hasMessageContaining("came first");
    }

    private static TidemarkException search(Client writer, TableState table, Cargo file) {
        return writer.ask("search", (server, _) -> {
            TableReader reader = server.reader(table);
            ParquetSource source = reader.context().parquet().inspect(file.name(), TAGGED);
            LiveKeys live =
                    new LiveKeys(reader, new OfferedKeys(reader.context(), TAGGED.keyColumns(), List.of(source)));
            return catchThrowableOfType(TidemarkException.class, () -> live.requireNoneIn(table));
        });
    }

    private static Write append(Story story, int id) {
        return story.request(story.upload(story.spec(), row(id, "own")));
    }

    private static TidemarkException failureOf(Client engine, Write append, TableState searched) {
        return catchThrowableOfType(TidemarkException.class, () -> commit(engine, append, searched));
    }

    private static long commit(Client engine, Write append, TableState searched) {
        return commit(
                engine,
                append,
                new CatalogFiles(searched.id(), List.of(), null, SnapshotTerms.NONE).withKeysNewIn(searched));
    }

    private static long commit(Client engine, Write append, CatalogFiles terms) {
        return engine.execute(
                new Commit(append.requestId(), List.of(append.cargo().getFirst().name()), List.of(), true, terms));
    }
}
