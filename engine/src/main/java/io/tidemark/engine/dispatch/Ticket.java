package io.tidemark.engine.dispatch;

import io.tidemark.engine.rpc.Result;
import java.util.concurrent.CompletableFuture;

/** A task from its submission until its first completion. Guarded by the board. */
final class Ticket {
    final TaskGroup group;
    final byte[] task;
    final CompletableFuture<Result> result = new CompletableFuture<>();
    int running;
    int failures;
    boolean queued;

    Ticket(TaskGroup group, byte[] task) {
        this.group = group;
        this.task = task;
    }
}
