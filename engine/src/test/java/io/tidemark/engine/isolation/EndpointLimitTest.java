package io.tidemark.engine.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

class EndpointLimitTest {
    private static final EndpointLimit.Kind SMALL = EndpointLimit.Kind.of(false, 4096);
    private static final EndpointLimit.Kind LARGE = EndpointLimit.Kind.of(false, 8 << 20);

    private int ceilingIfNearby = Integer.MAX_VALUE;
    private final SteppingClock clock = new SteppingClock();
    private EndpointLimit limit = new EndpointLimit(clock, () -> ceilingIfNearby);
    private final Random random = new Random(1);

    @Test
    void aStoreOfFourCoresGetsLittleMoreThanFourRequests() {
        answer(20_000, inFlight -> 2 * Math.max(1, inFlight / 4.0), 0.2);

        assertThat(limit.limit()).isBetween(4, 8);
    }

    @Test
    void aDistantStoreWithALongTailAndNoQueueGetsSeveral() {
        ceilingIfNearby = 1;
        answer(20_000, _ -> 30, 0.69);

        assertThat(limit.limit()).isGreaterThan(12);
    }

    @Test
    void aDistantStoreKeepsSomePlacesWhenItSeemsToQueue() {
        ceilingIfNearby = 1;
        answer(500, _ -> 30, 0.69);
        answer(300, _ -> 90, 0.69);

        assertThat(limit.limit()).isBetween(6, 16);
    }

    @Test
    void aStoreThatOthersOverloadGetsOneUntilThatProvesUsual() {
        answer(500, _ -> 8, 0.2);
        answer(300, _ -> 40, 0.2);
        assertThat(limit.limit()).isOne();

        answer(5_000, _ -> 40, 0.2);
        assertThat(limit.limit()).isGreaterThan(10);
    }

    @Test
    void aNearbyStoreStaysUnderItsCeilingWhenABusyWorkerMakesItSeemDistant() {
        ceilingIfNearby = 1;
        answer(500, _ -> 5, 0.2);
        answer(5_000, _ -> 30, 0.2);
        assertThat(limit.limit()).isOne();

        ceilingIfNearby = 7;
        answer(500, _ -> 30, 0.2);
        assertThat(limit.limit()).isEqualTo(7);
    }

    @Test
    void oneQuickReplyOfANewSizeDoesNotMakeADistantStoreNearby() {
        ceilingIfNearby = 1;
        answer(500, _ -> 30, 0.2);
        limit.took(EndpointLimit.Kind.of(false, 270_000), 10_000_000);
        answer(500, _ -> 30, 0.2);

        assertThat(limit.limit()).isGreaterThan(12);
    }

    @Test
    void aQuickSpellIsForgottenAlsoIfItsSizeIsNeverAskedForAgain() {
        ceilingIfNearby = 1;
        answer(500, _ -> 30, 0.2);
        for (int i = 0; i < 100; i++) {
            limit.took(EndpointLimit.Kind.of(false, 270_000), 10_000_000);
        }
        assertThat(limit.limit()).isOne();

        for (int minute = 0; minute < 6; minute++) {
            clock.sleep(Duration.ofMinutes(1));
            answer(500, _ -> 30, 0.2);
        }

        assertThat(limit.limit()).isGreaterThan(12);
    }

    @Test
    void theLooseLimitAllowsAShortQueueAndKeepsItsLeastPlacesInALongOne() {
        limit = EndpointLimit.againstLongQueues(new SteppingClock(), 2);
        answer(500, _ -> 1, 0.2);
        answer(500, _ -> 4, 0.2);
        assertThat(limit.limit()).isGreaterThanOrEqualTo(16);

        answer(300, _ -> 200, 0.2);
        assertThat(limit.limit()).isEqualTo(2);
    }

    @Test
    void aRequestWaitsForAPlace() {
        assertThat(limit.askForPlace()).isDone();
        CompletableFuture<Boolean> second = limit.askForPlace();
        assertThat(second).isNotDone();

        limit.leave();

        assertThat(second).isDone();
    }

    /** For a worker that always has more requests, of which every other one is large and takes ten times as long. */
    private void answer(int requests, IntToDoubleFunction millisByLimit, double spread) {
        for (int i = 0; i < requests; i++) {
            CompletableFuture<Boolean> place;
            do {
                place = limit.askForPlace();
            } while (place.isDone());
            double nanos = 1e6 * millisByLimit.applyAsDouble(limit.limit()) * Math.exp(spread * random.nextGaussian());
            limit.took(i % 2 == 0 ? SMALL : LARGE, (long) (i % 2 == 0 ? nanos : 10 * nanos));
            limit.leave();
        }
    }
}
