package io.tidemark.engine.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.cleanup.ListUnnamed;
import io.tidemark.engine.isolation.WritesInFlight;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Lane;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnDeathsTest {
    private static final String OWN = "http://own";

    private final StoppedClock clock = new StoppedClock();
    private final ObjectStore disk = new MemoryStore();

    /** One life of the node, with a task of each of these tables. */
    private final class Life {
        final OwnDeaths deaths = new OwnDeaths(disk, OWN, clock).recall();
        final TaskBoard board = new TaskBoard(clock, new WritesInFlight(clock));
        private long sequence;

        Life(String... tables) {
            board.heed(deaths);
            for (String table : tables) {
                board.submit(table, new ListUnnamed("", 0, new long[0]), new TaskGroup(Lane.UPKEEP), null);
            }
        }

        List<Message.Assignment> poll(String url) {
            return board.poll(new Message.Poll(url, sequence++, 4, Set.of(), url))
                    .tasks();
        }

        int secondsUntilATask() {
            int seconds = 0;
            for (; poll(OWN).isEmpty() && seconds < 1000; seconds++) {
                clock.pass(Duration.ofSeconds(1));
            }
            return seconds;
        }
    }

    @Test
    void aTaskThatKeepsEndingItsNodeRestsLongerEachTime() {
        assertThat(IntStream.range(0, 8).map(_ -> new Life("t").secondsUntilATask()))
                .containsExactly(0, 0, 0, 0, 1, 4, 9, 16);
    }

    @Test
    void otherTablesAndOtherWorkersDoNotWait() {
        dieSixTimes("t");

        Life life = new Life("t", "other");

        assertThat(life.poll(OWN)).hasSize(1);
        assertThat(life.poll("http://another")).hasSize(1);
        assertThat(life.board.delayOf("t").orElseThrow()).contains("died 5 times");
        assertThat(life.board.delayOf("other")).isEmpty();
    }

    @Test
    void suspectsRunOneAtATime() {
        IntStream.range(0, 4).forEach(_ -> new Life("t", "beside").poll(OWN));
        Life life = new Life("t", "beside");
        clock.pass(Duration.ofSeconds(2));

        assertThat(life.poll(OWN)).hasSize(1);
    }

    @Test
    void aSuccessClearsTheCount() {
        dieSixTimes("t");
        Life life = new Life("t");
        clock.pass(Duration.ofMinutes(1));

        life.board.report(new Message.Report(OWN, life.poll(OWN).getFirst().id(), Result.of(() -> 7)));
        life.poll(OWN);

        assertThat(new Life("t").secondsUntilATask()).isZero();
    }

    @Test
    void soDoesAnOrderlyStop() {
        dieSixTimes("t");

        new Life("t").deaths.close();

        assertThat(new Life("t").secondsUntilATask()).isZero();
    }

    private void dieSixTimes(String table) {
        IntStream.range(0, 6).forEach(_ -> new Life(table).secondsUntilATask());
    }
}
