package io.tidemark.engine.dispatch;

import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;

/** Tasks of a like size, whose usual duration shows which one is slow. Guarded by the board. */
public final class TaskGroup {
    private static final double SLOW_FACTOR = 3;
    /** Slots are idle by then, and everything waits for these tasks. */
    private static final double SLOW_FACTOR_OF_LAST_TASKS = 1.25;

    private static final int TASKS_PER_LAST_TASK = 8;
    private static final int FEW_COPIES = 8;
    private static final long MIN_SLOW_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long AWAITED_SLOW_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long UNKNOWN_SLOW_NANOS = Duration.ofSeconds(60).toNanos();

    static final int ALL_WORKERS = Integer.MAX_VALUE;

    final Lane lane;
    final boolean brief;
    /** Zero for a group whose tasks are served in the order of their submission. */
    final int weight;

    int running;
    /** Those that the {@link BuildWorkers} has for it. */
    int mostWorkers = ALL_WORKERS;

    final Set<String> doneBy = new HashSet<>();
    private final Map<String, LongSummaryStatistics> nanosByWorker = new HashMap<>();
    long submitted;
    boolean sealed;
    private boolean onePass;
    private long slowAtFirstNanos = UNKNOWN_SLOW_NANOS;
    private long finished;
    private long totalNanos;

    public TaskGroup(Lane lane) {
        this(lane, false);
    }

    /** @param brief a few short tasks, which go ahead of a lane's long rounds */
    public TaskGroup(Lane lane, boolean brief) {
        this(lane, brief, 0);
    }

    private TaskGroup(Lane lane, boolean brief, int weight) {
        this.lane = lane;
        this.brief = brief;
        this.weight = weight;
    }

    /** For thousands of tasks. They come after a table's others, and such groups divide its slots by their weights. */
    public static TaskGroup sharing(Lane lane, int weight) {
        return new TaskGroup(lane, false, weight);
    }

    /** For tasks that are known to take moments, and that reads wait for. */
    public static TaskGroup awaited() {
        TaskGroup group = new TaskGroup(Lane.QUICK);
        group.slowAtFirstNanos = AWAITED_SLOW_NANOS;
        return group;
    }

    /** For a long pass whose tasks are submitted as others end, so that only idle workers show that it is at its end. */
    public static TaskGroup ofOnePass() {
        TaskGroup group = new TaskGroup(Lane.UPKEEP);
        group.onePass = true;
        return group;
    }

    /** For a build's group that has no tasks yet. Once one of them is in trouble, every worker may try them. */
    public TaskGroup onAtMost(int workers) {
        mostWorkers = workers;
        return this;
    }

    void finished(String worker, long nanos) {
        if (weight > 0) {
            nanosByWorker
                    .computeIfAbsent(worker, _ -> new LongSummaryStatistics())
                    .accept(nanos);
        }
        finished++;
        totalNanos += nanos;
    }

    /** @param copied how many tasks have a copy now. When most are slow, they wait for something that copies would load further. */
    boolean slow(long nanos, int copied) {
        if (finished == 0) {
            return nanos > slowAtFirstNanos;
        }
        if (copied >= Math.max(FEW_COPIES, submitted / TASKS_PER_LAST_TASK) && nanos <= UNKNOWN_SLOW_NANOS) {
            return false;
        }
        double factor = sealed && hasFewLeft() ? SLOW_FACTOR_OF_LAST_TASKS : SLOW_FACTOR;
        return nanos > Math.max(MIN_SLOW_NANOS, factor * totalNanos / finished);
    }

    /** The usual time is that on a full worker. An empty one takes a fraction of it, so it may well overtake a task that is not late yet. */
    boolean mayBeOvertaken(long nanos) {
        return (onePass || (sealed && lane == Lane.BUILD)) && hasFewLeft() && nanos > MIN_SLOW_NANOS;
    }

    /** A last task on such a worker will be late, and a copy that waited for that to show would end late too. */
    boolean hasFoundSlow(String worker) {
        return sealed
                && nanosByWorker.get(worker) instanceof LongSummaryStatistics its
                && its.getAverage() > SLOW_FACTOR_OF_LAST_TASKS * totalNanos / finished;
    }

    private boolean hasFewLeft() {
        return (submitted - finished) * TASKS_PER_LAST_TASK <= submitted;
    }
}
