package io.tidemark.engine.dispatch;

import io.tidemark.engine.rpc.Result;
import io.tidemark.engine.task.Task;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A task from its submission until its first completion. Guarded by the board. */
final class Ticket {
    final String table;

    /** The index or deletion that it is for, if any. Its deaths count against no other. */
    final String owner;

    final TaskGroup group;
    /** Whether it waits in the queue of one worker, and runs nowhere else. */
    final boolean bound;
    // Encoded only when leased: the tasks of a round share their long list of commits.
    private final Supplier<? extends Task<?>> maker;
    private @Nullable Task<?> task;
    final CompletableFuture<Result> result = new CompletableFuture<>();
    int running;
    /** Of its last copy. */
    long startedNanos;

    final Attempts attempts = new Attempts();
    final Set<String> deadWorkers = new HashSet<>();
    long restUntilNanos;
    boolean queued;
    boolean succeeded;

    Ticket(String table, String owner, TaskGroup group, Supplier<? extends Task<?>> maker, boolean bound) {
        this.table = table;
        this.owner = owner;
        this.bound = bound;
        this.group = group;
        this.maker = maker;
    }

    /** After a try that went wrong. What the maker took along then may be the cause, or no longer wanted. */
    void makeAnew() {
        if (task != null && !result.isDone()) {
            task = maker.get();
        }
    }

    Task<?> task() {
        if (task == null) {
            task = maker.get();
        }
        return task;
    }
}
