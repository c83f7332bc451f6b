package io.tidemark.timeline.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.Restarts;
import io.tidemark.store.Restarts.Restart;
import io.tidemark.timeline.Fixtures;
import io.tidemark.timeline.change.Fenced;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostTimeTest {
    private static final long WRITTEN = 1_700_000_000_000L;
    private static final long STARTED = WRITTEN + 60_000;

    private final TableState resting = StateMachine.apply(
            StateMachine.apply(TableState.UNBORN, new TableCreated(Fixtures.HEADER), WRITTEN),
            Fixtures.commit("a"),
            WRITTEN);

    @Test
    void aTableHasLostTheTimeBeforeARestoreAlsoWhileItRests() {
        assertLost(new Restarts(STARTED * 1000, List.of()), new LostTime(WRITTEN + 1, STARTED));
    }

    @Test
    void aRestartLosesOnlyTheTimeAfterTheLastRun() {
        Restart restart = new Restart(0, STARTED - 500, STARTED * 1000);
        assertLost(new Restarts(0, List.of(restart)), new LostTime(STARTED - 499, STARTED));
    }

    @Test
    void aRunThatBeganWithASlowClockKeepsItsTimes() {
        long first = WRITTEN * 1000 + (1L << 36);
        long next = first + (1L << 36);
        TableState running = StateMachine.apply(resting, new Fenced("server", resting.instant(), first), WRITTEN + 1);
        TableState woken = StateMachine.apply(running, new Fenced("server", running.instant(), next), STARTED);
        Restarts restarts = new Restarts(0, List.of(new Restart(first, STARTED - 500, next)));

        assertThat(LostTime.in(woken, restarts)).containsExactly(new LostTime(STARTED - 499, STARTED));
    }

    private void assertLost(Restarts restarts, LostTime span) {
        TableState woken =
                StateMachine.apply(resting, new Fenced("server", resting.instant(), STARTED * 1000), STARTED + 9000);
        assertThat(LostTime.in(resting, restarts)).containsExactly(span);
        assertThat(LostTime.in(woken, restarts)).containsExactly(span);
    }
}
