package io.tidemark.engine.pace;

import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sets the pace of builds and upkeep from how long writes take. With next to no ingest there is no limit. Each lane has a floor, so
 * a build always ends and upkeep keeps up. Not thread-safe.
 */
public final class Governor {
    private static final double LEAST_UPKEEP_RATE = 200;
    private static final double LEAST_UPKEEP_RATE_PER_SLOT = 10;
    /** A little less than upkeep needs, so that it can give way for a while. A growing tail then raises the floor. */
    private static final double UPKEEP_PER_INGEST = 2;

    private static final double LEAST_BUILD_RATE = 40;
    private static final double LEAST_BUILD_RATE_PER_SLOT = 6;
    /** An eighth of what upkeep may take. When that must hurry, a build that stood still would spare the writes little. */
    private static final double BUILD_PER_INGEST = 0.25;

    /** A quick task reads about one object for each commit, so this spreads it over half the time until the next. */
    private static final double QUICK_RATE_PER_WRITE = 2;

    private static final double LEAST_QUICK_RATE = 100;

    private static final double WRITES_PER_SECOND_OF_FULL_WEIGHT = 8;
    private static final double AMPLE_RATE_PER_TASK = 100;
    private static final double AMPLE_RATE_APART = 400;
    private static final double AMPLE_RATE_IN_FOLDERS = 3000;
    private static final int LEAST_UPKEEP_TASKS = 4;
    private static final int MOST_TABLES = 256;
    /** A store's pause of some tens of milliseconds is lost in longer writes, as on S3. */
    private static final Duration QUICK_WRITE = Duration.ofMillis(100);

    private final Map<String, UsualLatency> usualByTable = new LinkedHashMap<>(16, 0.75f, true);
    private final LaneRate upkeep;
    private final LaneRate build;
    /** Work on stores apart from ingest can delay a write only through a network or a machine that both use. */
    private final PatientRate apart;

    private final PatientRate buildInCleanGaps;
    private final IngestRate ingest;
    private final boolean storeIsFolder;
    private boolean inGaps;

    public Governor(boolean storeIsFolder, long nowNanos) {
        this.storeIsFolder = storeIsFolder;
        upkeep = new LaneRate(false, nowNanos);
        build = new LaneRate(true, nowNanos);
        apart = new PatientRate(AMPLE_RATE_APART, nowNanos);
        buildInCleanGaps = new PatientRate(AMPLE_RATE_IN_FOLDERS, nowNanos);
        ingest = new IngestRate(nowNanos);
    }

    public void wrote(Write write, int slots, long nowNanos) {
        boolean wasPaced = ingest.steady(nowNanos);
        ingest.add(write, nowNanos);
        upkeep.setFloor(
                LEAST_UPKEEP_RATE + LEAST_UPKEEP_RATE_PER_SLOT * slots + UPKEEP_PER_INGEST * ingest.loadPerSecond(),
                nowNanos);
        build.setFloor(
                LEAST_BUILD_RATE + LEAST_BUILD_RATE_PER_SLOT * slots + BUILD_PER_INGEST * ingest.loadPerSecond(),
                nowNanos);
        steer(write, wasPaced, nowNanos);
    }

    public void running(int upkeepTasks, int buildTasks, long nowNanos) {
        upkeep.setTasks(upkeepTasks, nowNanos);
        build.setTasks(buildTasks, nowNanos);
    }

    /** Whether tasks stand still for each write. */
    public void setInGaps(boolean worksInGaps) {
        inGaps = worksInGaps;
    }

    /** How many of the running tasks are on workers that need none of their lane's rate. */
    public void onlyApart(int upkeepTasks, int buildTasks) {
        upkeep.setTasksOnlyApart(upkeepTasks);
        build.setTasksOnlyApart(buildTasks);
    }

    /** Takes a worker's word. */
    public void used(Lane lane, StoreUse use, long nowNanos) {
        if (use.apart()) {
            apart.used(nowNanos);
        }
        if (lane != Lane.QUICK && !use.onlyApart()) {
            rateOf(lane).held(use.heldShare(), nowNanos);
        }
    }

    /** Whether the pace, and not a slow worker, explains a long task. */
    public boolean limits(Lane lane, long nowNanos) {
        return lane != Lane.QUICK && rateOf(lane).limiting(nowNanos);
    }

    /**
     * How many upkeep tasks may run until the next call, a moment later. More would share the same rate, and only hold their
     * slots for longer: a build would find none.
     */
    public int usefulUpkeepTasks(int running, long nowNanos) {
        if (!ingest.steady(nowNanos)) {
            return Integer.MAX_VALUE;
        }
        double fed = upkeep.rate() / AMPLE_RATE_PER_TASK;
        double grown = Math.max(running * 1.125 + 1, upkeepIsBehind(nowNanos) ? fed : 0);
        double useful = upkeep.limiting(nowNanos) ? fed : grown;
        return (int) Math.max(LEAST_UPKEEP_TASKS, useful);
    }

    /** Whether some table's tail is far longer than usual. */
    public boolean upkeepIsBehind(long nowNanos) {
        return ingest.outrunsUpkeep(nowNanos);
    }

    public double buildShare(long nowNanos) {
        return 1 - build.heldShare(nowNanos);
    }

    public Pace pace(long nowNanos) {
        return ingest.steady(nowNanos)
                ? new Pace(
                        LEAST_QUICK_RATE + QUICK_RATE_PER_WRITE * ingest.writesPerSecond(),
                        upkeep.ratePerTask(),
                        Math.max(build.ratePerTask(), inCleanGaps() ? buildInCleanGaps.ratePerTask() : 0),
                        apart.ratePerTask())
                : Pace.UNLIMITED;
    }

    private void steer(Write write, boolean wasPaced, long nowNanos) {
        UsualLatency usual = usualOf(write.table());
        long nanos = usual.wholeNanos(write);
        long startNanos = nowNanos - nanos;
        List<LaneRate> lanes = List.of(upkeep, build);
        List<PatientRate> patient = List.of(apart, buildInCleanGaps);
        if (inCleanGaps() && build.busySince(startNanos)) {
            buildInCleanGaps.used(nowNanos);
        }
        boolean undisturbed = patient.stream().allMatch(rate -> rate.resting(startNanos))
                && lanes.stream()
                        .allMatch(lane -> !lane.busySince(startNanos) || (wasPaced && lane.restedAtFloor(startNanos)));
        if (usual.known() && wasPaced) {
            double weight = WRITES_PER_SECOND_OF_FULL_WEIGHT / ingest.writesPerSecond();
            UsualLatency.Verdict verdict = usual.judge(nanos);
            build.setWary(!storeIsFolder && usual.median().compareTo(QUICK_WRITE) < 0);
            lanes.forEach(lane -> lane.adjust(verdict, weight, startNanos, nowNanos));
            patient.forEach(rate -> rate.adjust(verdict, startNanos, nowNanos));
        }
        if (usual.addAndTellIfTooKind(nanos, undisturbed, ingest.writesPerSecond(), nowNanos)) {
            lanes.forEach(LaneRate::startOver);
        }
    }

    /** A folder is as quick as ever once tasks have stopped. An object store may go on collecting their garbage. */
    private boolean inCleanGaps() {
        return inGaps && storeIsFolder;
    }

    private LaneRate rateOf(Lane lane) {
        return lane == Lane.BUILD ? build : upkeep;
    }

    private UsualLatency usualOf(String table) {
        UsualLatency usual = usualByTable.computeIfAbsent(table, unused -> new UsualLatency());
        if (usualByTable.size() > MOST_TABLES) {
            usualByTable.remove(usualByTable.keySet().iterator().next());
        }
        return usual;
    }
}
