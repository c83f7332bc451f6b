package io.tidemark.engine.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cleanup.ListUnnamed;
import io.tidemark.engine.isolation.WritesInFlight;
import io.tidemark.engine.rpc.Failure;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ExhaustionsTest {
    private final StoppedClock clock = new StoppedClock();
    private final TaskBoard board = new TaskBoard(clock, new WritesInFlight(clock));
    private final AtomicInteger timesMade = new AtomicInteger();
    private int lives;

    @Test
    void aTaskThatExhaustsItsWorkersFailsWithTheReasonAndSoDoesItsOwnersNext() {
        CompletableFuture<Result> task = submit("index 1", Lane.UPKEEP);

        for (int death = 0; death < Exhaustions.LEAST_DEATHS; death++) {
            assertThat(task).isNotDone();
            die(true);
        }

        Failure failure = Objects.requireNonNull(task.join().failure());
        assertThat(failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(failure.message()).contains("3 workers have run out of memory", "ListUnnamed");
        assertThat(submit("index 1", Lane.UPKEEP)).isCompletedWithValue(task.join());
        assertThat(submit("index 2", Lane.UPKEEP)).isNotDone();
    }

    @Test
    void deathsOfNoKnownCauseFailNothingButTheTaskIsMadeAnew() {
        CompletableFuture<Result> task = submit("index 1", Lane.UPKEEP);

        for (int death = 0; death < 10; death++) {
            die(false);
        }

        assertThat(task).isNotDone();
        assertThat(timesMade).hasValue(11);
    }

    @Test
    void aSoundTaskIsNotBlamedForANeighbourThatNeverSucceeds() {
        CompletableFuture<Result> sound = submit("index 1", Lane.UPKEEP);

        for (int death = 0; death < 10; death++) {
            CompletableFuture<Result> deadly = submit("", Lane.QUICK);
            die(true);
            deadly.cancel(false);
        }

        assertThat(sound).isNotDone();
    }

    @Test
    void aNeighbourThatSucceedsElsewhereShieldsNoTask() {
        CompletableFuture<Result> deadly = submit("index 1", Lane.UPKEEP);

        for (int death = 0; death < Exhaustions.MOST_DEATHS && !deadly.isDone(); death++) {
            CompletableFuture<Result> neighbour = submit("", Lane.QUICK);
            die(true);
            String other = "other#" + death;
            poll(other, 1).stream()
                    .filter(task -> task.lane() == Lane.QUICK)
                    .forEach(task -> board.report(new Message.Report(other, task.id(), Result.of(() -> 7))));
            assertThat(neighbour).isDone();
            board.poll(Message.Poll.last(other));
            board.review();
        }

        assertThat(deadly).isDone();
    }

    private CompletableFuture<Result> submit(String owner, Lane lane) {
        return board.submit(
                "t",
                owner,
                () -> {
                    timesMade.incrementAndGet();
                    return new ListUnnamed("", 0, new long[0]);
                },
                new TaskGroup(lane),
                null);
    }

    private void die(boolean outOfMemory) {
        clock.pass(Duration.ofMinutes(2));
        board.review();
        String worker = "worker#" + lives++;
        assertThat(poll(worker, 1)).isNotEmpty();
        assertThat(board.noteOutOfMemory(worker, outOfMemory)).isTrue();
        clock.pass(Duration.ofSeconds(5));
        board.review();
    }

    private List<Message.Assignment> poll(String worker, int slots) {
        return board.poll(new Message.Poll(worker, 0, slots, Set.of(), null)).tasks();
    }
}
