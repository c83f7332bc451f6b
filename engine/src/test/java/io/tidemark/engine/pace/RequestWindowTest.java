package io.tidemark.engine.pace;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
    private final SteppingClock clock = new SteppingClock();
    private final RequestWindow window = new RequestWindow(clock);

    @Test
    void admitsEverythingWithoutARate() {
        assertThat(admitted(enter(1000))).isEqualTo(1000);
    }

    @Test
    void admitsWhatTheRateNeedsOfThisStore() {
        window.setRate(1000);
        readsTake(40);
        List<CompletableFuture<?>> turns = enter(100);
        assertThat(admitted(turns)).isEqualTo(40);
        window.leave();
        assertThat(admitted(turns.subList(0, 41))).isEqualTo(41);
        window.setRate(2000);
        assertThat(admitted(turns)).isEqualTo(81);
    }

    @Test
    void aQueueAtTheStoreDoesNotWidenIt() {
        window.setRate(1000);
        readsTake(2);
        readsTake(50);
        assertThat(admitted(enter(100))).isEqualTo(2);
    }

    @Test
    void growsWithTheRateOnAStoreThatAnswersAtOnce() {
        window.setRate(4000);
        readsTake(0);
        assertThat(admitted(enter(100))).isEqualTo(4);
    }

    @Test
    void alwaysAdmitsOneAndTellsThatTheRestWait() {
        window.setRate(1);
        assertThat(admitted(enter(2))).isEqualTo(1);
        clock.sleep(Duration.ofSeconds(1));
        assertThat(window.heldShare()).isGreaterThan(0.9);
        window.leave();
        clock.sleep(Duration.ofSeconds(1));
        assertThat(window.heldShare()).isLessThan(0.1);
    }

    private void readsTake(long millis) {
        IntStream.range(0, 200).forEach(i -> window.smallReadTook(millis * 1_000_000));
    }

    private List<CompletableFuture<?>> enter(int requests) {
        List<CompletableFuture<?>> turns = new ArrayList<>();
        IntStream.range(0, requests).forEach(i -> turns.add(window.enter()));
        return turns;
    }

    private static long admitted(List<CompletableFuture<?>> turns) {
        return turns.stream().filter(CompletableFuture::isDone).count();
    }
}
