package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.DroppedTableObjects;
import io.tidemark.engine.cleanup.KeptDrops;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Drops that do not say which table of a name they mean, and the rows that {@link KeptDrops} keeps for them. */
public final class DropsByName {
    private static final int PARALLEL_LOADS = 16;

    private final Host host;
    private final HostedTables tables;
    private final KeptDrops kept;

    DropsByName(Host host, HostedTables tables) {
        this.host = host;
        this.tables = tables;
        this.kept = new KeptDrops(host.node().store());
    }

    /** Deletes what a dropped table has on the store, unless its rows are still kept. */
    static void deleteUnlessKept(Storage node, Timeline dropped) {
        deleteUnlessKept(node, dropped, () -> Duration.ZERO);
    }

    /** Returns whether it has. */
    static boolean deleteUnlessKept(Storage node, Timeline dropped, Supplier<Duration> keptFor) {
        TableState state = dropped.known().state();
        new ForerunnerRequests(node).save(state);
        boolean released = new KeptDrops(node.store()).release(state, keptFor);
        if (released) {
            new DroppedIndexes(node.store(), state).forget();
            new DroppedTableObjects(node.store(), node.scheduler().heap(), dropped).delete();
        }
        return released;
    }

    /** Another copy of a drop that finds nothing may come when there is a table. */
    void missed(String name) {
        if (Names.valid(name)) {
            kept.noteMiss(name);
        }
    }

    /** Call it before the drop. A proxy that repeats a request with its cookies can still confirm a late one, so doubt keeps the rows too. */
    void admit(TableState table, boolean keepRows, Caller caller) {
        boolean inDoubt = wasDroppedBefore(table);
        if (inDoubt) {
            caller.confirmDrop(table.name(), table.id());
        }
        if (table.following() == null && (inDoubt || keepRows)) {
            kept.keep(table, host.node().scheduler().nowMillis());
        }
    }

    public DroppedIndexes indexesOf(TableState table) {
        return new DroppedIndexes(host.node().store(), table);
    }

    private boolean wasDroppedBefore(TableState table) {
        return host.liveNames()
                        .catalog()
                        .latest(table.name())
                        .filter(entry -> entry.tableId().equals(table.id()) && entry.generation() > 0)
                        .isPresent()
                || kept.wasMissed(table.name());
    }

    /** The dropped tables of this name that still have their rows. */
    public List<KeptDrops.Kept> kept(String name) {
        return marked(name).stream()
                .filter(table -> stateOf(table.id()).isPresent())
                .toList();
    }

    /** As {@link #kept}, for all the names that are wanted. */
    public List<TableState> allKept(Predicate<String> wanted) {
        return host.node().scheduler().map(kept.ids(wanted), PARALLEL_LOADS, this::stateOf).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** As it was when it was dropped. */
    public TableState state(String name, String id) {
        Supplier<RuntimeException> gone =
                () -> ErrorCode.NOT_FOUND.error("No rows are kept of a table '" + name + "' with the id " + id);
        if (marked(name).stream().noneMatch(table -> table.id().equals(id))) {
            throw gone.get();
        }
        return stateOf(id).orElseThrow(gone);
    }

    public TableReader reader(TableState dropped) {
        return new TableReader(host.node(), new TableSource() {
            @Override
            public TableState fresh() {
                return dropped;
            }

            @Override
            public TimeUnits timeUnits() {
                return host.migrations().timeUnits(host.node());
            }

            @Override
            public void reportDamagedRun(long indexId, String location) {
                throw new IllegalStateException("A dropped table has no index");
            }
        });
    }

    private List<KeptDrops.Kept> marked(String name) {
        return Names.valid(name) ? kept.named(name) : List.of();
    }

    /** The drop may have failed. */
    private Optional<TableState> stateOf(String id) {
        return Optional.of(tables.hosted(id).timeline().fresh().state())
                .filter(state -> state.header().dropped() && !Committed.neverWritten(state));
    }
}
