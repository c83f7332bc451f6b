package io.tidemark.engine.cleanup;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.lookup.MapNames;
import io.tidemark.engine.plan.PlanObjects;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.OldVersion;
import io.tidemark.timeline.change.BackfillDivided;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.ColumnAdded;
import io.tidemark.timeline.change.CommitRejected;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.Compacted;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.change.DeletesMerged;
import io.tidemark.timeline.change.DuplicatesCounted;
import io.tidemark.timeline.change.Fenced;
import io.tidemark.timeline.change.FilesCovered;
import io.tidemark.timeline.change.FilesPacked;
import io.tidemark.timeline.change.FilesStaged;
import io.tidemark.timeline.change.FilesSummed;
import io.tidemark.timeline.change.IndexLimited;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.IndexReadied;
import io.tidemark.timeline.change.IndexesPlanned;
import io.tidemark.timeline.change.KeysMoved;
import io.tidemark.timeline.change.LevelRaised;
import io.tidemark.timeline.change.LockTimed;
import io.tidemark.timeline.change.PieceSorted;
import io.tidemark.timeline.change.PinEnded;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.change.ReceiptsArchived;
import io.tidemark.timeline.change.Rested;
import io.tidemark.timeline.change.RetentionChanged;
import io.tidemark.timeline.change.SegmentCut;
import io.tidemark.timeline.change.SourceRenamed;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.FilesByLocation;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds what still holds, or may hold, bytes of rows that were deleted or overwritten. It goes through everything in the
 * table's folders, hidden or not, and names whatever is not known to be clean.
 */
public record Unerased(NodeContext node, TableState state) {
    private static final int MOST_SLOTS_TO_READ = 100;
    private static final String PURGE = "run `tidemark clean --purge`";
    /** Records that take no file and no index entry out of the state. */
    private static final Set<Class<? extends Change>> KEEPING_VALUES = Set.of(
            TableCreated.class,
            TableAltered.class,
            RetentionChanged.class,
            SourceRenamed.class,
            ColumnAdded.class,
            Fenced.class,
            Rested.class,
            LevelRaised.class,
            PinTaken.class,
            PinEnded.class,
            LockTimed.class,
            Committed.class,
            CommitRejected.class,
            Compacted.class,
            DeletesLogged.class,
            DeletesMerged.class,
            VectorsGrown.class,
            FilesCovered.class,
            IndexPlanned.class,
            IndexesPlanned.class,
            IndexLimited.class,
            IndexReadied.class,
            BackfillDivided.class,
            PieceSorted.class,
            SegmentCut.class,
            DuplicatesCounted.class,
            FilesSummed.class,
            FilesStaged.class,
            KeysMoved.class,
            ReceiptsArchived.class);

    public enum Reason {
        /** A file in use has dead rows. */
        DEAD_ROWS,
        /** Older instants need a file that compaction has replaced. */
        RETAINED,
        /** The table no longer needs an imported file. Nothing shows whether another table does. */
        RELEASED,
        /** A followed table's source, or a file that has left it. Only the source knows what its other snapshots need. */
        SOURCE,
        /** Commits' keys, and the rows that they kill, await settling. */
        UNSETTLED,
        /** An index has entries of expired files, or is being built. */
        INDEX_ENTRIES,
        /** An object has not been committed, or awaits cleanup. */
        UNREFERENCED,
        OLD_VERSION,
        /** A write is under way, or its writer was killed. */
        UNFINISHED,
        /** The log's records hold index values and paths that have left the table. */
        LOG,
        /** A list or a manifest repeats the values in the path of a file that has left the table. */
        PATH_VALUES,
        /** An earlier release forgot imported files that it replaced, a list of them is lost, or their folder cannot be listed. */
        UNLISTED_IMPORTS
    }

    /** @param rows how many erased rows it is known to hold; it may hold more */
    public record Holder(String uri, Reason reason, long rows, String advice) {}

    /** The files outside the store. Those with unsettled deletes are not known yet, which one entry says. */
    public Stream<Holder> imported() {
        return joined(List.of(
                this::source,
                this::unsettled,
                () -> dataFiles(true),
                this::released,
                this::lostLists,
                this::unwitnessedLosses));
    }

    /** Everything. With {@code purge} it first erases the old versions that the store keeps. */
    public Stream<Holder> all(boolean purge) {
        List<OldVersion> versions = eraseOldVersions(purge ? Long.MAX_VALUE : 0);
        Predicate<String> named = NamedObjects.test(state);
        return joined(List.of(
                () -> versions.stream().map(old -> holder(old.location(), Reason.OLD_VERSION, 0, old.why())),
                this::indexes,
                () -> dataFiles(false),
                () -> unnamed(named),
                () -> unfinished(named),
                this::pathValues,
                this::reasonsOfIndexes,
                this::staged,
                this::peaks,
                this::log,
                this::imported));
    }

    /** Each kind is looked for only once the reader has come to it. */
    private static Stream<Holder> joined(List<Supplier<Stream<Holder>>> kinds) {
        return kinds.stream().flatMap(Supplier::get);
    }

    /** Spares what the table needs: if somebody has deleted that, its old version is the way back. */
    public List<OldVersion> eraseOldVersions(long deletedByMillis) {
        Predicate<String> needed = NamedObjects.test(state).or(new ReleasedFiles(node, state.paths()).awaited(state));
        return Stream.of(
                        state.paths().root(),
                        state.paths().incoming(),
                        TableLog.folderOf(state.id()),
                        Witness.folderOf(state.id()))
                .flatMap(folder -> node.store().eraseOldVersions(folder, deletedByMillis, needed).stream())
                .toList();
    }

    private Stream<Holder> dataFiles(boolean outsideStore) {
        return state.files()
                .matching(FileQuery.with(FileTrait.REMOVED).or(FileQuery.with(FileTrait.WITH_VECTOR)))
                .filter(file -> file.source().outsideStore() == outsideStore)
                // A source may leave rows out of any file that it replaces.
                .filter(file -> file.removed()
                        ? state.following() != null || ReleasedFiles.mayHoldErasedRows(state, file)
                        : file.deadRows() > 0)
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
                                state.following() instanceof Following following
                                        ? "it is in use: have the source rewrite it, " + expiryIn(following)
                                                + ", and then " + PURGE
                                        : "it is in use: run `tidemark compact --purge`"));
    }

    /** A rewrite may or may not have left rows out, and some of the source's snapshots were never followed. */
    private Stream<Holder> source() {
        return Stream.ofNullable(state.following())
                .map(following -> new Holder(
                        following.source().toString(),
                        Reason.SOURCE,
                        0,
                        "the source's own files have not been checked, and its older "
                                + (following.source().delta() ? "versions" : "snapshots, tags and branches")
                                + " keep erased rows: " + expiryIn(following)));
    }

    private static String expiryIn(Following following) {
        return following.source().delta() ? "run VACUUM on the source" : "expire the source's old snapshots";
    }

    private Stream<Holder> released() {
        // A file that was indexed afresh is in the table again, under another id.
        FilesByLocation inTable = new FilesByLocation(state.files(), FileQuery.with(FileTrait.OUTSIDE_STORE));
        Set<String> seen = new HashSet<>();
        return new ReleasedFiles(node, state.paths())
                .remaining(state)
                .filter(file -> !inTable.has(file.location()) && seen.add(file.location()))
                .map(file -> file.location().endsWith("/")
                        ? holder(
                                file.location(),
                                Reason.UNLISTED_IMPORTS,
                                file.deadRows(),
                                "it cannot be listed, so nothing shows whether a replaced file is back. Keep it: it may have files in use")
                        : released(file));
    }

    private Holder released(ReleasedFiles.Released file) {
        return state.following() instanceof Following following
                ? holder(
                        file.location(),
                        Reason.SOURCE,
                        file.deadRows(),
                        "it is the source's, which may still need it: " + expiryIn(following))
                : holder(
                        file.location(),
                        Reason.RELEASED,
                        file.deadRows(),
                        "this table no longer needs it. Keep it while another does, such as an Iceberg table that it"
                                + " was imported from. Otherwise it is yours to delete");
    }

    private Stream<Holder> lostLists() {
        return new ReleasedFiles(node, state.paths())
                .lost()
                .map(
                        location -> holder(
                                location,
                                Reason.UNLISTED_IMPORTS,
                                0,
                                location.endsWith(ReleasedFiles.INCOMPLETE)
                                        ? "an earlier release forgot files that it replaced, and some are in no allowed place, so the purge cannot tell whether they exist: look for this table's originals yourself, and then delete this object"
                                        : "a list of replaced imported files in "
                                                + state.paths().released()
                                                + " is lost or damaged: restore it, or look for those originals yourself and then delete this object"));
    }

    private Stream<Holder> unwitnessedLosses() {
        ReleasedFiles released = new ReleasedFiles(node, state.paths());
        return released
                .missingWaiver(state)
                .filter(_ -> released.lost().findAny().isEmpty())
                .stream()
                .map(
                        waiver -> holder(
                                waiver,
                                Reason.UNLISTED_IMPORTS,
                                0,
                                "a list of replaced imported files in "
                                        + state.paths().released()
                                        + " is lost: restore it, or look for those originals yourself and then create this object"));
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

    /** What the state names is accounted for by the state. */
    private Stream<Holder> unnamed(Predicate<String> named) {
        return Stream.of(state.paths().incoming(), state.paths().root())
                .flatMap(folder ->
                        Stretches.of(node.store(), folder, node.scheduler().heap()))
                .flatMap(stretch -> {
                    List<String> unnamed =
                            stretch.stream().filter(named.negate()).toList();
                    Garbage garbage = Garbage.recalling(node, state, unnamed);
                    return unnamed.stream().flatMap(location -> judge(location, garbage).stream());
                });
    }

    private Optional<Holder> judge(String location, Garbage garbage) {
        TablePaths paths = state.paths();
        return switch (TableFolder.of(paths, location)) {
            case AGES -> Optional.empty();
            // A claim has only hashes of whole paths.
            case NAMES -> paths.nameClaimedBy(location).isPresent() ? Optional.empty() : unreferenced(location, false);
            case MAPS -> MapNames.isOfARetainedFile(state, location) ? Optional.empty() : unreferenced(location, true);
            case PLANS ->
                Optional.of(holder(
                                location,
                                Reason.RETAINED,
                                0,
                                "a query of another instant left it: run `tidemark clean --retain 0s --purge`"))
                        .filter(_ -> PlanObjects.outdated(state, location)
                                || PlanObjects.predatesACommit(state, location)
                                || PlanObjects.isAhead(state, location));
            case RELEASED ->
                Optional.of(pathValuesIn(location)).filter(_ -> new ReleasedFiles(node, paths).outlastsAPath(location));
            // Metadata has no values but those in paths.
            case ICEBERG ->
                Optional.of(pathValuesIn(location))
                        .filter(_ -> garbage.cannotBeAdded(location)
                                && new ReleasedFiles(node, paths).mayHaveHadPathValues(state));
            case INCOMING -> unreferenced(location, true);
            case WORK -> unreferenced(location, paths.pinOf(location).isPresent());
            case UPLOADS -> unreferenced(location, paths.uploadOf(location).isPresent());
            case UNKNOWN -> unreferenced(location, false);
        };
    }

    private Optional<Holder> unreferenced(String location, boolean cleaned) {
        return Optional.of(holder(
                location,
                Reason.UNREFERENCED,
                0,
                cleaned
                        ? "cleanup deletes it once nothing can commit it"
                        : "it is no object of Tidemark's: delete it yourself"));
    }

    private Stream<Holder> unfinished(Predicate<String> named) {
        return new UnfinishedWrites(node, state)
                .withOtherBytes(named)
                .map(write -> new Holder(
                        write.uri(),
                        Reason.UNFINISHED,
                        0,
                        Objects.requireNonNullElse(
                                write.obstacle(),
                                "its write has not ended: cleanup discards it once nothing can commit it")));
    }

    private Stream<Holder> pathValues() {
        return StaleManifests.find(node, state, () -> state).stream().map(this::pathValuesIn);
    }

    private Stream<Holder> staged() {
        return new StagedTables(node.store(), node.scheduler())
                .foldersBeside(state)
                .map(
                        folder -> holder(
                                folder,
                                Reason.UNREFERENCED,
                                0,
                                "a creation of this name wrote files here and has not committed: cleanup deletes them after a day"));
    }

    private Stream<Holder> reasonsOfIndexes() {
        return state.indexes().values().stream()
                .filter(index -> index.reason() instanceof String reason
                        && ReleasedFiles.hasValues(reason)
                        && state.retainedFiles(FileQuery.ANY)
                                .noneMatch(file -> reason.contains(file.source().location())))
                .map(index -> holder(
                        TableLog.folderOf(state.id()),
                        Reason.PATH_VALUES,
                        0,
                        "the failure of index '" + index.name() + "' names a file that has left: drop that index"));
    }

    private Holder pathValuesIn(String location) {
        return holder(location, Reason.PATH_VALUES, 0, "it has the path of an expired file: " + PURGE);
    }

    private Stream<Holder> peaks() {
        return Stream.ofNullable(state.tail().ranks().peaks())
                .map(_ -> holder(
                        TableLog.folderOf(state.id()),
                        Reason.LOG,
                        0,
                        "it has the digests of keys whose latest_by values were the highest: " + PURGE));
    }

    private Stream<Holder> log() {
        boolean clean = !state.files().keepsExpiredPaths()
                && new TableLog(node.store(), state.id())
                        .holdsOnly(
                                change -> KEEPING_VALUES.contains(change.getClass())
                                        || (change instanceof FilesPacked packed && !packed.erases())
                                        || (change instanceof Cleaned cleaned
                                                && cleaned.expiredFiles().isEmpty()),
                                MOST_SLOTS_TO_READ);
        return clean
                ? Stream.empty()
                : Stream.of(holder(
                        TableLog.folderOf(state.id()),
                        Reason.LOG,
                        0,
                        "the log may have earlier index values and paths: " + PURGE));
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
