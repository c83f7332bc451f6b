package io.tidemark.iceberg.write;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.columns.PathValues;
import io.tidemark.engine.commit.CatalogFiles;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.DeletedKeys;
import io.tidemark.engine.commit.OfferedKeys;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.DoubledStore;
import io.tidemark.store.wrapper.KeptRanges;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** A client's appends to the main branch, or its upserts and deletes by key, which become one commit on whatever the table holds by then. */
final class Append {
    static final String ONLY_APPENDS =
            "UPDATE, DELETE, MERGE and overwrites do not work on a table that Tidemark keeps itself, where Iceberg clients can only append,"
                    + " or upsert and delete by the key as Flink does. To replace whole rows, INSERT them with the catalog option warehouse=upserts."
                    + " To set some columns, use `tidemark write --update`. To delete rows, use `tidemark delete`";

    /** Lower ids could be taken for instants. Clients draw theirs from 63 random bits. */
    private static final long LOWEST_SNAPSHOT_ID = 1L << 32;

    private static final int PARALLEL_READS = 16;
    private static final List<String> WITH_DELETES = Arrays.asList(DataOperations.OVERWRITE, DataOperations.DELETE);

    /**
     * @param files the data files as they will be committed
     * @param leftOut the ids of the fields in which the copies have fillers
     */
    record Kept(List<ParquetSource> files, List<Integer> leftOut, List<String> usedUp) {}

    /**
     * A commit but for its terms.
     *
     * @param kept waits for the copies, so that the keys can be checked meanwhile
     * @param keys those of the originals, whose footers are at hand
     * @param partsAfter see {@link CatalogFiles}
     */
    record Prepared(String requestId, Supplier<Kept> kept, OfferedKeys keys, List<String> parts, int partsAfter) {
        /** It replaces the rows of its keys. */
        Commit upsert(TableHeader table, SnapshotTerms terms) {
            return commit(catalog(table, terms).leavingOut(table, kept.get().leftOut));
        }

        /** The same, but it is refused if one of its keys is deleted after that state. */
        Commit ofKeysKeptIn(TableState table, SnapshotTerms terms) {
            return commit(catalog(table.header(), terms)
                    .leavingOut(table.header(), kept.get().leftOut)
                    .withKeysKeptIn(table));
        }

        /** It is refused if one of its keys is written after that state. */
        Commit ofKeysNewIn(TableState table, SnapshotTerms terms) {
            return commit(catalog(table.header(), terms).withKeysNewIn(table));
        }

        private CatalogFiles catalog(TableHeader table, SnapshotTerms terms) {
            return new CatalogFiles(table.id(), kept.get().files, null, terms, partsAfter, null);
        }

        private Commit commit(CatalogFiles catalog) {
            return new Commit(requestId, parts, kept.get().usedUp, true, catalog);
        }
    }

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

    void requireOneLine(List<UpdateRequirement> requirements) {
        Long parent = snapshots.getFirst().parentId();
        for (UpdateRequirement requirement : requirements) {
            if (requirement instanceof AssertRefSnapshotID ref && !Objects.equals(ref.snapshotId(), parent)) {
                throw Updates.refuse(
                        "move the branch '" + ref.refName() + "' to another line of snapshots",
                        "an append continues from the current one");
            }
        }
    }

    /** Decides which commits since the client's parent snapshot refuse this one: all, those of its own job, or none. */
    SnapshotTerms terms(TableState state, ClientFiles files, Sender sender) {
        long base = instantOf(snapshots.getFirst().parentId(), state);
        boolean rebased = !SessionReads.forbidsRebasing(state.header())
                && (summary.job().isPresent() || isBlind(state, base, files, sender));
        return terms(rebased ? null : base, summary.job().isPresent() ? base : Long.MAX_VALUE);
    }

    /**
     * An overwrite or a merge that finds nothing to replace comes as an append too. So an append is taken for blind only if
     * someone has said so, or if its client would answer a conflict by sending it again.
     */
    private boolean isBlind(TableState state, long base, ClientFiles files, Sender sender) {
        if (!summary.blind() || !onlyAppends()) {
            return false;
        }
        Long readAt = lastRead(state, sender);
        if (readAt == null && isSaidToBeBlind(state, sender)) {
            return true;
        }
        if (!summary.rebasesItself()) {
            return false;
        }
        // Had it checked its read against later commits, an added file would have stopped it.
        if (summary.ofStatement() || sender.hidesItsReads(state)) {
            // No cookie tells one statement of a session from another, but each has read before its first attempt.
            return ClientFiles.isLaterAttempt(last()) && addedAFile(state, Math.min(firstBase(files), base - 1), base);
        }
        return readAt == null || addedAFile(state, readAt, base);
    }

    /** Whether a commit between these instants added a file that no filter can rule out. */
    private static boolean addedAFile(TableState state, long after, long through) {
        return after < through
                && state.snapshots().subMap(after, false, through, true).values().stream()
                        .filter(snapshot -> !snapshot.compaction())
                        .flatMap(snapshot -> state.files().addedAt(snapshot.instant()).stream())
                        .anyMatch(file -> file.source().binding().constants().isEmpty());
    }

    private long firstBase(ClientFiles files) {
        return asInput(() -> Json.read("manifest", () -> files.firstBaseOf(snapshots.getFirst())));
    }

    private boolean isSaidToBeBlind(TableState state, Sender sender) {
        return summary.ofStream()
                || sender.onlyWrites()
                || "true".equals(state.header().properties().get(ServedProperties.REBASE_APPENDS));
    }

    /** The refusal is final, since Iceberg Java answers a conflict by sending the same rows again. */
    void requireCurrentRead(TableState state, ClientFiles files, Sender sender) {
        if (!SessionReads.forbidsRebasing(state.header())
                || !summary.rebasesItself()
                || state.snapshots().isEmpty()) {
            return;
        }
        long readAt = oldestRead(state, files, sender).orElse(Long.MAX_VALUE);
        if (state.snapshots().lastEntry().getValue().lastWrite() > readAt) {
            throw ErrorCode.INVALID.error(
                    "Cannot commit the append: since this client read the table, another writer has" + " committed."
                            + DeletedKeys.RUN_AGAIN);
        }
    }

    /** The instant after which no row with one of its keys may have been deleted. A program decides that for itself. */
    Optional<Long> keptSince(TableState state, ClientFiles files, Sender sender) {
        if (!summary.ofStatement()) {
            return Optional.empty();
        }
        Optional<Long> read = oldestRead(state, files, sender);
        if (!summary.bySpark() || sender.onlyWrites()) {
            return read;
        }
        if (sender.hidesItsReads(state)) {
            return Optional.of(state.horizon());
        }
        // Most such scans were plain queries, so one that has expired is no reason to refuse every key.
        Stream<Long> cached = new SessionReads(sender.cookies(), state.header())
                .cached()
                .map(instant -> Math.max(instant, state.horizon()));
        return Stream.concat(read.stream(), cached).min(Long::compare);
    }

    /** The earliest instant that it may have read. */
    private Optional<Long> oldestRead(TableState state, ClientFiles files, Sender sender) {
        Stream<Long> reads = Stream.ofNullable(lastRead(state, sender));
        if (summary.ofStatement()) {
            SessionReads session = new SessionReads(sender.cookies(), state.header());
            reads = Stream.concat(reads, files.specs().stream().flatMap(session::ofStatementWith));
            // Such an engine may scan with no request, and builds its first attempt on what its statement began from.
            if (!summary.bySpark() && !sender.onlyWrites()) {
                reads = Stream.concat(reads, Stream.of(firstBase(files)));
            }
        }
        return reads.min(Long::compare);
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
        return asInput(() -> Json.read("manifest", () -> ClientFiles.read(store, policy, table, snapshots)));
    }

    Prepared prepare(NodeContext node, TableHeader header, TableSpec table, ClientFiles files, Sender sender) {
        NodeContext context =
                node.during(TakeIn.of(new KeptRanges(DoubledStore.ifDistant(node.store(), node.scheduler()))));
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
        KeyDeletes deletes = new KeyDeletes(context, table, files, sender.upserts());
        // Beside the copies, so that reading the keys costs no round trip.
        CompletableFuture<KeyDeletes.ByPosition> ordering = context.scheduler()
                .fork(() -> table.schema().keyed()
                        ? asInput(() -> deletes.after(sources))
                        : new KeyDeletes.ByPosition(List.of(), Map.of()));
        CompletableFuture<Kept> copying = context.scheduler()
                .fork(() -> keep(
                        copies,
                        sources,
                        files,
                        deletes.mayDropRows()
                                ? context.scheduler().await(ordering).dropped()
                                : Map.of()));
        List<String> before = asInput(deletes::before);
        List<String> after = context.scheduler().await(ordering).parts();
        List<String> parts = Stream.concat(before.stream(), after.stream()).toList();
        OfferedKeys keys = new OfferedKeys(context, table.schema().keyColumns(), sources);
        return new Prepared(requestId(), () -> context.scheduler().await(copying), keys, parts, after.size());
    }

    private static Kept keep(
            OwnCopies copies, List<ParquetSource> sources, ClientFiles files, Map<String, RoaringBitmap> dropped) {
        List<ParquetSource> kept = asInput(() -> copies.inPlaceOf(sources, dropped));
        Stream<String> copied = IntStream.range(0, sources.size())
                .filter(i -> !kept.get(i).equals(sources.get(i)))
                .mapToObj(i -> sources.get(i).location());
        // The commit uses them up, so that cleanup deletes them.
        List<String> usedUp = Stream.concat(copied, files.deletesInStore()).toList();
        return new Kept(
                kept, copies.filledIn(sources, kept).stream().map(Column::id).toList(), usedUp);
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
