package io.tidemark.engine.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.engine.cleanup.ListUnnamed;
import io.tidemark.engine.isolation.WritesInFlight;
import io.tidemark.engine.rpc.Failure;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class OddWorkerTest {
    private static final Failure DAMAGE =
            new Failure(ErrorCode.DAMAGED, "its checksum is wrong", "file:///lake/0.parquet");

    private final StoppedClock clock = new StoppedClock();
    private final TaskBoard board = new TaskBoard(clock, new WritesInFlight(clock));
    private final TaskGroup group = new TaskGroup(Lane.UPKEEP);
    private final List<String> workers = new ArrayList<>();
    private long sequence;

    @ParameterizedTest
    @EnumSource(names = {"DAMAGED", "INTERNAL", "INVALID", "UNAVAILABLE"})
    void anotherWorkerTriesAndTheOddOneIsSetAside(ErrorCode code) {
        join("odd", "good");
        CompletableFuture<Result> task = submit();

        assertThat(work("odd", new Failure(code, "no luck", null))).isOne();
        pass(Duration.ofSeconds(1));
        assertThat(poll("odd")).isEmpty();
        assertThat(work("good", null)).isOne();

        assertThat(task.join().failure()).isNull();
        assertThat(board.setAside()).isEqualTo(Map.of("odd", "no luck"));
    }

    @Test
    void aWorkerIsNotBlamedForAMissingObjectOfWhichAnotherHasACopy() {
        join("cold", "warm");
        CompletableFuture<Result> task = submit();

        work("cold", Failure.of(new MissingObjectException("tables/t/work/1.run")));
        work("warm", null);

        assertThat(task.join().failure()).isNull();
        assertThat(board.setAside()).isEmpty();
    }

    @Test
    void aWorkerIsNotBlamedForAStoreThatAsksForFewerRequests() {
        join("refused", "lucky");
        CompletableFuture<Result> task = submit();

        work("refused", Failure.of(StoreFault.ofRead(StoreFault.Kind.THROTTLED, "s3://lake/0.parquet", "SlowDown")));
        work("lucky", null);

        assertThat(task.join().failure()).isNull();
        assertThat(board.setAside()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerIsBlamedForASilentStoreOnlyIfItAloneFoundItSo(boolean anotherDidToo) {
        join("first", "second", "third");
        submit();
        Failure silence = Failure.of(StoreFault.ofRead(StoreFault.Kind.FAILED, "s3://lake/0.parquet", "no answer"));

        work("first", silence);
        work("second", anotherDidToo ? silence : null);
        work("third", null);

        assertThat(board.setAside().keySet()).isEqualTo(anotherDidToo ? Set.of() : Set.of("first"));
    }

    @Test
    void aTaskThatEndsEachOfItsWorkersIsTriedEverMoreRarelyAndNeverFails() {
        CompletableFuture<Result> task = submit();
        assertThat(deathsWithin(Duration.ofMinutes(3))).isBetween(8, 10);
        deathsWithin(Duration.ofHours(2));
        assertThat(deathsWithin(Duration.ofHours(1))).isBetween(5, 6);

        assertThat(task).isNotDone();
        assertThat(board.delayOf("").orElseThrow()).contains("have died", "ListUnnamed", "memory");
        assertThat(board.delayOf("another")).isEmpty();

        pass(Duration.ofMinutes(10));
        assertThat(work("sound", null)).isOne();
        assertThat(task.join().failure()).isNull();
        assertThat(board.delayOf("")).isEmpty();
    }

    @Test
    void aQuickTaskRunsSoonAfterAnyNumberOfDeaths() {
        CompletableFuture<Result> task = board.submit(new ListUnnamed("", 0, new long[0]), new TaskGroup(Lane.QUICK));
        deathsWithin(Duration.ofHours(1));

        pass(Duration.ofSeconds(20));

        assertThat(work("sound", null)).isOne();
        assertThat(task.join().failure()).isNull();
    }

    @Test
    void aQuickSuspectDoesNotWaitForALongOne() {
        submit();
        assertThat(deathsWithin(Duration.ofSeconds(15))).isEqualTo(WorkerDeaths.DEATHS_OF_A_SUSPECT);
        pass(Duration.ofSeconds(1));
        Set<Long> running = Set.of(poll("sound").getFirst().id());
        Supplier<List<Message.Assignment>> pollOfSound =
                () -> board.poll(new Message.Poll("sound", sequence++, 1, running, null))
                        .tasks();
        board.submit(new ListUnnamed("", 0, new long[0]), new TaskGroup(Lane.QUICK));
        for (int i = 0; i < WorkerDeaths.DEATHS_OF_A_SUSPECT; i++) {
            assertThat(poll("dies-" + i)).hasSize(1);
            clock.pass(Duration.ofSeconds(5));
            assertThat(pollOfSound.get()).isEmpty();
            board.review();
        }
        assertThat(pollOfSound.get()).isEmpty();

        pass(Duration.ofSeconds(1));

        assertThat(pollOfSound.get()).extracting(Message.Assignment::lane).containsExactly(Lane.QUICK);
    }

    @Test
    void oneWorkerThatKeepsCrashingFailsNoTaskBesideABusyOne() {
        CompletableFuture<Result> task = submit();
        int deaths = 0;

        for (int start = 0; start < 1000; start++) {
            deaths += poll("broken#" + start).size();
            clock.pass(Duration.ofSeconds(5));
            board.poll(new Message.Poll("sound#0", sequence++, 0, Set.of(), null));
            board.review();
        }

        assertThat(task).isNotDone();
        assertThat(deaths).as("one in ten minutes, in case the other is stuck").isBetween(10, 12);
        assertThat(work("sound#0", null)).isOne();
        assertThat(task.join().failure()).isNull();
    }

    @Test
    void aTaskThatEndsTheOnlyWorkerAgainAndAgainOnlyWaits() {
        CompletableFuture<Result> task = submit();

        for (int start = 0; start < 30; start++) {
            poll("only#" + start);
            pass(Duration.ofSeconds(5));
        }
        pass(Duration.ofMinutes(1));

        assertThat(work("only#last", null)).isOne();
        assertThat(task.join().failure()).isNull();
    }

    @Test
    void aSuspectHoldsBackNoOtherTask() {
        CompletableFuture<Result> fatal = submit();
        deathsWithin(Duration.ofMinutes(3));

        CompletableFuture<Result> alike = submit();

        assertThat(work("sound", null)).isOne();
        assertThat(alike.join().failure()).isNull();
        assertThat(fatal).isNotDone();
    }

    @Test
    void aWorkerThatWasOnlySilentCountsAgainstNoTask() {
        CompletableFuture<Result> task = submit();
        for (int i = 0; i < 6 * WorkerDeaths.DEATHS_OF_A_SUSPECT; i++) {
            assertThat(poll("paused")).hasSize(1);
            pass(Duration.ofSeconds(5));
        }
        assertThat(work("paused", null)).isOne();
        assertThat(task.join().failure()).isNull();
    }

    @Test
    void workersThatAreStoppedCountAgainstNoTask() {
        CompletableFuture<Result> task = submit();
        for (int i = 0; i < 6 * WorkerDeaths.DEATHS_OF_A_SUSPECT; i++) {
            assertThat(poll("spot-" + i)).hasSize(1);
            board.noteStopping("spot-" + i);
            pass(Duration.ofSeconds(5));
        }
        assertThat(work("last", null)).isOne();
        assertThat(task.join().failure()).isNull();
    }

    /** A new worker starts every few seconds, and dies of any task. */
    private int deathsWithin(Duration time) {
        int deaths = 0;
        for (int i = 0; i < time.toSeconds() / 5; i++) {
            deaths += poll("worker-" + sequence).size();
            pass(Duration.ofSeconds(5));
        }
        return deaths;
    }

    @Test
    void aWorkerIsSetAsideForLongerEachTime() {
        join("odd", "good");

        assertThat(IntStream.range(0, 3).map(_ -> secondsAsideAfterAFailure())).containsExactly(10, 20, 40);
    }

    @Test
    void damageCountsOnceEveryWorkerHasFoundIt() {
        join("first", "second", "third");
        CompletableFuture<Result> task = submit();
        work("first", DAMAGE);
        work("second", DAMAGE);
        assertThat(task).isNotDone();

        work("third", DAMAGE);

        assertThat(task.join().failure()).isEqualTo(DAMAGE);
        assertThat(board.setAside()).isEmpty();
    }

    @Test
    void manyOddWorkersDoNotOutvoteOneThatCanDoTheTask() {
        List<String> odd = IntStream.range(0, 50).mapToObj(i -> "odd" + i).toList();
        odd.forEach(this::join);
        join("good");
        CompletableFuture<Result> task = submit();

        odd.forEach(worker -> work(worker, DAMAGE));
        work("good", null);

        assertThat(task.join().failure()).isNull();
        assertThat(board.setAside()).containsOnlyKeys(odd);
    }

    @Test
    void aWorkerThatGetsNowhereDoesNotHideDamage() {
        join("good", "odd");
        CompletableFuture<Result> task = submit();

        work("good", DAMAGE);
        work("odd", new Failure(ErrorCode.INTERNAL, "out of memory", null));

        assertThat(task.join().failure()).isEqualTo(DAMAGE);
    }

    @Test
    void aWorkerThatIsSetAsideGetsWhatTheOthersFail() {
        join("odd", "good");
        submit();
        work("odd", DAMAGE);
        work("good", null);
        CompletableFuture<Result> task = submit();
        assertThat(poll("odd")).isEmpty();

        work("good", DAMAGE);
        work("odd", null);

        assertThat(task.join().failure()).isNull();
    }

    @Test
    void aTaskDoesNotWaitForGoodForAWorkerWithNoFreeSlot() {
        join("good");
        CompletableFuture<Result> task = submit();
        int seconds = 0;
        for (; !task.isDone() && seconds < 1000; seconds++) {
            board.poll(new Message.Poll("stuck", sequence++, 0, Set.of(), null));
            work("good", seconds == 0 ? new Failure(ErrorCode.UNAVAILABLE, "503", null) : null);
            clock.pass(Duration.ofSeconds(1));
        }

        assertThat(seconds).isBetween(30, 35);
    }

    private int secondsAsideAfterAFailure() {
        submit();
        work("odd", DAMAGE);
        work("good", null);
        int seconds = 0;
        for (; !board.setAside().isEmpty(); seconds++) {
            pass(Duration.ofSeconds(1));
        }
        return seconds;
    }

    private void join(String... names) {
        workers.addAll(List.of(names));
        workers.forEach(this::poll);
    }

    private void pass(Duration time) {
        clock.pass(time);
        board.review();
        workers.stream().filter(_ -> board.queued(Lane.UPKEEP) == 0).forEach(this::poll);
    }

    private CompletableFuture<Result> submit() {
        return board.submit(new ListUnnamed("", 0, new long[0]), group);
    }

    private List<Message.Assignment> poll(String worker) {
        return board.poll(new Message.Poll(worker, sequence++, 1, Set.of(), null))
                .tasks();
    }

    /** Returns how many tasks the worker got. */
    private int work(String worker, @Nullable Failure failure) {
        List<Message.Assignment> tasks = poll(worker);
        Result result = failure == null ? Result.of(() -> 7) : Result.of(failure);
        tasks.forEach(task -> board.report(new Message.Report(worker, task.id(), result)));
        return tasks.size();
    }
}
