package io.tidemark.engine.cluster.dispatch;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.rpc.Failure;
import io.tidemark.engine.cluster.rpc.Message;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.engine.pace.Governor;
import io.tidemark.engine.pace.Pace;
import io.tidemark.engine.pace.Write;
import io.tidemark.engine.pace.WritesInFlight;
import io.tidemark.engine.task.Lane;
import io.tidemark.engine.task.Task;
import io.tidemark.timeline.log.Smile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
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
public final class TaskBoard {
    public static final Duration POLL_WAIT = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(TaskBoard.class);
    private static final long SILENCE_NANOS = Duration.ofSeconds(4).toNanos();
    private static final long REST_AFTER_FAILURE_NANOS = Duration.ofMillis(500).toNanos();
    private static final long RESERVATION_NANOS = Duration.ofSeconds(5).toNanos();

    private static final Result WORKER_GONE =
            Result.of(new Failure(ErrorCode.UNAVAILABLE, "The task's worker has left, or is set aside", null));

    /** Among many workers, the second copy of some slow task lands on a slow worker too. */
    private static final int MAX_COPIES = 3;

    /** The others hear of a new pace within a second anyway. */
    private static final int MOST_TOLD_AT_ONCE = 64;

    /** Each takes two messages for each write. */
    private static final int MOST_WORKERS_THAT_STAND_STILL = 16;

    /**
     * A worker's slots share its cores and its network, so a build's last tasks end sooner when spread evenly. Those that
     * the emptier workers have not taken by the next review go to any.
     */
    private enum Share {
        FAIR,
        ANY
    }

    private final Scheduler scheduler;
    private final Map<Lane, LaneQueue> queues = new EnumMap<>(Lane.class);
    private final Map<String, Seat> seats = new LinkedHashMap<>();
    private final Governor governor;
    private final WritesInFlight writes;
    private int slots;
    private long reservedUntilNanos;
    private int usefulUpkeepTasks = Integer.MAX_VALUE;
    private long nextLeaseId;

    public TaskBoard(Scheduler scheduler, boolean storeIsFolder) {
        this.scheduler = scheduler;
        this.reservedUntilNanos = scheduler.nanoTime();
        this.governor = new Governor(storeIsFolder, scheduler.nanoTime());
        this.writes = new WritesInFlight(scheduler.nanoTime());
        // Workers may still report leases from before this server restarted.
        this.nextLeaseId = scheduler.random().nextLong();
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
    public synchronized CompletableFuture<Result> submit(
            String tableId, Task<?> task, TaskGroup group, @Nullable String worker) {
        Ticket ticket = new Ticket(tableId, group, task, worker != null);
        group.submitted++;
        if (worker == null) {
            queue(group.lane).add(ticket, group.brief);
            dispatch(Share.FAIR);
        } else if (seats.get(worker) instanceof Seat seat && !seat.standing.isAside(scheduler.nanoTime())) {
            seat.reserved.add(ticket);
            fill(seat, Share.FAIR);
        } else {
            ticket.result.complete(WORKER_GONE);
        }
        return ticket.result;
    }

    /** Says that the group gets no more tasks, so that its last ones are run again sooner. */
    public synchronized void seal(TaskGroup group) {
        group.sealed = true;
    }

    public Message.Assignments poll(Message.Poll poll) {
        CompletableFuture<Map<Long, Ticket>> reply = new CompletableFuture<>();
        Seat seat;
        synchronized (this) {
            seat = seats.computeIfAbsent(poll.worker(), name -> new Seat(name, scheduler.nanoTime()));
            if (poll.sequence() <= seat.sequence) {
                return new Message.Assignments(List.of(), pace(), 0);
            }
            seat.sequence = poll.sequence();
            slots += poll.slots() - seat.slots;
            seat.slots = poll.slots();
            seat.url = poll.url();
            seat.uses = poll.uses();
            seat.excuse(scheduler.nanoTime());
            seat.heardNanos = scheduler.nanoTime();
            seat.waitingPoll = reply;
            poll.uses().forEach((lane, use) -> governor.used(lane, use, scheduler.nanoTime()));
            // A lease that the worker doesn't list was in a reply that got lost.
            seat.leases.keySet().stream()
                    .filter(id -> !poll.running().contains(id))
                    .toList()
                    .forEach(id -> giveUp(seat, id).attempts.lost(seat, scheduler.nanoTime()));
            fill(seat, Share.FAIR);
            announceStandstill(seat);
        }
        scheduler.awaitDone(reply, POLL_WAIT);
        Pace pace;
        long standstillNanos;
        synchronized (this) {
            reply.complete(Map.of());
            pace = pace();
            seat.toldPace = pace;
            standstillNanos = standstill(seat).toNanos();
            seat.toldToStandUntilNanos = scheduler.nanoTime() + standstillNanos;
        }
        return new Message.Assignments(
                scheduler.await(reply).entrySet().stream()
                        .map(lease -> new Message.Assignment(
                                lease.getKey(), lease.getValue().group.lane, Smile.write(lease.getValue().task)))
                        .toList(),
                pace,
                standstillNanos);
    }

    public void report(Message.Report report) {
        Ticket ticket;
        Result result = report.result();
        long nanos;
        synchronized (this) {
            Seat seat = seats.get(report.worker());
            Seat.Lease lease = seat == null ? null : seat.leases.get(report.task());
            if (seat == null || lease == null) {
                return;
            }
            ticket = lease.ticket();
            long now = scheduler.nanoTime();
            Failure failure = result.failure();
            if (failure == null) {
                seat.standing.didTask();
                ticket.group.doneBy.add(seat.worker);
                ticket.attempts.blame(seat, now);
            } else if (!ticket.result.isDone() && !ticket.bound) {
                ticket.attempts.failed(seat, failure, now);
                Optional<Failure> verdict = ticket.attempts.verdict(seats.values(), ticket.group, now);
                if (verdict.isEmpty()) {
                    seat.restUntilNanos = now + (failure.mayPass() ? REST_AFTER_FAILURE_NANOS : 0);
                    giveUp(seat, report.task());
                    dispatch(Share.ANY);
                    return;
                }
                result = Result.of(verdict.get());
            }
            nanos = now - lease.startNanos();
            ticket.group.finished(nanos);
            release(seat, report.task());
            fill(seat, Share.FAIR);
        }
        LOG.debug(
                "{} took {} ms on {}{}",
                ticket.task.getClass().getSimpleName(),
                Duration.ofNanos(nanos).toMillis(),
                report.worker(),
                ticket.result.isDone() ? ", and was no longer needed" : "");
        ticket.result.complete(result);
    }

    /** Forgets silent workers and queues another copy of slow tasks. */
    public void review() {
        List<Ticket> stranded = new ArrayList<>();
        review(stranded);
        stranded.forEach(ticket -> ticket.result.complete(WORKER_GONE));
    }

    private synchronized void review(List<Ticket> stranded) {
        long now = scheduler.nanoTime();
        for (Seat seat : seats.values()) {
            if (now - seat.heardNanos > SILENCE_NANOS) {
                List.copyOf(seat.leases.keySet()).forEach(id -> giveUp(seat, id));
            }
            if (now - seat.heardNanos > SILENCE_NANOS || seat.standing.isAside(now)) {
                stranded.addAll(seat.reserved);
                seat.reserved.clear();
            }
            for (Seat.Lease lease : seat.leases.values()) {
                Ticket ticket = lease.ticket();
                if (ticket.running < MAX_COPIES
                        && !ticket.queued
                        && !ticket.bound
                        && seats.size() > 1
                        && ticket.group.slow(now - ticket.waitedSinceNanos)) {
                    queue(ticket.group.lane).add(ticket, false);
                }
            }
        }
        seats.values().removeIf(seat -> now - seat.heardNanos > SILENCE_NANOS);
        slots = seats.values().stream().mapToInt(seat -> seat.slots).sum();

        if (queued(Lane.BUILD) > 0) {
            reservedUntilNanos = now + RESERVATION_NANOS;
        }
        governor.setInGaps(worksInGaps(now));
        governor.onlyApart(tasksOnlyApart(Lane.UPKEEP), tasksOnlyApart(Lane.BUILD));
        usefulUpkeepTasks = governor.usefulUpkeepTasks(running(Lane.UPKEEP), now);
        dispatch(Share.FAIR);
        dispatch(Share.ANY);
        announcePace();
    }

    /** Those that are polling, and not {@linkplain #setAside set aside}. */
    public synchronized List<String> workers() {
        return seats.values().stream()
                .filter(seat -> !seat.standing.isAside(scheduler.nanoTime()))
                .map(seat -> seat.worker)
                .toList();
    }

    /** The workers that are set aside, each with the reason. */
    public synchronized Map<String, String> setAside() {
        Map<String, String> reasons = new TreeMap<>();
        seats.forEach((worker, seat) ->
                seat.standing.reason(scheduler.nanoTime()).ifPresent(why -> reasons.put(worker, why)));
        return reasons;
    }

    /** Of the workers that are polling and serve their pieces. */
    public synchronized Set<String> workerUrls() {
        return seats.values().stream()
                .map(seat -> seat.url)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    public synchronized int slots() {
        return slots;
    }

    /** Tasks stand still until the part is committed. */
    public synchronized void partBegins() {
        writes.begin(scheduler.nanoTime());
        announceStandstill();
    }

    /** Tasks stand still during the call. */
    public <T> T committing(int parts, Supplier<T> call) {
        synchronized (this) {
            writes.end(parts, scheduler.nanoTime());
            writes.begin(scheduler.nanoTime());
            announceStandstill();
        }
        try {
            return call.get();
        } finally {
            synchronized (this) {
                scheduler.noteCommit();
                writes.end(1, scheduler.nanoTime());
                announceStandstill();
            }
        }
    }

    /** Tasks yield when writes take longer than usual. */
    public synchronized void wrote(Write write) {
        governor.wrote(write, slots, scheduler.nanoTime());
    }

    public synchronized Pace pace() {
        return governor.pace(scheduler.nanoTime());
    }

    /** The share of the time for which builds are not held back. */
    public synchronized double buildShare() {
        return governor.buildShare(scheduler.nanoTime());
    }

    public synchronized int queued(Lane lane) {
        return queue(lane).waiting();
    }

    public synchronized int running(Lane lane) {
        return queue(lane).running();
    }

    private LaneQueue queue(Lane lane) {
        return queues.computeIfAbsent(lane, _ -> new LaneQueue());
    }

    private void count(Ticket ticket, int change) {
        queue(ticket.group.lane).count(ticket, change);
        governor.running(running(Lane.UPKEEP), running(Lane.BUILD), scheduler.nanoTime());
    }

    private int tasksOnlyApart(Lane lane) {
        return seats.values().stream()
                .mapToInt(seat -> seat.tasksOnlyApart(lane))
                .sum();
    }

    /** Ends polls early, since their replies carry the pace. */
    private void announcePace() {
        Pace pace = pace();
        seats.values().stream()
                .filter(seat -> seat.needsTelling(pace))
                .map(seat -> seat.waitingPoll)
                .filter(poll -> poll != null && !poll.isDone())
                .limit(MOST_TOLD_AT_ONCE)
                .forEach(poll -> poll.complete(Map.of()));
    }

    private Duration standstill(Seat seat) {
        long now = scheduler.nanoTime();
        return worksInGaps(now) && seat.mayDelayWrites() ? writes.standstill(now) : Duration.ZERO;
    }

    private boolean worksInGaps(long now) {
        return seats.size() <= MOST_WORKERS_THAT_STAND_STILL && writes.leaveGaps(now) && !governor.upkeepIsBehind(now);
    }

    private void announceStandstill() {
        if (worksInGaps(scheduler.nanoTime())) {
            seats.values().forEach(this::announceStandstill);
        }
    }

    private void announceStandstill(Seat seat) {
        if (seat.waitingPoll != null && seat.needsTelling(standstill(seat), scheduler.nanoTime())) {
            seat.waitingPoll.complete(Map.of());
        }
    }

    private Ticket release(Seat seat, long leaseId) {
        Ticket ticket = Objects.requireNonNull(seat.leases.remove(leaseId)).ticket();
        count(ticket, -1);
        return ticket;
    }

    private Ticket giveUp(Seat seat, long leaseId) {
        Ticket ticket = release(seat, leaseId);
        if (ticket.bound) {
            seat.reserved.addFirst(ticket);
        } else if (ticket.running == 0 && !ticket.queued) {
            queue(ticket.group.lane).add(ticket, true);
        }
        return ticket;
    }

    /** Visits every seat, so polls and reports, whose number grows with the seats too, fill only their own. */
    private void dispatch(Share share) {
        for (Seat seat : seats.values()) {
            if (queues.values().stream().allMatch(queue -> queue.waiting() == 0)) {
                return;
            }
            fill(seat, share);
        }
    }

    private void fill(Seat seat, Share share) {
        long now = scheduler.nanoTime();
        CompletableFuture<Map<Long, Ticket>> poll = seat.waitingPoll;
        if (poll == null || poll.isDone() || now - seat.restUntilNanos < 0) {
            return;
        }
        Map<Long, Ticket> given = new LinkedHashMap<>();
        for (Ticket ticket = next(seat, share); ticket != null; ticket = next(seat, share)) {
            ticket.waitedSinceNanos = now;
            count(ticket, 1);
            seat.leases.put(nextLeaseId, new Seat.Lease(ticket, now));
            given.put(nextLeaseId++, ticket);
        }
        if (!given.isEmpty()) {
            poll.complete(given);
        }
    }

    /** A build's queue runs dry between sorting and merging, and long tasks that took its slots then would stall it. */
    private int allowedTasks(Lane lane) {
        // Upkeep's queue runs dry too, between steps and after a takeover, and a paced build would keep its slots.
        if (lane == Lane.BUILD && governor.upkeepIsBehind(scheduler.nanoTime())) {
            return Math.ceilDiv(slots * (10 - upkeepTenths()), 10);
        }
        if (lane != Lane.UPKEEP) {
            return Integer.MAX_VALUE;
        }
        return scheduler.nanoTime() - reservedUntilNanos < 0
                ? Math.min(usefulUpkeepTasks, Math.ceilDiv(slots * upkeepTenths(), 10))
                : usefulUpkeepTasks;
    }

    /** Upkeep's share of the slots. A build that waits for its pace gains nothing from more, and none may let the tail grow. */
    private int upkeepTenths() {
        long now = scheduler.nanoTime();
        return governor.upkeepIsBehind(now) ? 8 : governor.limits(Lane.BUILD, now) ? 5 : 2;
    }

    private boolean hasItsShare(Seat seat) {
        long tasks = running(Lane.BUILD) + running(Lane.UPKEEP) + queued(Lane.BUILD);
        return seat.busySlots() * slots >= tasks * seat.slots;
    }

    private @Nullable Ticket next(Seat seat, Share share) {
        if (seat.takeReserved() instanceof Ticket reserved) {
            return reserved;
        }
        boolean upkeepIsOwed =
                running(Lane.UPKEEP) * 10 < (running(Lane.UPKEEP) + running(Lane.BUILD)) * upkeepTenths();
        for (Lane lane : upkeepIsOwed
                ? List.of(Lane.QUICK, Lane.UPKEEP, Lane.BUILD)
                : List.of(Lane.QUICK, Lane.BUILD, Lane.UPKEEP)) {
            if (queued(lane) == 0 || running(lane) >= allowedTasks(lane) || !seat.hasRoom(lane)) {
                continue;
            }
            if (lane == Lane.BUILD && share == Share.FAIR && hasItsShare(seat)) {
                continue;
            }
            Ticket ticket = queue(lane)
                    .take(
                            _ -> true,
                            next -> !seat.runs(next)
                                    && next.attempts.isTurnOf(seat, seats.values(), scheduler.nanoTime()));
            if (ticket != null) {
                return ticket;
            }
        }
        return null;
    }
}
