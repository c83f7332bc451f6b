package io.tidemark.engine.dispatch;

import io.tidemark.core.Cpus;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.dispatch.Shares.Spread;
import io.tidemark.engine.isolation.StoreQueues;
import io.tidemark.engine.isolation.WritesInFlight;
import io.tidemark.engine.rpc.Failure;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import io.tidemark.timeline.log.Smile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leases a server's tasks to the workers that poll it. All of this is soft state: the first completion wins, a silent
 * worker's tasks go to others, and a slow or {@linkplain Attempts failed} task is run again.
 */
public final class TaskBoard implements StoreQueues.Workers {
    public static final Duration POLL_WAIT = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(TaskBoard.class);
    private static final long SILENCE_NANOS = Duration.ofSeconds(4).toNanos();
    private static final long RESTART_NANOS = Duration.ofMinutes(1).toNanos();
    private static final long REST_AFTER_FAILURE_NANOS = Duration.ofMillis(500).toNanos();
    private static final Result WORKER_GONE =
            Result.of(new Failure(ErrorCode.UNAVAILABLE, "The task's worker has left, or is set aside", null));

    private static final Duration LEAST_BETWEEN_NEWS = Duration.ofMillis(100);
    private static final Duration BETWEEN_NEWS_FOR_EACH_WORKER = Duration.ofMillis(5);

    private final Scheduler scheduler;
    private final Shares shares;
    private final Map<String, WorkerState> seats = new LinkedHashMap<>();
    private final Standbys standbys = new Standbys();
    /** The seats that do not stand by. */
    private final List<WorkerState> onDuty = new ArrayList<>();

    private final WritesInFlight writes;
    private final OpenSeats open = new OpenSeats();
    private final WorkerDeaths workerDeaths = new WorkerDeaths();
    private final Exhaustions exhaustions = new Exhaustions();
    private final BuildWorkers buildWorkers = new BuildWorkers();
    private final Map<String, Long> stoppedNanos = new TreeMap<>();

    private @Nullable OwnDeaths ownDeaths;
    private Map<String, Long> heapBytesByNode = Map.of();
    private long nextLeaseId;
    private int mostSlots;
    private @Nullable List<String> byName;
    private List<String> peers = List.of();
    private boolean peersMayDiffer;

    public TaskBoard(Scheduler scheduler, WritesInFlight writes) {
        this.scheduler = scheduler;
        this.shares = new Shares(scheduler);
        this.writes = writes;
        // Workers may still report leases from before this server restarted.
        this.nextLeaseId = scheduler.random().nextLong();
    }

    /** For a node of both roles, before its worker starts. */
    public synchronized void heed(OwnDeaths deaths) {
        ownDeaths = deaths;
    }

    /** By the names of the workers' nodes. It counts from the next review on. */
    public synchronized void noteCpus(Map<String, Cpus> byNode) {
        standbys.note(byNode);
    }

    /** By the names of the workers' nodes. */
    public synchronized void noteHeaps(Map<String, Long> bytesByNode) {
        heapBytesByNode = bytesByNode;
    }

    /** The median of the workers on duty, so that an odd one does not size the tasks of all. The greatest number if none has told. */
    public synchronized long heapBytesPerSlot() {
        long[] told = onDuty.stream()
                .filter(seat -> seat.mostSlots > 0 && heapBytesByNode.containsKey(WorkerNames.nodeOf(seat.worker)))
                .mapToLong(seat -> heapBytesByNode.getOrDefault(WorkerNames.nodeOf(seat.worker), 0L) / seat.mostSlots)
                .sorted()
                .toArray();
        return told.length == 0 ? Long.MAX_VALUE : told[told.length / 2];
    }

    /** For a task of no table's job. */
    public CompletableFuture<Result> submit(Task<?> task, TaskGroup group) {
        return submit("", task, group, null);
    }

    /**
     * Cancelling the future withdraws the task.
     *
     * @param worker the only one of the {@link #workers} that may run it. The task is then never copied or repeated,
     *     and its result is {@code unavailable} if that worker leaves, or is set aside before it begins.
     */
    public CompletableFuture<Result> submit(String tableId, Task<?> task, TaskGroup group, @Nullable String worker) {
        return submit(tableId, "", () -> task, group, worker);
    }

    /**
     * @param owner names the index or deletion that it is for, or is empty
     * @param task is asked under the board's lock when a worker first takes it, and again after a failure or a death
     */
    public synchronized CompletableFuture<Result> submit(
            String tableId, String owner, Supplier<? extends Task<?>> task, TaskGroup group, @Nullable String worker) {
        Ticket ticket = new Ticket(tableId, owner, group, task, worker != null);
        if (exhaustions.verdictOn(ticket) instanceof Result refusal) {
            return CompletableFuture.completedFuture(refusal);
        }
        group.submitted++;
        if (group.lane == Lane.BUILD && buildWorkers.add(ticket)) {
            chooseCrew();
        }
        if (worker == null) {
            shares.queue(group.lane).add(ticket, group.brief);
            open.offerWhile(() -> queued(group.lane) > 0, group.lane, seat -> fill(seat, Spread.EVEN));
        } else if (seats.get(worker) instanceof WorkerState seat && seat.takesTasks(scheduler.nanoTime())) {
            seat.reserved.add(ticket);
            fill(seat, Spread.EVEN);
        } else {
            ticket.result.complete(WORKER_GONE);
        }
        return ticket.result;
    }

    /** Making one task can make another needless. An idle worker would take that before its future could be cancelled. */
    public synchronized CompletableFuture<Result> submitUnless(
            CompletableFuture<?> needless,
            String tableId,
            String owner,
            Supplier<? extends Task<?>> task,
            TaskGroup group) {
        CompletableFuture<Result> result =
                needless.isDone() ? new CompletableFuture<>() : submit(tableId, owner, task, group, null);
        needless.thenRun(() -> result.cancel(false));
        return result;
    }

    /** Says that the group gets no more tasks, so that its last ones are run again sooner. */
    public synchronized void seal(TaskGroup group) {
        group.sealed = true;
    }

    /** For a worker on another machine. */
    Message.Assignments poll(Message.Poll poll) {
        return poll(poll, false, false);
    }

    /** @param forNews the reply is wanted soon, even if it has no tasks */
    public Message.Assignments poll(Message.Poll poll, boolean besideServer, boolean forNews) {
        CompletableFuture<Map<Long, Ticket>> reply = new CompletableFuture<>();
        WorkerState seat;
        boolean standsStill;
        boolean busy;
        synchronized (this) {
            seat = seats.computeIfAbsent(poll.worker(), _ -> newSeat(poll));
            if (poll.sequence() <= seat.sequence) {
                return new Message.Assignments(List.of(), false, 0, null);
            }
            peersMayDiffer |= seat.isOverdue(scheduler.nanoTime());
            seat.sequence = poll.sequence();
            shares.slots += seat.standsBy ? 0 : poll.slots() - seat.slots;
            seat.slots = poll.slots();
            seat.url = poll.url();
            mostSlots += seat.standsBy ? 0 : Math.max(0, poll.slots() - seat.mostSlots);
            seat.mostSlots = Math.max(seat.mostSlots, poll.slots());
            seat.heardNanos = scheduler.nanoTime();
            seat.waitingPoll = reply;
            open.add(seat);
            // A lease that the worker doesn't list was in a reply that got lost.
            seat.leases.keySet().stream()
                    .filter(id -> !poll.running().contains(id))
                    .toList()
                    .forEach(id -> giveUp(seat, id).attempts.lost(seat, scheduler.nanoTime()));
            if (poll.isLast()) {
                seat.hasLeft = true;
                seat.wasStopped = true;
                peersMayDiffer = true;
                dispatch(Spread.ANY);
                return new Message.Assignments(List.of(), false, 0, null);
            }
            fill(seat, Spread.EVEN);
            standsStill = besideServer && !shares.anyIsBehind();
            busy = !seat.leases.isEmpty();
        }
        awaitNews(seat, reply, standsStill && busy, forNews ? betweenNews() : POLL_WAIT);
        boolean behind;
        Runnable awaitNote;
        List<String> newPeers;
        long standstillNanos = standsStill ? writes.standstill().toNanos() : 0;
        synchronized (this) {
            reply.complete(Map.of());
            seat.answeredSequence = Math.max(seat.answeredSequence, poll.sequence());
            seat.answeredNanos = scheduler.nanoTime();
            newPeers = peersIfNewTo(seat);
            behind = shares.anyIsBehind();
            seat.toldToStandUntilNanos = scheduler.nanoTime() + standstillNanos;
            awaitNote = ownDeaths == null ? () -> {} : ownDeaths.note(seat);
        }
        awaitNote.run();
        return new Message.Assignments(
                scheduler.await(reply).entrySet().stream()
                        .map(lease -> new Message.Assignment(
                                lease.getKey(),
                                lease.getValue().group.lane,
                                Smile.write(lease.getValue().task())))
                        .toList(),
                behind,
                standstillNanos,
                null,
                newPeers);
    }

    /** Only a build's tasks ask other workers. */
    private @Nullable List<String> peersIfNewTo(WorkerState seat) {
        if (seat.running(Lane.BUILD) == 0) {
            return null;
        }
        if (peersMayDiffer) {
            long now = scheduler.nanoTime();
            peers = seats.values().stream()
                    .filter(other -> !other.isOverdue(now) && (other.hasBuilt || !other.standsBy))
                    .map(other -> other.url)
                    .filter(Objects::nonNull)
                    .distinct()
                    .toList();
            peersMayDiffer = false;
        }
        boolean isNew = !peers.equals(seat.toldOfPeers);
        seat.toldOfPeers = peers;
        return isNew ? peers : null;
    }

    private WorkerState newSeat(Message.Poll first) {
        workerDeaths.lives(first.worker());
        if (!first.isLast()) {
            stoppedNanos.remove(WorkerNames.nodeOf(first.worker()));
        }
        byName = null;
        peersMayDiffer = true;
        WorkerState seat = new WorkerState(first.worker(), open.placeFor(first.url()), scheduler.nanoTime());
        onDuty.add(seat);
        return seat;
    }

    /** A write only wakes the poll, so it never waits for this board. */
    private void awaitNews(WorkerState seat, CompletableFuture<?> tasks, boolean alsoOfWrites, Duration longest) {
        if (!alsoOfWrites) {
            scheduler.awaitDone(tasks, longest);
            return;
        }
        CompletableFuture<Boolean> stop = new CompletableFuture<>();
        try (var _ = writes.changes().watch(() -> {
            if (seat.needsTelling(writes.standstill(), scheduler.nanoTime())) {
                stop.complete(true);
            }
        })) {
            scheduler.awaitDone(CompletableFuture.anyOf(tasks, stop), longest);
        }
    }

    /** The task that a report is about, or null if nobody waits for its result. */
    public synchronized @Nullable Task<?> taskOf(Message.Report report) {
        WorkerState seat = seats.get(report.worker());
        WorkerState.Lease lease = seat == null ? null : seat.leases.get(report.task());
        return lease == null || lease.ticket().result.isDone()
                ? null
                : lease.ticket().task();
    }

    /** Fills the task's slot again while its report is being checked. */
    public synchronized void noteEnded(Message.Report report) {
        if (seats.get(report.worker()) instanceof WorkerState seat
                && seat.leases.get(report.task()) instanceof WorkerState.Lease lease
                && lease.ticket().group.lane == Lane.BUILD
                && seat.ended.add(report.task())) {
            open.add(seat);
            fill(seat, Spread.EVEN);
        }
    }

    /** The worker gets no more tasks. Returns whether anybody still waits for one that it has. */
    public synchronized boolean noteStopping(String worker) {
        if (!(seats.get(worker) instanceof WorkerState seat)) {
            return false;
        }
        seat.wasStopped = true;
        stoppedNanos.put(WorkerNames.nodeOf(worker), scheduler.nanoTime());
        byName = null;
        return seat.leases.values().stream()
                .anyMatch(lease -> !lease.ticket().result.isDone());
    }

    public void report(Message.Report report) {
        Ticket ticket;
        Result result = report.result();
        long nanos;
        synchronized (this) {
            WorkerState seat = seats.get(report.worker());
            WorkerState.Lease lease = seat == null ? null : seat.leases.get(report.task());
            if (seat == null || lease == null) {
                return;
            }
            ticket = lease.ticket();
            long now = scheduler.nanoTime();
            Failure failure = result.failure();
            if (failure == null) {
                seat.standing.didTask(now);
                ticket.group.doneBy.add(seat.worker);
                ticket.attempts.blame(seat, onDuty, now);
                ticket.succeeded = true;
                workerDeaths.succeeded(ticket);
                if (ownDeaths != null) {
                    ownDeaths.succeeded(ticket);
                }
            } else if (!ticket.result.isDone() && !ticket.bound) {
                ticket.attempts.failed(seat, failure, now);
                ticket.group.mostWorkers = TaskGroup.ALL_WORKERS;
                if (onDuty.size() < seats.size() && ticket.attempts.haveFailed(onDuty)) {
                    Standbys.callUpOne(seats.values(), ticket.attempts, now);
                    chooseOnDuty(now);
                }
                Optional<Failure> verdict = ticket.attempts.verdict(onDuty, ticket.group, now);
                if (verdict.isEmpty()) {
                    seat.restUntilNanos = now + (failure.mayPass() ? REST_AFTER_FAILURE_NANOS : 0);
                    ticket.makeAnew();
                    giveUp(seat, report.task());
                    dispatch(Spread.ANY);
                    return;
                }
                result = Result.of(verdict.get());
            }
            nanos = now - lease.startNanos();
            ticket.group.finished(seat.worker, nanos);
            release(seat, report.task());
            fill(seat, Spread.EVEN);
        }
        LOG.debug(
                "{} took {} ms on {}{}",
                ticket.task().getClass().getSimpleName(),
                Duration.ofNanos(nanos).toMillis(),
                report.worker(),
                ticket.result.isDone() ? ", and was no longer needed" : "");
        ticket.result.complete(result);
    }

    /** Forgets silent workers and queues another copy of the tasks that are {@linkplain SpareCopies in doubt}. */
    public void review() {
        List<Ticket> stranded = new ArrayList<>();
        review(stranded);
        stranded.forEach(ticket -> ticket.result.complete(WORKER_GONE));
        findUnfit().forEach((ticket, refusal) -> ticket.result.complete(refusal));
    }

    private synchronized Map<Ticket, Result> findUnfit() {
        return exhaustions.judge(onDuty, scheduler.nanoTime());
    }

    /** See {@link Message.RanOutOfMemory}. */
    public synchronized boolean noteOutOfMemory(String worker, boolean counts) {
        if (seats.get(worker) instanceof WorkerState notYetMissed) {
            exhaustions.noteDeath(notYetMissed);
        }
        return exhaustions.noteCause(worker, counts);
    }

    private synchronized void review(List<Ticket> stranded) {
        long now = scheduler.nanoTime();
        for (WorkerState seat : seats.values()) {
            if (now - seat.heardNanos > SILENCE_NANOS) {
                exhaustions.noteDeath(seat);
                for (long id : List.copyOf(seat.leases.keySet())) {
                    Ticket ticket = giveUp(seat, id);
                    if (!seat.wasStopped) {
                        workerDeaths.diedUnder(ticket, seat.worker, now);
                    }
                }
                open.remove(seat);
            }
            if (now - seat.heardNanos > SILENCE_NANOS || !seat.takesTasks(now)) {
                stranded.addAll(seat.reserved);
                seat.reserved.clear();
            }
            seat.leases.values().stream()
                    .filter(lease -> lease.ticket().succeeded)
                    .forEach(lease -> seat.standing.outrun(lease.startNanos(), now));
        }
        if (seats.size() > 1) {
            SpareCopies.queue(seats.values(), shares, now);
        }
        seats.values().removeIf(seat -> now - seat.heardNanos > SILENCE_NANOS);
        stoppedNanos.values().removeIf(stopped -> now - stopped > RESTART_NANOS);
        chooseOnDuty(now);
        peersMayDiffer = true;
        shares.review();
        chooseCrew();
        dispatch(Spread.EVEN);
        dispatch(Spread.ANY);
    }

    /** Those that are polling, and neither stopping, {@linkplain #setAside set aside} nor {@linkplain Standbys standing by}. */
    public synchronized List<String> workers() {
        return takingTasks(onDuty);
    }

    public synchronized List<String> workersAndStandbys() {
        return takingTasks(seats.values());
    }

    private List<String> takingTasks(Collection<WorkerState> some) {
        return some.stream()
                .filter(seat -> seat.takesTasks(scheduler.nanoTime()))
                .map(seat -> seat.worker)
                .toList();
    }

    /** The nodes that were asked to stop a short while ago, and may come back with their disks. */
    public synchronized List<String> restarting() {
        return List.copyOf(stoppedNanos.keySet());
    }

    /** The {@link #workers} in the same order on every server. It may be as old as the last review. */
    public synchronized List<String> workersByName() {
        if (byName == null) {
            byName = workers().stream().sorted().toList();
        }
        return byName;
    }

    /** The workers that are set aside, each with the reason. */
    public synchronized Map<String, String> setAside() {
        Map<String, String> reasons = new TreeMap<>();
        seats.forEach((worker, seat) ->
                seat.standing.reason(scheduler.nanoTime()).ifPresent(why -> reasons.put(worker, why)));
        return reasons;
    }

    /** Says which task of the table is delayed because workers keep dying under it, if any is. */
    public synchronized Optional<String> delayOf(String tableId) {
        return workerDeaths
                .delayOf(tableId)
                .or(() -> ownDeaths == null ? Optional.empty() : ownDeaths.delayOf(tableId));
    }

    /** Of the workers that are polling and serve their pieces. */
    public synchronized Set<String> workerUrls() {
        return seats.values().stream()
                .map(seat -> seat.url)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    public synchronized int slots() {
        return shares.slots;
    }

    /** About those of so many workers. */
    public synchronized int slotsOf(int workers) {
        return workers >= onDuty.size()
                ? shares.slots
                : (int) Math.ceilDiv((long) shares.slots * workers, onDuty.size());
    }

    /** For the next seconds, upkeep gets most of the slots that this table's builds would have. */
    public synchronized void noteBehind(String tableId) {
        shares.noteBehind(tableId);
    }

    public synchronized boolean isBehind(String tableId) {
        return shares.isBehind(tableId);
    }

    public synchronized int queued(Lane lane) {
        return shares.queue(lane).waiting();
    }

    public synchronized int running(Lane lane) {
        return shares.queue(lane).running();
    }

    @Override
    public synchronized boolean haveTasks() {
        return running(Lane.QUICK) > 0 || haveLongTasks();
    }

    @Override
    public synchronized boolean haveLongTasks() {
        return running(Lane.BUILD) + running(Lane.UPKEEP) + running(Lane.READ) + queued(Lane.QUICK) > 0
                || shares.slots < mostSlots;
    }

    @Override
    public synchronized Duration betweenNews() {
        return Duration.ofNanos(Math.clamp(
                BETWEEN_NEWS_FOR_EACH_WORKER.toNanos() * seats.size(),
                LEAST_BETWEEN_NEWS.toNanos(),
                POLL_WAIT.toNanos()));
    }

    private void chooseOnDuty(long now) {
        onDuty.clear();
        onDuty.addAll(standbys.choose(seats.values(), now));
        shares.slots = onDuty.stream().mapToInt(seat -> seat.slots).sum();
        mostSlots = onDuty.stream().mapToInt(seat -> seat.mostSlots).sum();
        byName = null;
    }

    private void chooseCrew() {
        List<WorkerState> spare =
                seats.values().stream().filter(seat -> seat.isSpare).toList();
        shares.spareSlots = buildWorkers.choose(onDuty, scheduler.nanoTime());
        spare.stream().filter(seat -> !seat.isSpare).forEach(open::add);
    }

    private Ticket release(WorkerState seat, long leaseId) {
        Ticket ticket = Objects.requireNonNull(seat.leases.remove(leaseId)).ticket();
        seat.ended.remove(leaseId);
        shares.queue(ticket.group.lane).count(ticket, -1);
        open.add(seat);
        return ticket;
    }

    private Ticket giveUp(WorkerState seat, long leaseId) {
        Ticket ticket = release(seat, leaseId);
        if (ticket.bound) {
            seat.reserved.addFirst(ticket);
        } else if (ticket.running == 0 && !ticket.queued) {
            shares.queue(ticket.group.lane).add(ticket, true);
        }
        return ticket;
    }

    /** Visits every seat, so it is not for polls, reports and new tasks, whose number grows with the seats too. */
    private void dispatch(Spread spread) {
        for (WorkerState seat : seats.values()) {
            if (shares.nothingWaits()) {
                return;
            }
            fill(seat, spread);
        }
    }

    private void fill(WorkerState seat, Spread spread) {
        long now = scheduler.nanoTime();
        CompletableFuture<Map<Long, Ticket>> poll = seat.waitingPoll;
        if (poll == null || poll.isDone() || seat.wasStopped || now - seat.restUntilNanos < 0) {
            return;
        }
        Map<Long, Ticket> given = new LinkedHashMap<>();
        for (Ticket ticket = next(seat, spread); ticket != null; ticket = next(seat, spread)) {
            ticket.task();
            ticket.startedNanos = now;
            seat.hasBuilt |= ticket.group.mostWorkers != TaskGroup.ALL_WORKERS;
            shares.queue(ticket.group.lane).count(ticket, 1);
            seat.leases.put(nextLeaseId, new WorkerState.Lease(ticket, now));
            given.put(nextLeaseId++, ticket);
        }
        if (!given.isEmpty()) {
            poll.complete(given);
        }
    }

    private @Nullable Ticket next(WorkerState seat, Spread spread) {
        Ticket reserved = seat.takeReserved();
        return reserved != null || seat.standsBy
                ? reserved
                : shares.next(
                        seat,
                        spread,
                        ticket -> !seat.runs(ticket)
                                && WorkerDeaths.mayRun(ticket, seat, onDuty, scheduler.nanoTime())
                                && (ownDeaths == null || ownDeaths.mayRun(ticket, seat))
                                && ticket.attempts.isTurnOf(seat, onDuty, scheduler.nanoTime()));
    }
}
