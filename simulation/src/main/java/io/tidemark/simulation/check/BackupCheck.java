package io.tidemark.simulation.check;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.simulation.world.InlineScheduler;
import io.tidemark.simulation.world.StoreWatcher;
import io.tidemark.simulation.world.Violation;
import io.tidemark.simulation.world.World;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Set;

/** The place of a cluster's backups. At every moment it must have the main table whole, at an instant of its true history. */
public final class BackupCheck implements StoreWatcher {
    private final ObjectStore objects = new MemoryStore();
    private final World world;
    private final Oracle oracle;
    private TableState held = TableState.UNBORN;
    private Set<String> needed = Set.of();

    public BackupCheck(World world, Oracle oracle) {
        this.world = world;
        this.oracle = oracle;
    }

    public ObjectStore objects() {
        return objects;
    }

    /** As a cluster that started on a copy now would find it. */
    public TableState held() {
        return held;
    }

    @Override
    public void stored(String location, byte[] bytes) {
        if (location.startsWith(TableLog.folderOf(oracle.state().id()) + "checkpoints/")
                && !location.contains("/part-")) {
            TableState loaded = load();
            Violation.unless(
                    loaded.instant() >= held.instant(), () -> "The backup went back to instant " + loaded.instant());
            if (!loaded.header().dropped()) {
                oracle.checkServerState("the backup", loaded);
            }
            held = loaded;
            needed = NeededObjects.of(held);
            needed.stream().filter(this::isMissed).findFirst().ifPresent(absent -> {
                throw new Violation("The backup of instant " + held.instant() + " lacks " + absent);
            });
        }
    }

    @Override
    public void deleting(String location) {
        Violation.unless(
                !needed.contains(location),
                () -> "The backup of instant " + held.instant() + " needs " + location + ", which was deleted");
    }

    /**
     * @param acknowledged before the run began
     * @param erased objects that the backup had then, and the table no longer needed
     */
    public void finished(long acknowledged, List<String> erased) {
        TableState loaded = load();
        Violation.unless(
                loaded.instant() >= acknowledged,
                () -> "A backup has instant " + loaded.instant() + ", but began after " + acknowledged);
        oracle.auditCopy(objects, loaded);
        erased.stream()
                .filter(location -> objects.stat(location).isPresent())
                .findFirst()
                .ifPresent(kept -> {
                    throw new Violation("A finished backup has kept " + kept);
                });
    }

    /** Its data files and runs that the cluster has deleted by now. */
    public List<String> erased() {
        return objects.list(oracle.state().paths().root(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> location.matches(".*\\.(parquet|run)") && oracle.wasCleanedUp(location))
                .toList();
    }

    private TableState load() {
        try {
            return new Timeline(new TableLog(objects, oracle.state().id()), new InlineScheduler(world))
                    .fresh()
                    .state();
        } catch (DamagedObjectException damage) {
            throw new Violation("The backup's log cannot be read. " + damage.getMessage());
        }
    }

    private boolean isMissed(String location) {
        String first = location.replaceFirst("\\.twin$", "");
        return !location.startsWith("s3:")
                && objects.stat(first).isEmpty()
                && objects.stat(first + ".twin").isEmpty()
                && !oracle.isLost(first);
    }
}
