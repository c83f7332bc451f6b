package io.tidemark.node.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MissGateTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final MissGate gate = new MissGate(scheduler, 100);

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void aStoreThatSlowsDownGetsFewReadsAndTheOthersWaitTheirTurn() {
        report(100, 2);
        report(100, 50);
        assertThat(gate.limit()).isEqualTo(4);

        CompletableFuture<Boolean> queued = fillAndQueueOne();
        gate.leave();

        assertThat(scheduler.await(queued)).isTrue();
    }

    @Test
    void aStoreThatStaysSlowIsTakenAsItIsAndGetsMoreReadsAgain() {
        report(100, 2);
        report(2_000, 50);
        CompletableFuture<Boolean> queued = fillAndQueueOne();

        report(200, 50);
        gate.leave();

        assertThat(scheduler.await(queued)).isTrue();
        assertThat(gate.limit()).isEqualTo(100);
    }

    @Test
    void threeSingleMissesPassEachOneOfALargeAnswer() {
        CompletableFuture<Boolean> bulk = fillAndQueueOne();
        List<CompletableFuture<Boolean>> single =
                Stream.generate(() -> queue(false)).limit(4).toList();

        for (CompletableFuture<Boolean> next : List.of(single.get(0), single.get(1), single.get(2), bulk)) {
            gate.leave();
            assertThat(scheduler.awaitDone(next, Duration.ofMinutes(1))).isTrue();
        }

        assertThat(single.get(3)).isNotDone();
    }

    private CompletableFuture<Boolean> fillAndQueueOne() {
        for (int i = 0; i < gate.limit(); i++) {
            assertThat(gate.enter(false)).isFalse();
        }
        return queue(true);
    }

    private CompletableFuture<Boolean> queue(boolean bulk) {
        int before = gate.queued();
        CompletableFuture<Boolean> queued = scheduler.fork(() -> gate.enter(bulk));
        while (gate.queued() == before) {
            scheduler.sleep(Duration.ofMillis(1));
        }
        return queued;
    }

    private void report(int reads, int millis) {
        for (int i = 0; i < reads; i++) {
            gate.took(Duration.ofMillis(millis));
        }
    }
}
