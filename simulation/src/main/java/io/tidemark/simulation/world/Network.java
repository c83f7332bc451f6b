package io.tidemark.simulation.world;

import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Carries calls to servers and to the store, with latency and with whatever fate the faults choose. */
public final class Network {
    private static final double LONGEST_DELAY_MILLIS = 20_000;

    private final World world;
    private final Faults faults;
    private long meanLatencyNanos;

    public Network(World world, Faults faults) {
        this.world = world;
        this.faults = faults;
        this.meanLatencyNanos = world.dice().millis(0.5, 15).toNanos();
    }

    public void setMeanLatency(Duration latency) {
        meanLatencyNanos = latency.toNanos();
    }

    /** Throws {@code unavailable} unless a reply comes in time. {@code receiver} starts the work, and must not wait. */
    public <T> T send(SimulatedProcess sender, Call call, Duration timeout, Supplier<CompletableFuture<T>> receiver) {
        Fate fate = faults.fateOf(sender, call);
        if (fate.path != null) {
            world.reach(fate.path);
            world.note(() -> fate + " " + call);
        }
        CompletableFuture<Supplier<T>> reply = new CompletableFuture<>();
        Runnable arrival = () -> arrive(call, fate, receiver, reply);
        switch (fate) {
            case DELIVERED, REPLY_LOST -> travel(arrival);
            case REJECTED -> travel(() -> reply.complete(() -> noReply(call)));
            case LOST -> timeOut(call, reply);
            case DELAYED -> world.after(longDelay(), arrival);
            case LATE -> {
                timeOut(call, reply);
                reply.thenRun(() -> world.after(longDelay(), arrival));
            }
            case SENDER_PAUSED -> {
                sender.pauseFor(longDelay());
                sender.sleep(Duration.ZERO);
                travel(arrival);
            }
        }
        return sender.awaitDone(reply, timeout) ? sender.await(reply).get() : noReply(call);
    }

    private <T> void arrive(
            Call call, Fate fate, Supplier<CompletableFuture<T>> receiver, CompletableFuture<Supplier<T>> reply) {
        if (faults.isCut(call.from(), call.to())) {
            timeOut(call, reply);
            return;
        }
        CompletableFuture<T> work = receiver.get();
        work.handle((value, failure) -> {
            if (fate == Fate.REPLY_LOST || faults.isCut(call.to(), call.from())) {
                timeOut(call, reply);
            } else {
                travel(() -> reply.complete(() -> outcomeOf(work)));
            }
            return true;
        });
    }

    private static <T> T outcomeOf(CompletableFuture<T> work) {
        if (work.isCompletedExceptionally()) {
            throw (RuntimeException) work.exceptionNow();
        }
        return work.resultNow();
    }

    private void travel(Runnable arrival) {
        world.afterNanos((long) (meanLatencyNanos * world.dice().nextExponential()), arrival);
    }

    private <T> void timeOut(Call call, CompletableFuture<Supplier<T>> reply) {
        world.after(world.dice().millis(50, 3000), () -> reply.complete(() -> noReply(call)));
    }

    private Duration longDelay() {
        return world.dice().millis(300, LONGEST_DELAY_MILLIS);
    }

    private static <T> T noReply(Call call) {
        throw ErrorCode.UNAVAILABLE.error("No reply to " + call);
    }
}
