package io.tidemark.engine.pace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.core.MissingObjectException;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacedStoreTest {
    private final SteppingClock clock = new SteppingClock();
    private final Throttle throttle = new Throttle(clock);
    private final ObjectStore store = new PacedStore(new MemoryStore(), throttle);

    @Test
    void neverWaitsWithoutARate() {
        IntStream.range(0, 100).forEach(i -> store.put("a/" + i, new byte[1 << 20]));
        assertThat(clock.seconds()).isZero();
        assertThat(throttle.heldShare()).isZero();
    }

    @Test
    void spacesRequestsAndBytes() {
        throttle.setRate(100);
        IntStream.range(0, 100).forEach(i -> store.stat("a/b"));
        assertThat(clock.seconds()).isCloseTo(1, within(0.02));

        byte[] bytes = new byte[25 << 20];
        new Random(1).nextBytes(bytes);
        try (Upload upload = store.upload("a/b")) {
            upload.write(bytes, 0, bytes.length);
            upload.finish();
        }
        assertThat(clock.seconds()).isCloseTo(2, within(0.02));
        assertThat(throttle.heldShare()).isGreaterThan(0.9);
        assertThat(Arrays.equals(store.get("a/b"), bytes)).isTrue();
    }

    @Test
    void aRestEarnsNoBurst() {
        throttle.setRate(100);
        clock.sleep(Duration.ofSeconds(10));
        IntStream.range(0, 100).forEach(i -> store.stat("a/b"));
        assertThat(clock.seconds()).isCloseTo(11, within(0.02));
    }

    @Test
    void aWaitingRequestFeelsANewRate() {
        throttle.setRate(1);
        store.put("a/large", new byte[1 << 20]);
        clock.afterSleep = () -> throttle.setRate(Double.POSITIVE_INFINITY);
        store.stat("a/b");
        assertThat(clock.seconds()).isLessThan(0.2);
    }

    @Test
    void deletesEverythingInSteps() {
        List<String> names = IntStream.range(0, 100).mapToObj(i -> "a/" + i).toList();
        names.forEach(name -> store.put(name, new byte[1]));
        throttle.setRate(100);
        store.delete(names);
        assertThat(store.list("a/", 1)).isEmpty();
    }

    @Test
    void aPartThatIsSentInTheBackgroundKeepsItsPlaceInTheWindow() {
        CompletableFuture<Boolean> sent = new CompletableFuture<>();
        throttle.setRate(1);
        throttle.begin(0, () -> sent);
        clock.afterSleep = () -> sent.complete(true);
        store.stat("a/b");
        assertThat(sent).isDone();
    }

    @Test
    void aRateThatIsHardlyUsedIsNotTheLimit() {
        throttle.setRate(100);
        throttle.begin(1, CompletableFuture::new);
        clock.afterSleep = () -> {
            if (clock.seconds() > 2) {
                assertThat(throttle.heldShare()).isLessThan(0.1);
                throttle.setRate(Double.POSITIVE_INFINITY);
            }
        };
        store.stat("a/b");
        assertThat(clock.seconds()).isGreaterThan(2);
    }

    @Test
    void aFailedRequestLeavesTheWindow() {
        throttle.setRate(10);
        assertThatThrownBy(() -> store.get("a/absent")).isInstanceOf(MissingObjectException.class);
        assertThat(store.stat("a/absent")).isEmpty();
    }
}
