package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.TAGGED;
import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.model.Manner;
import io.tidemark.simulation.model.ModelTerm;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.change.SnapshotTerms;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An engine's statement commits only if nobody has written or deleted one of its keys since it read them. */
class UnwrittenKeysTest {
    private static final Question OLD =
            new Question("tag", List.of(new ModelTerm("tag", 1)), Condition.equalTo("old"), Manner.PLAIN);

    @Test
    void aWholeDeletionByConditionComesAfterTheLastCheck() {
        Story.tell(TAGGED, story -> {
            long read = story.write(row(1, "old"));
            Write statement = story.request(story.upload(story.spec(), row(1, "back")));
            long rival = story.write(row(2, "other"));
            String keys = story.state()
                    .tail()
                    .keysBetween(read, rival)
                    .getFirst()
                    .keys()
                    .slice()
                    .location();
            // The next sequencer has to read the rival's keys.
            var sequencer = story.cluster.sequencer();
            sequencer.crash();
            sequencer.restart();
            story.await("a sequencer", () -> Client.succeeds(() -> story.write(row(3, "other"))));
            Hold check = story.hold(
                    call -> call.from().startsWith("server") && call.subject().equals(keys));
            CompletableFuture<TidemarkException> failure = story.meanwhile(
                    engine -> catchThrowableOfType(TidemarkException.class, () -> commit(engine, statement, read)));
            story.reach(check);

            story.client.deleteWhere("d", OLD);
            check.release();

            assertThat(story.outcomeOf(failure)).hasMessageContaining("came first");
        });
    }

    @Test
    void settledCommitsRefuseItOnlyForTheirOwnKeys() {
        Story.tell(TAGGED, story -> {
            long read = story.write(row(1, "old"), row(2, "other"), row(3, "other"));
            story.write(row(4, "other"));
            story.delete(2);
            story.compact();
            story.client.deleteWhere("d", OLD);

            for (int id : new int[] {1, 2, 4}) {
                Write statement = story.request(story.upload(story.spec(), row(id, "own")));
                assertThat(catchThrowableOfType(TidemarkException.class, () -> commit(story.client, statement, read)))
                        .hasMessageContaining("came first");
            }
            commit(story.client, story.request(story.upload(story.spec(), row(3, "own"))), read);
        });
    }

    private static void commit(Client engine, Write statement, long read) {
        engine.execute(new Commit(
                statement.requestId(),
                List.of(statement.cargo().getFirst().name()),
                List.of(),
                true,
                new CatalogFiles(engine.table().id(), List.of(), null, SnapshotTerms.NONE, 0, read)));
    }
}
