package io.tidemark.engine.cleanup;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.engine.plan.PlanObjects;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.OldVersion;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what still holds, or may hold, bytes of rows that were deleted or overwritten. */
public record Unerased(NodeContext node, TableState state) {
    public enum Reason {
        /** A file in use has dead rows. */
        DEAD_ROWS,
        /** Older instants need a file that compaction has replaced. */
        RETAINED,
        /** A file outside the store is no longer needed, and is its owner's to delete. */
        RELEASED,
        /** Commits' keys, and the rows that they kill, await settling. */
        UNSETTLED,
        /** An index has entries of expired files, or is being built. */
        INDEX_ENTRIES,
        /** An object has not been committed, or awaits cleanup. */
        UNREFERENCED,
        OLD_VERSION
    }

    /** @param rows how many erased rows it is known to hold; it may hold more */
    public record Holder(String uri, Reason reason, long rows, String advice) {}

    /** The files outside the store. Those with unsettled deletes are not known yet, which one entry says. */
    public Stream<Holder> imported() {
        return Stream.concat(Stream.concat(unsettled(), dataFiles(true)), released());
    }

    /** Everything. With {@code purge} it first erases the old versions that the store keeps. */
    public Stream<Holder> all(boolean purge) {
        List<OldVersion> versions = eraseOldVersions(purge ? Long.MAX_VALUE : 0);
        List<Supplier<Stream<Holder>>> kinds = List.of(
                () -> versions.stream().map(old -> holder(old.location(), Reason.OLD_VERSION, 0, old.why())),
                this::indexes,
                () -> dataFiles(false),
                this::ofPlans,
                this::unreferenced,
                this::imported);
        return kinds.stream().flatMap(Supplier::get);
    }

    /** Spares what the table needs: if somebody has deleted that, its old version is the way back. */
    public List<OldVersion> eraseOldVersions(long deletedByMillis) {
        Set<String> needed = Garbage.namedBy(state).collect(Collectors.toSet());
        return Stream.of(
                        state.paths().root(),
                        state.paths().incoming(),
                        TableLog.folderOf(state.id()),
                        Witness.folderOf(state.id()))
                .flatMap(folder -> node.store().eraseOldVersions(folder, deletedByMillis, needed::contains).stream())
                .toList();
    }

    private Stream<Holder> dataFiles(boolean outsideStore) {
        return state.files().byId().values().stream()
                .filter(file -> file.source().outsideStore() == outsideStore)
                .filter(file -> file.removed() ? ReleasedFiles.mayHoldErasedRows(state, file) : file.deadRows() > 0)
                .map(file -> file.removed()
                        ? holder(
                                file.source().location(),
                                Reason.RETAINED,
                                file.deadRows(),
                                "older instants need it: run `tidemark clean --retain 0s --purge`")
                        : holder(
                                file.source().location(),
                                Reason.DEAD_ROWS,
                                file.deadRows(),
                                "it is in use: run `tidemark compact --purge`"));
    }

    private Stream<Holder> released() {
        // A file that was indexed afresh is in the table again, under another id.
        Set<String> seen = state.files().byId().values().stream()
                .map(file -> file.source().location())
                .collect(Collectors.toCollection(HashSet::new));
        return new ReleasedFiles(node, state.paths())
                .remaining()
                .filter(file -> seen.add(file.location()))
                .map(file -> holder(
                        file.location(),
                        Reason.RELEASED,
                        file.deadRows(),
                        "this table no longer needs it: delete it yourself"));
    }

    private Stream<Holder> unsettled() {
        long keys = state.tail().keyCount()
                + state.tail().log().runs().values().stream()
                        .mapToLong(DeleteLogRun::deletes)
                        .sum();
        return keys == 0
                ? Stream.empty()
                : Stream.of(
                        holder(
                                state.paths().uploads(),
                                Reason.UNSETTLED,
                                0,
                                keys
                                        + " writes await settling or folding, and any file may hold rows that they kill: run `tidemark compact`"));
    }

    private Stream<Holder> indexes() {
        return state.indexes().values().stream()
                .filter(index -> index.building() || RunUpkeep.hasExpiredEntries(state, index))
                .map(index -> holder(
                        state.paths().work(),
                        Reason.INDEX_ENTRIES,
                        0,
                        "index " + index.name()
                                + (index.building()
                                        ? " is being built: purge again once it is ready"
                                        : " has entries of expired files: run `tidemark clean --purge`")));
    }

    private Stream<Holder> ofPlans() {
        return node.store().list(state.paths().plans(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location ->
                        PlanObjects.outdated(state, location) || PlanObjects.predatesACommit(state, location))
                .map(location -> holder(
                        location,
                        Reason.RETAINED,
                        0,
                        "a query of an older instant left it: run `tidemark clean --retain 0s --purge`"));
    }

    private Stream<Holder> unreferenced() {
        Set<String> named = Garbage.namedBy(state).collect(Collectors.toSet());
        return Stream.of(
                        state.paths().incoming(),
                        state.paths().uploads(),
                        state.paths().work())
                .flatMap(folder -> node.store().list(folder, Integer.MAX_VALUE).stream())
                .map(ObjectInfo::location)
                .filter(location -> !named.contains(location))
                .map(location ->
                        holder(location, Reason.UNREFERENCED, 0, "cleanup deletes it once nothing can commit it"));
    }

    private Holder holder(String location, Reason reason, long rows, String advice) {
        // Clients choose names in their folder that are no valid keys.
        String incoming = state.paths().incoming();
        String uri = location.startsWith(incoming)
                ? node.store().uriOf(incoming) + location.substring(incoming.length())
                : node.store().uriOf(location);
        return new Holder(uri, reason, rows, advice);
    }
}
