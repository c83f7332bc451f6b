package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cleanup.DroppedTableObjects;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.timeline.catalog.Catalog;
import io.tidemark.timeline.catalog.NameChange;
import io.tidemark.timeline.catalog.NameState;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Drops that do not say which table of a name they mean, and the rows that are kept for them for a while. */
public final class DropsByName {
    private static final int PARALLEL_LOADS = 16;
    private static final Duration LONGEST_KEPT = Duration.ofDays(1);

    public record Kept(String id, long untilMillis) {}

    private final Host host;
    private final HostedTables tables;

    DropsByName(Host host, HostedTables tables) {
        this.host = host;
        this.tables = tables;
    }

    /** Deletes what a dropped table has on the store, unless its rows are still kept. Returns whether it has. */
    static boolean deleteUnlessKept(Host host, Timeline dropped, Supplier<Duration> keptFor) {
        TableState state = dropped.known().state();
        if (host.names().of(state.name()).kept().containsKey(state.id())) {
            if (keptFor.get().compareTo(periodOf(state)) < 0) {
                return false;
            }
            host.names().catalog().record(new NameChange.RowsReleased(state.name(), state.id()));
        }
        new DroppedTableObjects(host.node().store(), dropped).delete();
        return true;
    }

    /** The pauses between visits double, and the period of erasure must hold. */
    private static Duration periodOf(TableState table) {
        return Duration.ofSeconds(
                Math.min(LONGEST_KEPT.toSeconds(), table.header().retention().eraseSeconds() / 2));
    }

    void missed(String name) {
        if (Names.valid(name)) {
            host.names().catalog().record(new NameChange.DropMissed(name));
        }
    }

    /** Call it before the drop. A proxy that repeats a request with its cookies can still confirm a late one, so doubt keeps the rows too. */
    void admit(TableState table, boolean keepRows, Caller caller) {
        NameState name = host.names().of(table.name());
        boolean inDoubt = name.missed() || (name.isOf(table.id()) && name.generation() > 1);
        if (inDoubt) {
            caller.confirmDrop(table.name(), table.id());
        }
        if (table.following() == null && (inDoubt || keepRows)) {
            long until = host.node().scheduler().nowMillis() + periodOf(table).toMillis();
            host.names().catalog().record(new NameChange.RowsKept(table.name(), table.id(), until));
        }
    }

    public DroppedIndexes indexesOf(TableState table) {
        return new DroppedIndexes(host.names().catalog(), table);
    }

    /** The dropped tables of this name that still have their rows. */
    public List<Kept> kept(String name) {
        return marked(name).stream()
                .filter(table -> stateOf(table.id()).isPresent())
                .toList();
    }

    /** As {@link #kept}, for all the names that are wanted. */
    public List<TableState> allKept(Predicate<String> wanted) {
        List<String> ids = host.names().catalog().kept().stream()
                .filter(kept -> wanted.test(kept.name()))
                .map(Catalog.Named::tableId)
                .toList();
        return host.node().scheduler().map(ids, PARALLEL_LOADS, this::stateOf).stream()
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

    private List<Kept> marked(String name) {
        return host.names().of(name).kept().entrySet().stream()
                .map(kept -> new Kept(kept.getKey(), kept.getValue()))
                .toList();
    }

    /** The drop may have failed. */
    private Optional<TableState> stateOf(String id) {
        return Optional.of(tables.hosted(id).timeline().fresh().state())
                .filter(state -> state.header().dropped() && !Committed.neverWritten(state));
    }
}
