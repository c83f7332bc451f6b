package io.tidemark.simulation.check;

import io.tidemark.simulation.world.Violation;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** Checks by the world's true time that cleanup shortens no retention. */
final class Retentions {
    private final World world;
    /** By instant. */
    private final NavigableMap<Long, Long> landedNanos = new TreeMap<>();

    private long shortestAskedSeconds = Long.MAX_VALUE;
    private BiPredicate<TableState, Cleaned> repairsLostDeletes = (_, _) -> false;

    Retentions(World world) {
        this.world = world;
    }

    void allow(long seconds) {
        shortestAskedSeconds = Math.min(shortestAskedSeconds, seconds);
    }

    void expectRepairs(BiPredicate<TableState, Cleaned> ofLostDeletes) {
        repairsLostDeletes = ofLostDeletes;
    }

    long shortestSeconds(Retention retention) {
        return Math.min(retention.instantSeconds(), shortestAskedSeconds);
    }

    void check(TableState before, Change change, TableState after) {
        if (landedNanos.ceilingKey(after.instant()) == null) {
            landedNanos.put(after.instant(), world.nanos());
        }
        if (!(change instanceof Cleaned expiry)) {
            return;
        }
        Retention retention = after.header().retention();
        // A followed table's instants also go with its source's snapshots, and any table's with a lost vector.
        if (after.horizon() > before.horizon()
                && after.following() == null
                && !repairsLostDeletes.test(before, expiry)) {
            requireAge(after.horizon(), shortestSeconds(retention), "The instants");
        }
        if (after.ledger().voidBefore() > before.ledger().voidBefore()) {
            requireAge(after.ledger().voidBefore(), retention.requestSeconds(), "The requests");
        }
    }

    private void requireAge(long instant, long seconds, String what) {
        Duration age = Duration.ofNanos(
                world.nanos() - landedNanos.ceilingEntry(instant).getValue());
        Violation.unless(
                age.toSeconds() >= seconds,
                () -> what + " before " + instant + " expired after " + age + ", and are kept for " + seconds + " s");
    }
}
