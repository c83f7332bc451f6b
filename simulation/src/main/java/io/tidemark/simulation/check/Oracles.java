package io.tidemark.simulation.check;

import io.tidemark.core.ReadCache;
import io.tidemark.engine.deletion.Deletions;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.InlineScheduler;
import io.tidemark.simulation.world.StoreWatcher;
import io.tidemark.simulation.world.Violation;
import io.tidemark.simulation.world.World;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.log.Batch;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.numbered.SlotCopies;
import io.tidemark.timeline.state.TableHeader;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** An oracle for each table that was ever created. Each sees the changes to its own table's objects, whoever makes them. */
public final class Oracles implements StoreWatcher {
    private static final Pattern COPY = Pattern.compile("witness/[^/]+/copies/[0-9]+");

    private final World world;
    private final Faults faults;
    private final ObjectStore objects;
    private final ReadCache auditCache;
    private final String mainName;
    private final Oracle main;
    private final Map<String, Oracle> byId = new HashMap<>();
    private final Map<String, TermHistory> termsById = new HashMap<>();

    /** The main table's oracle is there before its table, which is created only once. */
    public Oracles(World world, Faults faults, ObjectStore objects, String mainName, Schema mainSchema) {
        this.world = world;
        this.faults = faults;
        this.objects = objects;
        // As on a node, the reads of all tables share it.
        this.auditCache = new ReadCache(new InlineScheduler(world), Long.MAX_VALUE);
        this.mainName = mainName;
        this.main = new Oracle(world, faults, objects, auditCache, mainSchema);
        world.onLogging(
                Deletions.FAILS,
                told -> of((String) told[2]).noteFailingDeletion((String) told[1], (Throwable) told[0]));
        world.onLogging(
                Readiness.PAYMENT_BEGINS,
                told -> of((String) told[0]).readiness().paymentBegins((Long) told[1], (Long) told[2]));
    }

    public Oracle main() {
        return main;
    }

    public Oracle of(String tableId) {
        return Objects.requireNonNull(byId.get(tableId));
    }

    @Override
    public void stored(String location, byte[] bytes) {
        if (TermHistory.isOfASegment(location)) {
            termsOf(tableIdIn(location)).stored(location, bytes);
        } else if (location.contains("/slots/")) {
            byId.computeIfAbsent(tableIdIn(location), _ -> oracleOf(TableLog.decode(bytes, location)))
                    .stored(location, bytes);
        } else if (COPY.matcher(location).matches() && !SlotCopies.isClaim(bytes.length)) {
            of(tableIdIn(location)).stored(location, bytes);
        }
    }

    @Override
    public void deleting(String location) {
        Violation.unless(!Locations.isUri(location), () -> "The user's own file " + location + " was deleted");
        if (byId.get(tableIdIn(location)) instanceof Oracle owner) {
            owner.deleting(location);
        }
        if (TermHistory.isOfASegment(location)) {
            termsOf(tableIdIn(location)).deleting(location);
        }
    }

    private TermHistory termsOf(String id) {
        Oracle owner = of(id);
        return termsById.computeIfAbsent(
                id,
                _ -> new TermHistory(
                        world, owner::slots, new TableLog(objects, id)::latestCheckpointSlot, owner::decide));
    }

    private Oracle oracleOf(Batch first) {
        TableHeader header = ((TableCreated) first.changes().getFirst()).header();
        return header.name().equals(mainName) ? main : new Oracle(world, faults, objects, auditCache, header.schema());
    }

    /** As in {@code tables/ID/...} and {@code log/ID/...}. */
    private static String tableIdIn(String location) {
        int start = location.indexOf('/') + 1;
        return location.substring(start, Math.max(start, location.indexOf('/', start)));
    }
}
