package io.tidemark.engine.cluster.worker;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.JobCosts;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Transport;
import io.tidemark.engine.dispatch.TaskBoard;
import io.tidemark.engine.rpc.Failure;
import io.tidemark.engine.rpc.Machines;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Task;
import io.tidemark.timeline.log.Smile;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A worker's dealings with one server: polling it, and running and reporting its tasks. */
final class ServerLink {
    private static final Duration CALL_TIMEOUT = TaskBoard.POLL_WAIT.multipliedBy(3);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);
    private static final Duration LAST_CALL_TIMEOUT = Duration.ofMillis(500);
    private static final Duration BETWEEN_ANNOUNCEMENTS = Duration.ofMillis(100);
    private static final Duration SLOT_WAIT = Duration.ofMillis(20);
    private static final int REPORT_ATTEMPTS = 8;

    private final NodeContext node;
    private final Lifetime lifetime;
    private final String url;
    private final String worker;
    private final int slots;
    private final AtomicInteger busySlots;
    private final AtomicInteger ownBusySlots = new AtomicInteger();
    private final Set<Long> unreported = ConcurrentHashMap.newKeySet();
    private final Lanes lanes;
    private final @Nullable String urlForPeers;
    private final boolean besideServer;
    private long sequence;
    private volatile boolean listed = true;
    private volatile boolean answers;

    ServerLink(
            NodeContext node,
            Lifetime lifetime,
            String url,
            String worker,
            int slots,
            AtomicInteger busySlots,
            Lanes lanes) {
        this.node = node;
        this.lifetime = lifetime;
        this.url = url;
        this.worker = worker;
        this.slots = slots;
        this.busySlots = busySlots;
        this.lanes = lanes;
        // To the workers of a server on another machine, a loopback address would mean some other process.
        String own = node.pieces().url();
        this.urlForPeers = own != null && Machines.onLoopback(own) && !Machines.onLoopback(url) ? null : own;
        this.besideServer = Machines.areOne(url, own);
    }

    ServerLink start() {
        lifetime.repeatWhile(() -> listed, "Polling " + url, Duration.ZERO, this::poll);
        return this;
    }

    /** A server that answers has been taken for dead by one that is cut off from it. */
    boolean retireUnlessIn(List<String> urls) {
        listed &= answers || urls.contains(url);
        return !listed;
    }

    /** Returns whether the server has heard it, and waits for a task. */
    boolean announceStop() {
        try {
            return new Message.Stopping(worker).send(node.transport(), url, LAST_CALL_TIMEOUT, Boolean.class);
        } catch (TidemarkException unheard) {
            return false;
        }
    }

    /** Takes no more tasks, and returns when the server waits for none, or the time is up. Others then get what is left. */
    boolean handOver(Duration longest) {
        long startNanos = node.scheduler().nanoTime();
        while (announceStop() && node.scheduler().since(startNanos).compareTo(longest) < 0 && hasTasks()) {
            node.scheduler().sleep(BETWEEN_ANNOUNCEMENTS);
        }
        listed = false;
        try {
            Message.Poll.last(worker).send(node.transport(), url, LAST_CALL_TIMEOUT, Message.Assignments.class);
            return true;
        } catch (TidemarkException unheard) {
            return false;
        }
    }

    boolean hasTasks() {
        return !unreported.isEmpty();
    }

    private void poll() {
        int othersBusy = busySlots.get() - ownBusySlots.get();
        // One slot is always on offer, so a server with a long queue cannot keep the others out.
        Message poll = new Message.Poll(
                worker, sequence++, Math.clamp(slots - othersBusy, 1, slots), new TreeSet<>(unreported), urlForPeers);
        try {
            Message.Assignments reply = poll.send(node.transport(), url, CALL_TIMEOUT, Message.Assignments.class);
            answers = true;
            lanes.heed(url, besideServer, reply);
            if (reply.peers() != null) {
                node.pieces().notePresent(reply.peers());
            }
            for (Message.Assignment assignment : reply.tasks()) {
                unreported.add(assignment.id());
                lanes.start(assignment.lane(), () -> runAndReport(assignment));
            }
        } catch (TidemarkException unreachable) {
            answers = false;
            lifetime.pause(RETRY_PAUSE);
        }
    }

    private void runAndReport(Message.Assignment assignment) {
        try {
            Supplier<Result> work = () -> Result.of(() -> lifetime.excusedAtEnd(() -> run(assignment)));
            report(new Message.Report(
                    worker, assignment.id(), assignment.lane().takesSlot() ? inSlot(work) : work.get()));
        } finally {
            unreported.remove(assignment.id());
        }
    }

    /** What is {@code unavailable} is tried for ever, but no retry gives a permission. */
    private Object run(Message.Assignment assignment) {
        try {
            Task<?> task = decode(assignment);
            return JobCosts.of(task.getClass().getSimpleName(), () -> lanes.run(assignment.lane(), task::run));
        } catch (StoreFault e) {
            throw e.kind() == StoreFault.Kind.DENIED
                    ? ErrorCode.INVALID.error("The store refuses worker " + worker + ". " + e.getMessage(), e)
                    : e;
        }
    }

    private Task<?> decode(Message.Assignment assignment) {
        try {
            return Smile.read(assignment.task(), Task.class);
        } catch (TidemarkException e) {
            throw ErrorCode.UNAVAILABLE.error(
                    "Worker " + worker + " cannot read its task. Check that it runs the server's version. "
                            + e.getMessage(),
                    e);
        }
    }

    /** Two servers may fill the same free slot, and the heap is sized for the slots, so one of them waits. */
    private Result inSlot(Supplier<Result> work) {
        while (busySlots.getAndUpdate(busy -> Math.min(slots, busy + 1)) == slots) {
            node.scheduler().sleep(SLOT_WAIT);
        }
        ownBusySlots.incrementAndGet();
        try {
            return work.get();
        } finally {
            busySlots.decrementAndGet();
            ownBusySlots.decrementAndGet();
        }
    }

    private void report(Message.Report report) {
        for (int attempt = 0; attempt < REPORT_ATTEMPTS && lifetime.alive(); attempt++) {
            try {
                report.send(node.transport(), url, CALL_TIMEOUT, Boolean.class);
                return;
            } catch (Transport.TooLong refusal) {
                Failure failure = new Failure(ErrorCode.TOO_LARGE, refusal.getMessage(), null);
                report = new Message.Report(worker, report.task(), Result.of(failure));
            } catch (TidemarkException unreachable) {
                lifetime.pause(RETRY_PAUSE);
            }
        }
    }
}
