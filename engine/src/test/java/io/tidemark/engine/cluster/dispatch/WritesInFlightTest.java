package io.tidemark.engine.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.isolation.WritesInFlight;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WritesInFlightTest {
    private final StoppedClock clock = new StoppedClock();
    private final WritesInFlight writes = new WritesInFlight(clock);

    @Test
    void commitsAtADistantStoreThatOverlapLeaveNoGapsToWaitFor() {
        commitIn(20);
        writes.commitBegins(0);
        clock.pass(Duration.ofMillis(150));
        for (int i = 0; i < 100; i++) {
            writes.commitBegins(0);
            clock.pass(Duration.ofMillis(50));
            writes.commitEnds(Duration.ofMillis(200));
            clock.pass(Duration.ofMillis(100));
        }
        writes.commitBegins(0);

        assertThat(writes.standstill()).isZero();
    }

    @Test
    void whereNoCommitEndsInTimeTasksDoNotWaitForTheFirstWritesEither() {
        commitIn(300);
        writes.partBegins();

        assertThat(writes.standstill()).isZero();
    }

    @Test
    void oneQuickCommitShieldsTheWritesOfASlowSpellAfterIt() {
        commitIn(300);
        commitIn(20);
        for (int i = 0; i < 100; i++) {
            commitIn(300);
        }
        writes.partBegins();

        assertThat(writes.standstill()).isPositive();
    }

    @Test
    void quickWritesKeepTheirShieldWhenTheyFillMostOfTheTime() {
        for (int i = 0; i < 200; i++) {
            writes.partBegins();
            assertThat(writes.standstill()).isPositive();
            clock.pass(Duration.ofMillis(20));
            writes.commitBegins(1);
            clock.pass(Duration.ofMillis(15));
            writes.commitEnds(Duration.ofMillis(15));
            assertThat(writes.standstill()).isZero();
            clock.pass(Duration.ofMillis(15));
        }
    }

    @Test
    void tasksWaitForTheChecksBeforeACommitAndNoLongerThanThatCommit() {
        writes.during(() -> {
            assertThat(writes.standstill()).isPositive();
            return writes.committing(0, () -> 1);
        });

        assertThat(writes.standstill()).isZero();
    }

    @Test
    void aFailedCommitDoesNotKeepTasksWaiting() {
        writes.partBegins();

        assertThatThrownBy(() -> writes.committing(1, () -> {
                    assertThat(writes.standstill()).isPositive();
                    throw new IllegalStateException();
                }))
                .isInstanceOf(IllegalStateException.class);

        assertThat(writes.standstill()).isZero();
    }

    private void commitIn(long millis) {
        writes.committing(0, () -> {
            clock.pass(Duration.ofMillis(millis));
            return 1;
        });
    }
}
