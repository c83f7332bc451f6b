package io.tidemark.iceberg.write;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.columns.PathValues;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.DoubledStore;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.jspecify.annotations.Nullable;

/** A client's appends to the main branch, or its upserts and deletes by key, which become one commit on whatever the table holds by then. */
final class Append {
    static final String ONLY_APPENDS =
            "Iceberg clients can only append, or upsert and delete by the table's key as Flink does. `tidemark delete` deletes too";

    /** Lower ids could be taken for instants. Clients draw theirs from 63 random bits. */
    private static final long LOWEST_SNAPSHOT_ID = 1L << 32;

    private static final int PARALLEL_READS = 16;
    private static final List<String> WITH_DELETES = Arrays.asList(DataOperations.OVERWRITE, DataOperations.DELETE);

    /** The data files as they will be committed, the ids of the fields with fillers, and the commit of them on any terms. */
    record Prepared(
            List<ParquetSource> files,
            List<Integer> leftOut,
            BiFunction<SnapshotTerms, @Nullable Long, Commit> commit) {}

    private final List<org.apache.iceberg.Snapshot> snapshots;
    private final AppendSummary summary;

    Append(List<org.apache.iceberg.Snapshot> snapshots) {
        for (org.apache.iceberg.Snapshot snapshot : snapshots) {
            if (!DataOperations.APPEND.equals(snapshot.operation())
                    && (snapshots.size() > 1 || !WITH_DELETES.contains(snapshot.operation()))) {
                throw refuseOperation(snapshot);
            }
            if (snapshot.snapshotId() < LOWEST_SNAPSHOT_ID || snapshot.manifestListLocation() == null) {
                throw Updates.refuse(
                        "commit snapshot " + snapshot.snapshotId(),
                        "it needs a manifest list, and an id of at least " + LOWEST_SNAPSHOT_ID);
            }
        }
        this.snapshots = snapshots;
        this.summary = AppendSummary.of(snapshots);
    }

    static TidemarkException refuseOperation(org.apache.iceberg.Snapshot snapshot) {
        return Updates.refuse("commit a snapshot with the operation '" + snapshot.operation() + "'", ONLY_APPENDS);
    }

    org.apache.iceberg.Snapshot last() {
        return snapshots.getLast();
    }

    boolean committedIn(NodeContext node, TableState state) {
        return new PastRequests(node, state).instantOf(requestId()).isPresent();
    }

    /** A client numbers its snapshot after the latest that it has seen, so no copy of the request committed before that instant. */
    boolean mayBeForgottenIn(TableState state) {
        return snapshots.getFirst().sequenceNumber() < state.ledger().voidBefore();
    }

    /** Decides which commits since the client's parent snapshot refuse this one: all, those of its own job, or none. */
    SnapshotTerms terms(TableState state, List<UpdateRequirement> requirements, Sender sender) {
        Long parent = snapshots.getFirst().parentId();
        for (UpdateRequirement requirement : requirements) {
            if (requirement instanceof AssertRefSnapshotID ref && !Objects.equals(ref.snapshotId(), parent)) {
                throw Updates.refuse(
                        "move the branch '" + ref.refName() + "' to another line of snapshots",
                        "an append continues from the current one");
            }
        }
        long base = instantOf(parent, state);
        boolean rebased = !forbidsRebasing(state) && (summary.job().isPresent() || isBlind(state, base, sender));
        return terms(rebased ? null : base, summary.job().isPresent() ? base : Long.MAX_VALUE);
    }

    /**
     * An overwrite or a merge that finds nothing to replace comes as an append too. So an append is taken for blind only if
     * someone has said so, or if its client would answer a conflict by sending it again.
     */
    private boolean isBlind(TableState state, long base, Sender sender) {
        if (!summary.blind() || !onlyAppends()) {
            return false;
        }
        if (newestRead(state, sender) instanceof Long readAt) {
            // Had it checked its read against later commits, that file would have stopped it.
            return summary.rebasesItself() && new WritesSince(state, readAt, true).addedAFileBy(base);
        }
        if (isSaidToBeBlind(state, sender)) {
            return true;
        }
        // After a conflict its base came later than any read.
        return summary.rebasesItself()
                && (!sender.hidesItsReads(state)
                        || (ClientFiles.isLaterAttempt(last())
                                && new WritesSince(state, base - 1, false).addedAFileBy(base)));
    }

    private boolean isSaidToBeBlind(TableState state, Sender sender) {
        return summary.ofStream()
                || sender.onlyWrites()
                || "true".equals(state.header().properties().get(ServedProperties.REBASE_APPENDS));
    }

    private static boolean forbidsRebasing(TableState state) {
        return "false".equals(state.header().properties().get(ServedProperties.REBASE_APPENDS));
    }

    void requireCurrentRead(TableState state, ClientFiles files, Sender sender) {
        if (forbidsRebasing(state) && summary.rebasesItself()) {
            sinceRead(state, files, sender).ifPresent(WritesSince::requireNone);
        }
    }

    /** The commits that must not have written one of its keys. */
    Optional<WritesSince> rivals(TableState state, ClientFiles files, Sender sender) {
        if (!state.schema().keyed() || !summary.byEngine() || !summary.rebasesItself()) {
            return Optional.empty();
        }
        return sender.hidesItsReads(state) && !isSaidToBeBlind(state, sender)
                ? Optional.of(WritesSince.anyRead(state))
                : sinceRead(state, files, sender);
    }

    private Optional<WritesSince> sinceRead(TableState state, ClientFiles files, Sender sender) {
        return Stream.of(
                        Stream.ofNullable(oldestRead(state, files, sender)),
                        unreportedReads(state, files, sender),
                        AppendSummary.notedReads(snapshots))
                .flatMap(reads -> reads)
                .min(Long::compare)
                .map(readAt -> new WritesSince(state, readAt, true));
    }

    /**
     * An engine that plans for itself shows a scan only by a report, which may be lost or never sent. So it counts as having
     * read what its statement began from. Trino's first attempt is built on just that, however many statements run at once.
     */
    private Stream<Long> unreportedReads(TableState state, ClientFiles files, Sender sender) {
        if (!summary.ofStatement() || sender.onlyWrites() || (sender.offeredPlans() && summary.takesOfferedPlans())) {
            return Stream.empty();
        }
        Optional<SessionReads> session = sender.readsOf(state);
        // Spark loads the table again before its first attempt, and its other threads may have opened it since.
        Optional<Long> marked =
                session.filter(_ -> summary.takesOfferedPlans()).flatMap(reads -> reads.loadedFrom(markOf(files)));
        return Stream.concat(
                Stream.concat(session.flatMap(SessionReads::opened).stream(), marked.stream()),
                Stream.of(asInput(() -> Json.read("manifest", () -> files.firstBaseOf(snapshots.getFirst())))));
    }

    /** The earliest instant at which it may have looked for its keys. */
    private @Nullable Long oldestRead(TableState state, ClientFiles files, Sender sender) {
        if (!summary.ofStatement() || !LoadMark.isServedFor(state.header())) {
            return lastRead(state, sender);
        }
        return readsAfter(markOf(files), state, sender).min(Long::compare).orElse(null);
    }

    private static int markOf(ClientFiles files) {
        return files.marks().stream().min(Integer::compare).orElse(Integer.MAX_VALUE);
    }

    /** The latest instant from which it may have checked later commits. */
    private @Nullable Long newestRead(TableState state, Sender sender) {
        if (!summary.ofStatement()) {
            return lastRead(state, sender);
        }
        return readsAfter(0, state, sender).max(Long::compare).orElse(null);
    }

    /** A read of the empty table is only presumed, so it does not count against someone's word. */
    private Stream<Long> readsAfter(int mark, TableState state, Sender sender) {
        return sender.readsOf(state).stream()
                .flatMap(reads -> reads.after(mark).boxed())
                .filter(instant -> instant > 0 || !isSaidToBeBlind(state, sender));
    }

    private @Nullable Long lastRead(TableState state, Sender sender) {
        return summary.ofStream() ? null : sender.readOf(state);
    }

    SnapshotTerms termsInNewTable() {
        return terms(null, Long.MAX_VALUE);
    }

    private SnapshotTerms terms(@Nullable Long unchangedSince, long ownUnchangedSince) {
        return new SnapshotTerms(
                last().snapshotId(),
                summary.notes(),
                unchangedSince,
                summary.writer()
                        .map(name -> new SnapshotTerms.Writer(name, ownUnchangedSince))
                        .orElse(null));
    }

    private boolean onlyAppends() {
        return DataOperations.APPEND.equals(last().operation());
    }

    private static long instantOf(@Nullable Long parent, TableState state) {
        // An expired parent has later snapshots, and so fails as the first instant would.
        return state.snapshots().descendingMap().values().stream()
                .filter(snapshot ->
                        Objects.equals(SnapshotIds.served(state, snapshot).id(), parent))
                .map(Snapshot::instant)
                .findFirst()
                .orElse(0L);
    }

    ClientFiles files(ObjectStore store, ImportPolicy policy, TableHeader table) {
        return asInput(() ->
                Json.read("manifest", () -> ClientFiles.read(store, policy, new TablePaths(table.id()), snapshots)));
    }

    Prepared prepare(NodeContext node, TableHeader header, TableSpec table, ClientFiles files, Sender sender) {
        NodeContext context =
                node.during(TakeIn.of(DoubledStore.ifDistant(node.store(), node.scheduler()), header.level()));
        OwnCopies copies = new OwnCopies(context, header, sender.deletesAfter503());
        if (!files.deletes().isEmpty() && !table.schema().keyed()) {
            throw Updates.refuse("delete from a table that has no key", ONLY_APPENDS);
        }
        ParquetFiles parquet = context.parquet();
        files.data().stream()
                .filter(Locations::isUri)
                .forEach(file -> PathValues.of(file).requireNone(table.schema(), parquet));
        List<ParquetSource> sources = context.scheduler()
                .map(
                        files.data(),
                        PARALLEL_READS,
                        file -> parquet.inspect(
                                file, table.schema(), EscapedNames.bindingOf(file, table.schema(), parquet)));
        KeyDeletes deletes = new KeyDeletes(context, table, files);
        List<String> after = asInput(() -> deletes.after(sources));
        List<String> parts =
                Stream.concat(asInput(deletes::before).stream(), after.stream()).toList();
        List<ParquetSource> kept = asInput(() -> copies.inPlaceOf(sources));
        Stream<String> copied = IntStream.range(0, sources.size())
                .filter(i -> !kept.get(i).equals(sources.get(i)))
                .mapToObj(i -> sources.get(i).location());
        // The commit uses them up, so that cleanup deletes them.
        List<String> usedUp = Stream.concat(copied, files.deletesInStore()).toList();
        List<Integer> leftOut = Stream.concat(
                        leftOut().stream(),
                        copies.filledIn(sources, kept).stream().map(Column::id))
                .distinct()
                .toList();
        return new Prepared(
                kept,
                leftOut,
                (terms, keysUnwrittenSince) -> new Commit(
                        requestId(),
                        parts,
                        usedUp,
                        true,
                        new CatalogFiles(table.id(), kept, null, terms, after.size(), keysUnwrittenSince)
                                .leavingOut(header, leftOut)));
    }

    /** The ids of the fields that the engine filled with nulls. */
    private List<Integer> leftOut() {
        return AppendSummary.notedOmissions(snapshots)
                .filter(id -> id <= Integer.MAX_VALUE)
                .map(Long::intValue)
                .toList();
    }

    /** A flaw in a file that is only being offered is the client's mistake, not damage to the table. */
    private static <T> T asInput(Supplier<T> read) {
        try {
            return read.get();
        } catch (DamagedObjectException e) {
            throw ErrorCode.INVALID.error(e.getMessage(), e);
        }
    }

    String requestId() {
        return summary.requestId(last().snapshotId());
    }
}
