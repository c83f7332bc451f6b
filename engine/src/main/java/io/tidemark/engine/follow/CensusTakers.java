package io.tidemark.engine.follow;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.dispatch.TaskGroup;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.task.Task;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.function.Consumer;

/** Runs the tasks of a comparison in half of the slots, so that other jobs keep theirs. With no workers this server does. */
record CensusTakers(NodeContext node, Workers workers, TableState state) {
    private static final int SLOTS_PER_TASK = 2;

    boolean areWorkers() {
        return workers.board().slots() > 0;
    }

    /** It spreads the rows over the slots, within these multiples of the usual task. */
    double rowsPerTask(double total, double least, double most) {
        long usual = node.settings().taskRows();
        return Math.max(1, Math.clamp(total / atOnce(), least * usual, most * usual));
    }

    <R> List<R> runAll(List<? extends Task<R>> tasks) {
        TaskGroup group = TaskGroup.ofOnePass();
        return Groups.mapInterleaved(node.scheduler(), tasks, atOnce(), task -> run(task, group));
    }

    /** For results that would not fit the heap together. Threads call {@code each} together. */
    <R> void forEach(List<? extends Task<R>> tasks, Consumer<R> each) {
        TaskGroup group = TaskGroup.ofOnePass();
        node.scheduler().map(tasks, atOnce(), task -> {
            each.accept(run(task, group));
            return task;
        });
    }

    private <R> R run(Task<R> task, TaskGroup group) {
        return areWorkers() ? workers.runAll(List.of(task), group).getFirst() : task.run(node);
    }

    private int atOnce() {
        return areWorkers() ? Math.max(1, workers.board().slots() / SLOTS_PER_TASK) : 1;
    }
}
