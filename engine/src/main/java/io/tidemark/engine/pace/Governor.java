package io.tidemark.engine.pace;

import io.tidemark.engine.task.Lane;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sets the pace of builds and upkeep from how long writes take. With next to no ingest there is no limit. Each lane has a floor, so
 * a build always ends and upkeep keeps up. Not thread-safe.
 */
public final class Governor {
    private static final double LEAST_RATE = 200;
    private static final double LEAST_RATE_PER_SLOT = 10;
    /** A little less than upkeep needs, so that it can give way for a while. A growing tail then raises the floor. */
    private static final double UPKEEP_PER_INGEST = 2;

    /** A quick task reads about one object for each commit, so this spreads it over half the time until the next. */
    private static final double QUICK_RATE_PER_WRITE = 2;

    private static final double LEAST_QUICK_RATE = 100;

    private static final double INGEST_MEMORY_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();
    /** Fewer writes say too little to steer by. */
    private static final double FEWEST_WRITES_PER_SECOND = 1;

    private static final double WRITES_PER_SECOND_OF_FULL_WEIGHT = 8;
    private static final double AMPLE_RATE_PER_TASK = 100;
    private static final int LEAST_UPKEEP_TASKS = 4;
    private static final int USUAL_ROUNDS_IN_TAIL = 2;
    private static final int MOST_EXCESS_ROUNDS = 10;
    private static final int MOST_TABLES = 256;

    private final Map<String, UsualLatency> usualByTable = new LinkedHashMap<>(16, 0.75f, true);
    private final LaneRate upkeep;
    private final LaneRate build;
    private double writesPerSecond;
    private double ingestPerSecond;
    private long lastWriteNanos;
    private long behindNanos;

    public Governor(long nowNanos) {
        upkeep = new LaneRate(false, nowNanos);
        build = new LaneRate(true, nowNanos);
        lastWriteNanos = nowNanos - QUIET_NANOS;
        behindNanos = lastWriteNanos;
    }

    public void wrote(Write write, int slots, long nowNanos) {
        boolean wasPaced = paced(nowNanos);
        double kept = Math.exp((lastWriteNanos - nowNanos) / INGEST_MEMORY_NANOS);
        double perSecond = 1e9 / INGEST_MEMORY_NANOS;
        writesPerSecond = writesPerSecond * kept + perSecond;
        // A commit counts for more the further settling has fallen behind, until it gets the pace that it needs.
        double excessRounds = Math.clamp(write.roundsInTail() - USUAL_ROUNDS_IN_TAIL, 0, MOST_EXCESS_ROUNDS);
        ingestPerSecond = ingestPerSecond * kept + perSecond * Load.ofCommit(write.bytes()) * Math.pow(2, excessRounds);
        if (excessRounds >= 1) {
            behindNanos = nowNanos;
        }

        lastWriteNanos = nowNanos;
        double least = LEAST_RATE + LEAST_RATE_PER_SLOT * slots;
        upkeep.setFloor(least + UPKEEP_PER_INGEST * ingestPerSecond);
        build.setFloor(least);

        UsualLatency usual = usualOf(write.table());
        long nanos = write.time().toNanos();
        long startNanos = nowNanos - nanos;
        boolean undisturbed =
                Stream.of(upkeep, build).allMatch(lane -> !lane.busySince(startNanos) || (wasPaced && lane.atFloor()));
        if (usual.known() && wasPaced) {
            double weight = WRITES_PER_SECOND_OF_FULL_WEIGHT / writesPerSecond;
            UsualLatency.Verdict verdict = usual.judge(nanos);
            upkeep.adjust(verdict, weight, startNanos, nowNanos);
            build.adjust(verdict, weight, startNanos, nowNanos);
        }
        usual.add(nanos, undisturbed);
        if (usual.outdated()) {
            usualByTable.remove(write.table());
            upkeep.startOver();
            build.startOver();
        }
    }

    public void running(int upkeepTasks, int buildTasks, long nowNanos) {
        upkeep.setTasks(upkeepTasks, nowNanos);
        build.setTasks(buildTasks, nowNanos);
    }

    /** A worker's word on the share of the time for which the pace was a lane's limit. */
    public void held(Lane lane, double share, long nowNanos) {
        if (lane != Lane.QUICK) {
            (lane == Lane.BUILD ? build : upkeep).held(share, nowNanos);
        }
    }

    /** Whether the pace, and not a slow worker, explains a long task. */
    public boolean limits(Lane lane, long nowNanos) {
        return lane != Lane.QUICK && (lane == Lane.BUILD ? build : upkeep).limiting(nowNanos);
    }

    /**
     * How many upkeep tasks may run until the next call, a moment later. More would share the same rate, and only hold their
     * slots for longer: a build would find none.
     */
    public int usefulUpkeepTasks(int running, long nowNanos) {
        if (!paced(nowNanos)) {
            return Integer.MAX_VALUE;
        }
        double useful = upkeep.limiting(nowNanos) ? upkeep.rate() / AMPLE_RATE_PER_TASK : running * 1.125 + 1;
        return (int) Math.max(LEAST_UPKEEP_TASKS, useful);
    }

    /** Whether some table's tail is far longer than usual. */
    public boolean upkeepIsBehind(long nowNanos) {
        return nowNanos - behindNanos < QUIET_NANOS;
    }

    public double buildShare(long nowNanos) {
        return 1 - build.heldShare(nowNanos);
    }

    public Pace pace(long nowNanos) {

        return paced(nowNanos)
                ? new Pace(
                        LEAST_QUICK_RATE + QUICK_RATE_PER_WRITE * writesPerSecond,
                        upkeep.ratePerTask(),
                        build.ratePerTask())
                : Pace.UNLIMITED;
    }

    private boolean paced(long nowNanos) {
        return nowNanos - lastWriteNanos < QUIET_NANOS && writesPerSecond >= FEWEST_WRITES_PER_SECOND;
    }

    private UsualLatency usualOf(String table) {
        UsualLatency usual = usualByTable.computeIfAbsent(table, unused -> new UsualLatency());
        if (usualByTable.size() > MOST_TABLES) {
            usualByTable.remove(usualByTable.keySet().iterator().next());
        }
        return usual;
    }
}
