package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Write;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WrongClockTest {
    private static final Duration PERIOD = Duration.ofMinutes(10);
    private static final Duration ERROR = Duration.ofDays(2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFastClockShortensNoRetention(boolean restarted) {
        keepsAllForThePeriod(story -> {
            story.cluster.servers().forEach(server -> server.setClockError(ERROR));
            if (restarted) {
                restartServers(story);
            }
        });
    }

    @Test
    void aSlowClocksCommitsDoNotAgeEarlierOnes() {
        keepsAllForThePeriod(story -> {
            story.cluster.servers().forEach(server -> server.setClockError(ERROR.negated()));
            for (int id = 10; id < 13; id++) {
                story.write(row(id, "slow"));
                story.client.process().sleep(Duration.ofSeconds(7));
            }
            story.cluster.servers().forEach(server -> server.setClockError(Duration.ZERO));
        });
    }

    @Test
    void aRetentionPassesThoughNoProcessLivesThatLong() {
        tell(story -> {
            story.write(row(1, "a"));
            long replacing = story.write(row(1, "b"));
            story.client.process().sleep(Duration.ofSeconds(7));
            story.write(row(2, "c"));
            for (int life = 0; life < 6; life++) {
                story.client.process().sleep(PERIOD.dividedBy(3));
                restartServers(story);
            }
            assertThat(story.state().horizon()).isGreaterThanOrEqualTo(replacing);
            assertThat(story.state().ledger().voidBefore()).isGreaterThanOrEqualTo(replacing);
        });
    }

    @Test
    void aServerThatStopsPassesOnTheAgesThatItHasMeasured() {
        tell(story -> {
            story.write(row(1, "a"));
            long replacing = story.write(row(1, "b"));
            story.client.process().sleep(Duration.ofSeconds(2));
            story.write(row(2, "c"));
            story.client.process().sleep(Duration.ofSeconds(30));
            story.cluster.servers().forEach(Machine::shutDown);
            story.client.process().sleep(Duration.ofSeconds(2));
            restartServers(story);

            story.client.execute(new Clean(25L, false));
            assertThat(story.state().horizon()).isGreaterThanOrEqualTo(replacing);
        });
    }

    @Test
    void aPlannersSlowClockDoesNotHaveItsCopyOfRowsDeletedUnderItsQuery() {
        tell(story -> {
            long instant = story.write(row(1, "a"));
            String copy = story.state().paths().plans() + "rows-" + instant + "-0-name.parquet";
            story.client.store().put(copy, new byte[1]);
            story.client.execute(new Clean(null, false));
            assertThat(story.cluster.stores(copy)).isTrue();
            story.await("its deletion", () -> !story.cluster.stores(copy));
        });
    }

    private static void keepsAllForThePeriod(Consumer<Story> fault) {
        tell(story -> {
            Write first = story.request(story.upload(story.spec(), row(1, "a")));
            long instant = story.client.commit(first);
            for (int id = 2; id < 5; id++) {
                story.client.process().sleep(Duration.ofSeconds(7));
                story.write(row(id, "b"));
            }
            fault.accept(story);
            story.client.process().sleep(PERIOD.dividedBy(2));
            story.client.execute(new Clean(null, false));

            assertThat(story.state().horizon()).isLessThanOrEqualTo(instant);
            assertThat(story.client.commit(first)).isEqualTo(instant);
            story.await("the horizon", () -> story.state().horizon() > instant);
            story.await("voiding", () -> story.state().ledger().voidBefore() > instant);
        });
    }

    private static void restartServers(Story story) {
        story.cluster.servers().forEach(Machine::crash);
        story.cluster.servers().forEach(Machine::restart);
        story.await("a sequencer", () -> Client.succeeds(() -> story.client.execute(new Clean(null, false))));
    }

    private static void tell(Consumer<Story> script) {
        long seconds = PERIOD.toSeconds();
        Story.tell(1, Story.TAGGED, new Retention(seconds, seconds, 86_400), Settings.DEFAULT, script);
    }
}
