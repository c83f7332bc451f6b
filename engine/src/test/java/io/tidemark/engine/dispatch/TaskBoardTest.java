package io.tidemark.engine.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Cpus;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cleanup.ListUnnamed;
import io.tidemark.engine.isolation.WritesInFlight;
import io.tidemark.engine.rpc.Failure;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import io.tidemark.timeline.log.Smile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskBoardTest {
    private static final Task<?> TASK = new ListUnnamed("", 0, new long[0]);

    private long sequence;
    private final StoppedClock clock = new StoppedClock();
    private final WritesInFlight writes = new WritesInFlight(clock);
    private final TaskBoard board = new TaskBoard(clock, writes);

    @Test
    void largeGroupsDivideTheSlotsByWeightAfterTheOtherTasks() {
        List<Task<?>> tasks = IntStream.range(0, 3)
                .<Task<?>>mapToObj(i -> new ListUnnamed(Integer.toString(i), 0, new long[0]))
                .toList();
        for (int weight : new int[] {1, 2}) {
            TaskGroup group = TaskGroup.sharing(Lane.BUILD, weight);
            IntStream.range(0, 20).forEach(_ -> board.submit(tasks.get(weight), group));
        }
        board.submit(tasks.getFirst(), new TaskGroup(Lane.BUILD));

        List<Integer> weights = poll("worker").stream()
                .map(given -> Integer.parseInt(((ListUnnamed) Smile.read(given.task(), Task.class)).folder()))
                .toList();

        assertThat(weights).containsExactlyInAnyOrder(0, 1, 1, 1, 2, 2, 2, 2, 2, 2);
    }

    @Test
    void aWorkerThatHangsIsSetAsideOnceAnotherHasDoneItsTask() {
        Set<Long> running = oneTaskOn("hung");
        List<Message.Assignment> copy = List.of();
        for (int second = 0; second < 100 && copy.isEmpty(); second++) {
            board.poll(new Message.Poll("hung", sequence++, 10, running, null));
            pass(Duration.ofSeconds(1));
            copy = poll("other");
        }
        assertThat(board.setAside()).isEmpty();

        finish("other", copy);
        pass(Duration.ofSeconds(1));

        assertThat(board.workers()).containsExactly("other");
        assertThat(board.setAside()).containsOnlyKeys("hung");
    }

    @Test
    void newTasksAreNotOfferedToEachBusyWorker() {
        assertThat(clockReadingsToSubmit(1000, 200)).isLessThan(2 * 1000);
        assertThat(board.queued(Lane.BUILD)).isEqualTo(1000);
    }

    @Test
    void aFewTasksGoToDifferentMachines() {
        List<String> given = new ArrayList<>();
        whilePolling(
                List.of("http://a:1", "http://a:2", "http://b:1", "http://b:2"), given, () -> submit(Lane.BUILD, 2));
        assertThat(given).containsExactlyInAnyOrder("http://a:1", "http://b:1");
    }

    @Test
    void aBuildGetsTheWorkersThatItIsWorthAndTheNextOneTheSame() {
        List<String> workers = List.of("a", "b", "c", "d");
        workers.forEach(this::poll);
        for (int build = 0; build < 2; build++) {
            submitOnAtMost(2, 30);
            assertThat(workers.reversed().stream().filter(this::drainsTasks)).containsExactly("b");
            assertThat(board.queued(Lane.BUILD)).isZero();
            pass(Duration.ofMillis(250));
        }
    }

    @Test
    void theWorkersThatCrowdAMachinesCoresStandByUntilOthersHaveGone() {
        List<String> crowded =
                IntStream.range(10, 30).mapToObj(port -> "http://a:" + port).toList();
        List<String> pinnedApart =
                IntStream.range(10, 16).mapToObj(port -> "http://b:" + port).toList();
        List<String> all = Stream.concat(crowded.stream(), pinnedApart.stream()).toList();
        board.noteCpus(all.stream()
                .collect(Collectors.toMap(
                        url -> url,
                        url -> new Cpus(
                                crowded.contains(url) ? "f" : Integer.toHexString(1 << pinnedApart.indexOf(url))))));
        assertThat(thoseThatGetTasks(all)).isEmpty();
        pass(Duration.ZERO);
        assertThat(board.slots()).isEqualTo(5 + pinnedApart.size());
        assertThat(board.workersAndStandbys()).isEqualTo(all);

        submit(Lane.UPKEEP, 100);
        assertThat(thoseThatGetTasks(crowded.reversed()))
                .isEqualTo(crowded.subList(0, 5).reversed());
        assertThat(thoseThatGetTasks(pinnedApart)).isEqualTo(pinnedApart);
        var unused = board.submit("", TASK, new TaskGroup(Lane.QUICK), crowded.getLast());
        assertThat(thoseThatGetTasks(List.of(crowded.getLast()))).hasSize(1);

        List<String> left = crowded.subList(2, 10);
        for (int second = 0; second < 5; second++) {
            thoseThatGetTasks(left);
            pass(Duration.ofSeconds(1));
        }
        assertThat(thoseThatGetTasks(left)).isEqualTo(crowded.subList(2, 7));
    }

    @Test
    void aSlotsHeapIsThatOfTheMiddleWorker() {
        thoseThatGetTasks(List.of("http://a:1", "http://b:1", "http://c:1", "http://silent:1"));
        assertThat(board.heapBytesPerSlot()).isEqualTo(Long.MAX_VALUE);

        board.noteHeaps(Map.of("http://a:1", 9000L, "http://b:1", 100L, "http://c:1", 700L, "http://server:1", 9999L));
        assertThat(board.heapBytesPerSlot()).isEqualTo(700);
    }

    @Test
    void aTaskThatFailsOnAllWhoAreOnDutyGoesToAStandby() {
        List<String> all =
                IntStream.range(10, 16).mapToObj(port -> "http://a:" + port).toList();
        board.noteCpus(all.stream().collect(Collectors.toMap(url -> url, _ -> new Cpus("1"))));
        thoseThatGetTasks(all);
        pass(Duration.ZERO);
        CompletableFuture<Result> result = board.submit(TASK, new TaskGroup(Lane.BUILD));

        for (String url : all.subList(0, 5)) {
            Message.Poll poll = new Message.Poll(url, sequence++, 1, Set.of(), url);
            long task = board.poll(poll).tasks().getFirst().id();
            board.report(new Message.Report(url, task, Result.of(new Failure(ErrorCode.INVALID, "No", null))));
            pass(Duration.ZERO);
            assertThat(result).isNotDone();
        }
        assertThat(thoseThatGetTasks(all)).containsExactly(all.getLast());
        pass(Duration.ZERO);

        assertThat(result.join().failure()).isNull();
        assertThat(board.workers()).containsExactly(all.getLast());
    }

    /** Each is named after its URL, has one slot, and ends its task at once. */
    private List<String> thoseThatGetTasks(List<String> workers) {
        return workers.stream()
                .filter(url -> {
                    List<Message.Assignment> given = board.poll(new Message.Poll(url, sequence++, 1, Set.of(), url))
                            .tasks();
                    finish(url, given);
                    return !given.isEmpty();
                })
                .toList();
    }

    @Test
    void aSpareWorkerTakesThePlaceOfOneThatFallsSilent() {
        List.of("silent", "spare").forEach(this::poll);
        submitOnAtMost(1, 30);
        assertThat(poll("spare")).isEmpty();
        assertThat(poll("silent")).isNotEmpty();

        pass(Duration.ofSeconds(2));
        poll("spare");
        pass(Duration.ZERO);

        assertThat(poll("spare")).isNotEmpty();
    }

    @Test
    void aTaskThatFailsOnTheCrewGoesToASpareWorker() {
        List.of("odd", "spare").forEach(this::poll);
        submitOnAtMost(1, 1);
        long task = poll("odd").getFirst().id();
        board.report(new Message.Report("odd", task, Result.of(new Failure(ErrorCode.INVALID, "No", null))));
        pass(Duration.ZERO);

        assertThat(poll("spare")).hasSize(1);
    }

    @Test
    void aSlotIsFilledAgainWhileItsReportIsCheckedButOnlyOnce() {
        submit(Lane.BUILD, 5);
        Set<Long> running = new HashSet<>();
        for (int poll = 0; poll < 4; poll++) {
            board.poll(new Message.Poll("worker", sequence++, 1, running, null))
                    .tasks()
                    .forEach(task -> running.add(task.id()));
            running.forEach(id -> board.noteEnded(new Message.Report("worker", id, Result.of(() -> true))));
        }
        assertThat(running).hasSize(2);
    }

    private void submitOnAtMost(int workers, int tasks) {
        TaskGroup group = new TaskGroup(Lane.BUILD).onAtMost(workers);
        IntStream.range(0, tasks).forEach(_ -> board.submit(TASK, group));
    }

    /** Returns whether it got any. */
    private boolean drainsTasks(String worker) {
        List<Message.Assignment> tasks = poll(worker);
        finish(worker, tasks);
        if (!tasks.isEmpty()) {
            drainsTasks(worker);
        }
        return !tasks.isEmpty();
    }

    private void whilePolling(List<String> urls, List<String> givenTasks, Runnable action) {
        clock.duringNextWait =
                urls.size() == 1 ? action : () -> whilePolling(urls.subList(1, urls.size()), givenTasks, action);
        String url = urls.getFirst();
        board.poll(new Message.Poll(url, sequence++, 1, Set.of(), url)).tasks().forEach(_ -> givenTasks.add(url));
    }

    /** While this many more workers wait in their polls with their one slot taken. Each offer reads the clock. */
    private long clockReadingsToSubmit(int tasks, int workers) {
        if (workers == 0) {
            long before = clock.readings;
            submit(Lane.BUILD, tasks);
            return clock.readings - before;
        }
        String name = "busy-" + workers;
        submit(Lane.BUILD, 1);
        long running = board.poll(new Message.Poll(name, sequence++, 1, Set.of(), null))
                .tasks()
                .getFirst()
                .id();
        long[] readings = {0};
        clock.duringNextWait = () -> readings[0] = clockReadingsToSubmit(tasks, workers - 1);
        board.poll(new Message.Poll(name, sequence++, 1, Set.of(running), null));
        return readings[0];
    }

    @Test
    void aSilentWorkersTaskGoesToAnother() {
        CompletableFuture<Result> result = board.submit(TASK, new TaskGroup(Lane.BUILD));
        assertThat(poll("lost")).hasSize(1);
        assertThat(poll("other")).isEmpty();
        pass(Duration.ofSeconds(5));
        finish("other", poll("other"));
        assertThat(result.join().get(Integer.class)).isEqualTo(7);
    }

    @Test
    void anOverdueWorkersTaskGoesToAnIdleSlotAtOnceAndItsOwnResultStillCounts() {
        CompletableFuture<Result> result = board.submit(TASK, new TaskGroup(Lane.BUILD));
        List<Message.Assignment> first = poll("paused");
        clock.pass(Duration.ofMillis(1100));
        assertThat(poll("other")).isEmpty();
        board.review();

        assertThat(poll("other")).hasSize(1);
        finish("paused", first);
        assertThat(result).isDone();
    }

    @Test
    void aFalseAlarmCostsNothingWhileOtherTasksWait() {
        submit(Lane.BUILD, 25);
        List.of("paused", "other").forEach(this::poll);
        pass(Duration.ofSeconds(2));

        assertThat(board.queued(Lane.BUILD)).isEqualTo(5);
    }

    @Test
    void workersOfABuildLearnWhichPeersAreThere() {
        board.poll(new Message.Poll("idle", sequence++, 1, Set.of(), "http://idle:1"));
        submit(Lane.BUILD, 1);
        Message.Assignments first = board.poll(new Message.Poll("busy", sequence++, 1, Set.of(), "http://busy:1"));
        Supplier<Message.Assignments> again = () -> board.poll(new Message.Poll(
                "busy", sequence++, 1, Set.of(first.tasks().getFirst().id()), "http://busy:1"));
        assertThat(first.peers()).containsExactly("http://idle:1", "http://busy:1");
        assertThat(first.with(Map.of(), 5).peers()).isNull();
        assertThat(again.get().peers()).isNull();

        pass(Duration.ofMillis(1100));

        assertThat(again.get().peers()).containsExactly("http://busy:1");
    }

    @Test
    void aStoppingWorkerEndsItsTasksGetsNoMoreAndGivesBackTheRest() {
        submit(Lane.BUILD, 11);
        List<Message.Assignment> tasks = poll("spot");
        assertThat(board.noteStopping("spot")).isTrue();
        assertThat(board.workers()).isEmpty();

        finish("spot", tasks.subList(0, 7));
        Set<Long> left =
                Set.of(tasks.get(7).id(), tasks.get(8).id(), tasks.get(9).id());
        assertThat(board.poll(new Message.Poll("spot", sequence++, 10, left, null))
                        .tasks())
                .isEmpty();
        board.poll(Message.Poll.last("spot"));

        assertThat(board.noteStopping("spot")).isFalse();
        assertThat(board.queued(Lane.BUILD)).isEqualTo(4);
    }

    @Test
    void whenMostTasksAreSlowFewAreCopied() {
        TaskGroup group = new TaskGroup(Lane.BUILD);
        IntStream.range(0, 100).forEach(_ -> board.submit(TASK, group));
        Map<String, List<Message.Assignment>> given = new TreeMap<>();
        IntStream.range(0, 10).forEach(i -> given.put("worker-" + i, poll("worker-" + i)));
        finish("worker-0", given.remove("worker-0"));

        for (int second = 0; second < 10; second++) {
            clock.pass(Duration.ofSeconds(1));
            given.forEach((worker, tasks) -> board.poll(new Message.Poll(
                    worker,
                    sequence++,
                    10,
                    tasks.stream().map(Message.Assignment::id).collect(Collectors.toSet()),
                    null)));
            board.review();
        }

        assertThat(board.queued(Lane.BUILD)).isEqualTo(100 / 8);
    }

    @Test
    void quickTasksAreSpreadOverTheWorkers() {
        List.of("first", "second", "absent").forEach(this::poll);
        submit(Lane.QUICK, 6);
        assertThat(poll("first")).hasSize(2);
        assertThat(poll("second")).hasSize(2);
        assertThat(board.queued(Lane.QUICK)).isEqualTo(2);
    }

    @Test
    void aBuildDoesNotTakeUpkeepsSlotsWhileTheTailIsOverlong() {
        board.noteBehind("");
        submit(Lane.BUILD, 20);
        List<Message.Assignment> share = poll("worker");
        assertThat(share).hasSize(2);

        finish("worker", share);
        pass(Duration.ofSeconds(6));
        assertThat(poll("worker")).hasSize(10);
    }

    @Test
    void upkeepDoesNotTakeABuildsSlotsBetweenItsPhases() {
        submit(Lane.BUILD, 10);
        pass(Duration.ZERO);
        finish("worker", poll("worker"));
        submit(Lane.UPKEEP, 10);
        List<Message.Assignment> share = poll("worker");
        assertThat(share).hasSize(2);

        finish("worker", share);
        pass(Duration.ofSeconds(6));
        assertThat(poll("worker")).hasSize(8);
    }

    @Test
    void oneTablesBacklogDoesNotHoldUpAnothers() {
        TaskGroup group = new TaskGroup(Lane.BUILD);
        IntStream.range(0, 100).forEach(_ -> board.submit("busy", TASK, group, null));
        List<CompletableFuture<Result>> others = IntStream.range(0, 5)
                .mapToObj(_ -> board.submit("other", TASK, group, null))
                .toList();

        finish("worker", poll("worker"));

        assertThat(others).allMatch(CompletableFuture::isDone);
    }

    @Test
    void aTaskForOneWorkerRunsOnlyThereAndFailsWhenItLeaves() {
        poll("chosen");
        TaskGroup group = new TaskGroup(Lane.QUICK);
        CompletableFuture<Result> done = board.submit("t", TASK, group, "chosen");
        assertThat(poll("other")).isEmpty();
        finish("chosen", poll("chosen"));
        CompletableFuture<Result> running = board.submit("t", TASK, group, "chosen");
        assertThat(poll("chosen")).hasSize(1);
        CompletableFuture<Result> waiting = board.submit("t", TASK, group, "chosen");

        pass(Duration.ofSeconds(5));

        assertThat(poll("other")).isEmpty();
        assertThat(done.join().failure()).isNull();
        assertThat(List.of(running, waiting, board.submit("t", TASK, group, "chosen")))
                .allMatch(result -> result.isDone() && result.join().failure() != null);
    }

    @Test
    void aTableThatIsBehindDoesNotHoldBackAnothersBuild() {
        board.noteBehind("behind");
        submit(Lane.BUILD, 20);

        assertThat(poll("worker")).hasSize(10);
    }

    @Test
    void workersLearnWhetherATableIsBehind() {
        Supplier<Message.Assignments> reply =
                () -> board.poll(new Message.Poll("worker", sequence++, 10, Set.of(), null));
        assertThat(reply.get().upkeepIsBehind()).isFalse();
        board.noteBehind("t");
        assertThat(reply.get().upkeepIsBehind()).isTrue();
    }

    @Test
    void whileCommitsFlowABuildKeepsItsSlotsOnTheServersMachine() {
        writes.commitEnds(Duration.ZERO);
        writes.commitEnds(Duration.ZERO);
        submit(Lane.BUILD, 100);
        submit(Lane.UPKEEP, 2);

        List<Message.Assignment> beside = board.poll(
                        new Message.Poll("beside", sequence++, 10, Set.of(), null), true, false)
                .tasks();

        assertThat(beside).filteredOn(task -> task.lane() == Lane.BUILD).hasSize(8);
        assertThat(beside).filteredOn(task -> task.lane() == Lane.UPKEEP).hasSize(2);
    }

    @Test
    void briefTasksGoAheadOfALongRound() {
        submit(Lane.UPKEEP, 30);
        CompletableFuture<Result> brief = board.submit(TASK, new TaskGroup(Lane.UPKEEP, true));
        finish("worker", poll("worker"));
        assertThat(brief).isDone();
    }

    @ParameterizedTest
    @CsvSource({"QUICK, 1", "UPKEEP, 2", "BUILD, 2"})
    void anEndlessStreamOfBriefTasksStarvesNoOthers(Lane lane, int polls) {
        CompletableFuture<Result> plain = board.submit(TASK, new TaskGroup(lane));
        CompletableFuture<Result> weighted = board.submit(TASK, TaskGroup.sharing(lane, 1));

        for (int i = 0; i < polls; i++) {
            IntStream.range(0, 20).forEach(_ -> board.submit(TASK, new TaskGroup(lane, true)));
            finish("worker", poll("worker"));
        }

        assertThat(plain).isDone();
        assertThat(weighted).isDone();
    }

    @Test
    void aTaskWhoseCopyIsSlowTooRunsAThirdTimeAndNoMore() {
        submit(Lane.BUILD, 1);
        Map<String, Set<Long>> running = new TreeMap<>(
                Map.of("a", new HashSet<>(), "b", new HashSet<>(), "c", new HashSet<>(), "d", new HashSet<>()));
        List<Long> copiesByMinute = new ArrayList<>();
        for (int second = 1; second <= 240; second++) {
            running.forEach((worker, ids) -> board.poll(new Message.Poll(worker, sequence++, 1, ids, null))
                    .tasks()
                    .forEach(task -> ids.add(task.id())));
            pass(Duration.ofSeconds(1));
            if (second % 60 == 30) {
                copiesByMinute.add(
                        running.values().stream().mapToLong(Set::size).sum());
            }
        }
        assertThat(copiesByMinute).containsExactly(1L, 2L, 3L, 3L);
    }

    @Test
    void aFewTasksAreSpreadOverTheWorkers() {
        poll("a");
        poll("b");
        submit(Lane.BUILD, 6);
        assertThat(poll("a")).hasSize(3);
        assertThat(poll("b")).hasSize(3);
    }

    @Test
    void theLastTaskOfAGroupIsCopiedSooner() {
        TaskGroup group = submit(Lane.BUILD, 8);
        board.seal(group);
        List<Message.Assignment> all = poll("busy");
        pass(Duration.ofSeconds(4));
        finish("busy", all.subList(1, 8));
        assertThat(secondsUntilCopied(Set.of(all.getFirst().id()))).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"BUILD", "UPKEEP"})
    void idleWorkersCopyTheLastTasksBeforeTheyAreLateIfTheyShareAWorker(Lane lane) {
        TaskGroup group = lane == Lane.BUILD ? new TaskGroup(lane) : TaskGroup.ofOnePass();
        IntStream.range(0, 16).forEach(_ -> board.submit(TASK, group));
        if (lane == Lane.BUILD) {
            board.seal(group);
        }
        List<Message.Assignment> ofSlow = poll("slow");
        List<Message.Assignment> ofQuick = poll("quick");
        clock.pass(Duration.ofSeconds(4));
        finish("quick", ofQuick);
        finish("slow", ofSlow.subList(2, ofSlow.size()));
        board.poll(new Message.Poll(
                "slow", sequence++, 10, Set.of(ofSlow.get(0).id(), ofSlow.get(1).id()), null));
        assertThat(poll("quick")).isEmpty();

        board.review();

        assertThat(board.queued(lane)).isEqualTo(2);
    }

    @Test
    void theLastTasksOfAWorkerThatHasBeenSlowAreCopiedAtOnce() {
        TaskGroup group = TaskGroup.sharing(Lane.BUILD, 1);
        IntStream.range(0, 40).forEach(_ -> board.submit(TASK, group));
        board.seal(group);
        List<Message.Assignment> ofSlow = poll("slow");
        List<Message.Assignment> ofQuick = poll("quick");
        clock.pass(Duration.ofSeconds(1));
        finish("quick", ofQuick);
        clock.pass(Duration.ofSeconds(1));
        finish("slow", ofSlow);
        board.review();
        assertThat(board.queued(Lane.BUILD)).isEqualTo(20);
        assertThat(poll("slow")).hasSize(10);
        assertThat(poll("quick")).hasSize(10);

        board.review();

        assertThat(board.queued(Lane.BUILD)).isEqualTo(10);
    }

    @Test
    void anIdleWorkerGetsNoTaskThatAnotherHasMadeNeedless() {
        CompletableFuture<Void> needless = new CompletableFuture<>();
        List<CompletableFuture<Result>> results = new ArrayList<>();
        List<String> given = new ArrayList<>();
        whilePolling(List.of("http://a:1", "http://b:1"), given, () -> {
            TaskGroup group = new TaskGroup(Lane.BUILD);
            board.submit(
                    "",
                    "",
                    () -> {
                        needless.complete(null);
                        return TASK;
                    },
                    group,
                    null);
            results.add(board.submitUnless(needless, "", "", () -> TASK, group));
        });

        assertThat(given).hasSize(1);
        assertThat(results.getFirst()).isCancelled();
    }

    @Test
    void tasksStandStillFromAPartsBeginningUntilItsCommitHasEnded() {
        Set<Long> running = oneTaskOn("worker");
        assertThat(standstill("worker", running)).isZero();
        writes.partBegins();
        writes.partBegins();
        pass(Duration.ofMillis(30));
        assertThat(standstill("worker", running)).isEqualTo(Duration.ofMillis(70));
        writes.commitBegins(2);
        assertThat(standstill("worker", running)).isEqualTo(Duration.ofMillis(100));
        writes.commitEnds(Duration.ZERO);
        assertThat(standstill("worker", running)).isZero();
    }

    @Test
    void aPartWithNoCommitDoesNotKeepTasksWaiting() {
        Set<Long> running = oneTaskOn("worker");
        writes.partBegins();
        pass(Duration.ofMillis(100));
        assertThat(standstill("worker", running)).isZero();
    }

    @Test
    void writesThatLeaveNoGapsStopTasksOnlyAtFirst() {
        Set<Long> running = oneTaskOn("worker");
        int stopped = 0;
        for (int write = 0; write < 1000; write++) {
            writes.partBegins();
            stopped += standstill("worker", running).isZero() ? 0 : 1;
            pass(Duration.ofMillis(50));
        }
        assertThat(stopped).isBetween(20, 60);
    }

    @Test
    void aWorkerOnAnotherMachineDoesNotStandStill() {
        Set<Long> running = oneTaskOn("worker");
        writes.partBegins();
        assertThat(standstill("worker", running)).isPositive();

        assertThat(board.poll(new Message.Poll("worker", sequence++, 10, running, null))
                        .standstillNanos())
                .isZero();
    }

    @Test
    void aLoneSlotGivesUpkeepAFifthOfItsTimeBesideABuild() {
        submit(Lane.BUILD, 100);
        submit(Lane.UPKEEP, 100);

        assertThat(lanesOnOneSlot(12, Duration.ofMillis(100)))
                .containsExactly(
                        Lane.BUILD,
                        Lane.UPKEEP,
                        Lane.UPKEEP,
                        Lane.UPKEEP,
                        Lane.BUILD,
                        Lane.UPKEEP,
                        Lane.UPKEEP,
                        Lane.UPKEEP,
                        Lane.BUILD,
                        Lane.UPKEEP,
                        Lane.UPKEEP,
                        Lane.UPKEEP);
    }

    @Test
    void longTasksOfUpkeepAlternateWithABuildOnALoneSlot() {
        submit(Lane.BUILD, 100);
        submit(Lane.UPKEEP, 100);

        assertThat(lanesOnOneSlot(4, Duration.ofSeconds(2)))
                .containsExactly(Lane.BUILD, Lane.UPKEEP, Lane.BUILD, Lane.UPKEEP);
    }

    /** A build's task takes a second. */
    private List<Lane> lanesOnOneSlot(int tasks, Duration ofUpkeep) {
        List<Lane> lanes = new ArrayList<>();
        while (lanes.size() < tasks) {
            List<Message.Assignment> given = board.poll(new Message.Poll("worker", sequence++, 1, Set.of(), null))
                    .tasks();
            lanes.add(given.getFirst().lane());
            pass(lanes.getLast() == Lane.BUILD ? Duration.ofSeconds(1) : ofUpkeep);
            finish("worker", given);
        }
        return lanes;
    }

    private Set<Long> oneTaskOn(String worker) {
        submit(Lane.BUILD, 1);
        return Set.of(poll(worker).getFirst().id());
    }

    private Duration standstill(String worker, Set<Long> running) {
        return Duration.ofNanos(board.poll(new Message.Poll(worker, sequence++, 10, running, null), true, false)
                .standstillNanos());
    }

    private int secondsUntilCopied(Set<Long> running) {
        int seconds = 0;
        for (; seconds < 1000 && poll("idle").isEmpty(); seconds++) {
            board.poll(new Message.Poll("busy", sequence++, 10, running, null));
            pass(Duration.ofSeconds(1));
        }
        return seconds;
    }

    private TaskGroup submit(Lane lane, int tasks) {
        TaskGroup group = new TaskGroup(lane);
        IntStream.range(0, tasks).forEach(i -> board.submit(TASK, group));
        return group;
    }

    private List<Message.Assignment> poll(String worker) {
        return board.poll(new Message.Poll(worker, sequence++, 10, Set.of(), null))
                .tasks();
    }

    private void finish(String worker, List<Message.Assignment> tasks) {
        tasks.forEach(task -> board.report(new Message.Report(worker, task.id(), Result.of(() -> 7))));
    }

    private void pass(Duration time) {
        clock.pass(time);
        board.review();
    }
}
