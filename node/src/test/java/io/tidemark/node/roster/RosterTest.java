package io.tidemark.node.roster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Cpus;
import io.tidemark.core.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class RosterTest {
    private static final NodeHeader OLD_WORKER = new NodeHeader("a", 5, "0.5.0", "wörker, one", "", 0, "");
    private static final NodeHeader NEW_SERVER = new NodeHeader("b", 6, "0.6.0", "other", "http://other", 0, "");

    private long seconds;
    private final Roster roster = new Roster(
            new Clock(), new NodeHeader("c", 6, "0.6.0", "own", "http://own", 0, ""), 6, Duration.ofSeconds(60));

    @Test
    void itKnowsTheCpusOfTheNodesThatTellThem() {
        roster.heard(new NodeHeader("w", 6, "0.7.0", "pinned", "", 0, "00000f01").toHeader());
        roster.heard("o,6,0.6.0,older,,0");
        roster.review();

        assertThat(roster.cpus()).containsOnlyKeys("pinned");
        assertThat(roster.cpus().values()).extracting(Cpus::count).containsExactly(5);
    }

    @Test
    void itKnowsEachNodesHeap() {
        roster.heard("o,6,0.6.0,older,,1000");
        roster.review();

        assertThat(roster.heapBytes()).containsExactly(Map.entry("older", 1000L));
    }

    @Test
    void theSmallestHeapIsThatOfAServer() {
        roster.heard(new NodeHeader("w", 6, "0.6.0", "worker", "", 1000, "").toHeader());
        roster.heard(new NodeHeader("s", 6, "0.6.0", "small", "http://small", 2000, "").toHeader());
        assertThat(roster.smallestServerHeapBytes()).isEqualTo(2000);
    }

    @Test
    void theLevelWaitsForEveryNodeThatWasHeardLately() {
        pass(59, NEW_SERVER);
        assertThat(roster.agreedLevel())
                .as("it has not listened for long enough")
                .isEqualTo(5);
        pass(100, NEW_SERVER, OLD_WORKER);
        pass(59, NEW_SERVER);
        assertThat(roster.agreedLevel()).isEqualTo(5);
        pass(1, NEW_SERVER);
        assertThat(roster.agreedLevel()).isEqualTo(6);
        roster.heard(OLD_WORKER.toHeader());
        assertThat(roster.agreedLevel()).isEqualTo(5);
    }

    @Test
    void aLevelThatTheStoreHasHoldsAtOnceUntilAnOlderNodeCalls() {
        roster.startAt(6);
        assertThat(roster.agreedLevel()).isEqualTo(6);

        roster.heard(new NodeHeader("d", 3, "0.5.0", "held at level 3", "", 0, "").toHeader());
        assertThat(roster.agreedLevel()).isEqualTo(5);
    }

    @Test
    void aServersOwnPauseIsNoSilenceOfOthers() {
        pass(100, OLD_WORKER);
        seconds += 600;
        pass(1);
        assertThat(roster.agreedLevel()).isEqualTo(5);
    }

    @Test
    void aServersOwnPauseTakesNoAgreementBack() {
        pass(60, NEW_SERVER);
        seconds += 600;
        pass(1);
        assertThat(roster.agreedLevel()).isEqualTo(6);
    }

    @Test
    void aServerIsExpectedBackUntilAnotherHasTakenItsPlace() {
        pass(10, NEW_SERVER);
        pass(10);
        assertThat(roster.expects("http://other")).isTrue();
        pass(2, new NodeHeader("d", 6, "0.6.0", "next", "http://next", 0, ""));
        assertThat(roster.expects("http://other")).isFalse();
        assertThat(roster.expects("http://next")).isTrue();
        pass(601);
        assertThat(roster.expects("http://next")).isFalse();
    }

    @Test
    void aSilentNodeIsRememberedForADayWithItsTime() {
        pass(10, NEW_SERVER, OLD_WORKER);
        assertThat(roster.liveServers()).containsExactly("http://other");
        pass(5, NEW_SERVER);
        pass(5);
        assertThat(roster.liveServers()).isEmpty();
        assertThat(roster.gone()).extracting(Roster.Member::nodeHeader).containsExactly(NEW_SERVER, OLD_WORKER);
        assertThat(roster.gone()).extracting(Roster.Member::lastHeardMillis).containsExactly(15_000L, 10_000L);
        pass(86_400);
        assertThat(roster.gone()).isEmpty();
    }

    private void pass(int count, NodeHeader... calling) {
        for (int i = 0; i < count; i++) {
            seconds++;
            List.of(calling).forEach(nodeHeader -> roster.heard(nodeHeader.toHeader()));
            roster.review();
        }
    }

    private final class Clock implements Scheduler {
        @Override
        public long nowMillis() {
            return seconds * 1000;
        }

        @Override
        public long nanoTime() {
            return seconds * 1_000_000_000;
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            throw new UnsupportedOperationException();
        }
    }
}
