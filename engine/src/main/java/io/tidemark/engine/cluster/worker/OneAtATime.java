package io.tidemark.engine.cluster.worker;

import io.tidemark.core.Deadline;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The scheduler of a task whose files may not fit the heap together. */
record OneAtATime(Scheduler inner) implements Scheduler {
    /** A task that its own other files have crowded out would fail alike on every worker. */
    static <R> R ifCrowded(NodeContext node, Function<NodeContext, R> task) {
        try {
            return task.apply(node);
        } catch (NoRoomException crowded) {
            if (crowded.code() != ErrorCode.UNAVAILABLE) {
                throw crowded;
            }
            return task.apply(node.with(new OneAtATime(node.scheduler()), node.store()));
        }
    }

    @Override
    public <A, B> List<B> map(List<A> inputs, int parallelism, Function<? super A, ? extends B> function) {
        return inner.map(inputs, 1, function);
    }

    @Override
    public Deadline deadline() {
        return inner.deadline();
    }

    @Override
    public <T> T forAll(Supplier<T> begin) {
        return inner.forAll(begin);
    }

    @Override
    public Heap heap() {
        return inner.heap();
    }

    @Override
    public void giveWay() {
        inner.giveWay();
    }

    @Override
    public long nowMillis() {
        return inner.nowMillis();
    }

    @Override
    public long nanoTime() {
        return inner.nanoTime();
    }

    @Override
    public RandomGenerator random() {
        return inner.random();
    }

    @Override
    public <T> CompletableFuture<T> fork(Supplier<T> work) {
        return inner.fork(work);
    }

    @Override
    public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
        return inner.awaitDone(future, timeout);
    }

    @Override
    public <T> T inTurn(Supplier<T> work) {
        return inner.inTurn(work);
    }

    @Override
    public <T> T blocking(Supplier<T> call) {
        return inner.blocking(call);
    }
}
