package io.tidemark.engine.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.isolation.WritesInFlight;
import org.junit.jupiter.api.Test;

class WritesInFlightTest {
    private final WritesInFlight writes = new WritesInFlight(new StoppedClock());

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
}
