package io.tidemark.engine.commit;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.FileVersion;
import io.tidemark.engine.cleanup.ReleasedFiles;
import io.tidemark.engine.columns.DurationUnits;
import io.tidemark.engine.columns.EpochNumbers;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.merge.CommitWrites;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.PartLoader;
import io.tidemark.format.part.PartToken;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.part.UploadName;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.WholeObjects;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.wrapper.DoubledStore;
import io.tidemark.store.wrapper.RepeatingStore;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.PropertyChanges;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.state.HashedNames;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Does a commit's reading and checking before the lock. */
final class CommitLoader {
    private static final int PARALLEL_READS = 32;

    /** Of most rows. It only turns away early a commit whose parts could not even be loaded. */
    private static final int MOST_SIDECAR_BYTES_PER_ROW = 100;

    /** With more at once, further requests would only lengthen the queues. */
    private static final int MOST_COMMITS_TO_HURRY = 8;

    /** @param schema the columns that the parts' omissions were worked out from */
    record Loaded(Committed change, List<OfferedPart> parts, Schema schema) {}

    private final Leadership leader;
    private final Storage node;
    private final Commit commit;
    private final TableSpec table;
    private final boolean firstImport;
    private final boolean imports;
    private final List<PartToken> tokens;
    private final List<String> files;
    private final @Nullable CatalogFiles catalog;
    /** Names the keys that this server writes for the files. */
    private final UploadName upload;

    CommitLoader(Leadership leader, Commit commit) {
        TableState state = leader.term().state();
        this.leader = leader;
        this.node = leader.term().node();
        this.commit = commit;
        this.table = state.spec();
        this.firstImport = state.schema().keyed()
                && !state.schema().ranked()
                && Committed.neverWritten(state)
                && commit.parts().isEmpty()
                && !commit.upsert();
        this.imports = commit.imports() || (Committed.neverWritten(state) && !commit.upsert());
        this.tokens = commit.parts().stream().map(PartToken::parse).toList();
        this.catalog = commit.catalog();
        this.files = HashedNames.of(
                catalog == null
                        ? commit.files().stream().map(leader.imports()::check).toList()
                        : catalog.checkedLocations(table.id(), leader.imports(), commit.files()));
        this.upload = new UploadName(state.instant(), node.scheduler().uniqueName());
        if (tokens.isEmpty() && files.isEmpty() && catalog == null) {
            throw ErrorCode.INVALID.error("Invalid commit: it has no parts and no files");
        }
        if (tokens.stream().anyMatch(token -> !token.tableId().equals(table.id()))) {
            throw ErrorCode.INVALID.error("Invalid part: it was written for another table");
        }
        checkDistinct(
                "part", tokens.stream().map(token -> token.name().toString()).toList());
        checkDistinct("file", files);
    }

    /** What the caller brought, without this server's own upload. */
    Ledger.Claim claim() {
        return claim(false);
    }

    private Ledger.Claim claim(boolean usedUpload) {
        List<UploadName> uploads =
                new ArrayList<>(tokens.stream().map(PartToken::name).toList());
        if (usedUpload) {
            uploads.add(upload);
        }
        if (catalog != null && catalog.deleted() != null) {
            uploads.add(catalog.deleted().upload());
        }
        return new Ledger.Claim(commit.requestId(), uploads, files);
    }

    Loaded load(CommitMemory memory) {
        // Fails early what the lock would refuse, before any file is read.
        leader.term().state().ledger().judge(claim());
        Scheduler scheduler = node.scheduler();
        if (table.schema().ranked()) {
            long sidecarBytes =
                    tokens.stream().mapToLong(PartToken::sidecarSize).sum();
            CommitWrites.requireRoomFor(sidecarBytes / MOST_SIDECAR_BYTES_PER_ROW);
            memory.forRankedSidecars(sidecarBytes);
        }
        AtomicLong rankedWrites = new AtomicLong();
        boolean small = tokens.stream().allMatch(token -> token.sidecarSize() <= RepeatingStore.SMALL_READ_BYTES);
        ObjectStore store = small && !imports && leader.commitCopies().requests() <= MOST_COMMITS_TO_HURRY
                ? DoubledStore.ifDistant(node.store(), scheduler)
                : node.store();
        CompletableFuture<?> stored = catalog instanceof CatalogFiles named && named.hasObjectsInStore()
                ? scheduler.start(() -> named.requireStored(node))
                : CompletableFuture.completedFuture(true);
        List<CompletableFuture<?>> claims = checkClaims();
        PartLoader loader = new PartLoader(
                        store,
                        scheduler,
                        new ParquetFiles(store, scheduler, node.cache()),
                        leader.hashes()::keep,
                        this::keepEntries)
                .showingPartsTo(part -> leader.hashes().coming().add(table.id(), part));
        List<OfferedPart> parts = new ArrayList<>(scheduler.map(tokens, PARALLEL_READS, token -> {
            scheduler.betweenSteps();
            OfferedPart offer = loader.loadOffer(table, token);
            if (offer.ranked() != null) {
                memory.forRankedWrites(rankedWrites.addAndGet(UnwrittenKeys.countOf(List.of(offer))));
            }
            return offer;
        }));
        parts.removeIf(offer -> offer.part().data() == null && offer.part().keys() == null);
        FileParts fileParts = new FileParts(leader, store, table, upload);
        List<ParquetSource> sources = catalog == null ? fileParts.inspect(files) : catalog.sources();
        if (imports) {
            noteEmptyFiles(sources);
        }
        boolean needsKeys = table.schema().keyed() && !firstImport;
        if (needsKeys && table.schema().ranked()) {
            memory.forRankedWrites(rankedWrites.get()
                    + sources.stream().mapToLong(ParquetSource::rows).sum());
        }
        parts.addAll(needsKeys ? fileParts.withKeys(sources) : fileParts.withoutKeys(sources));
        scheduler.await(stored);
        claims.forEach(scheduler::await);
        if (catalog != null) {
            catalog.putInOrder(parts);
            TableHeader header = leader.term().state().header();
            new Fillers(node, header, catalog.fillersIn(header)).noteIn(parts);
        }
        SnapshotTerms terms = withUnitsOf(parts, catalog == null ? SnapshotTerms.NONE : catalog.terms());
        new EpochNumbers(node, leader.term().state())
                .requireOneUnit(parts, terms.properties() instanceof PropertyChanges gained ? gained.set() : Map.of());
        boolean usedUpload = needsKeys && !sources.isEmpty();
        Committed change = new Committed(
                claim(usedUpload),
                parts.stream().map(OfferedPart::part).toList(),
                firstImport,
                catalog == null || catalog.deleted() == null
                        ? Map.of()
                        : catalog.deleted().vectors(),
                terms,
                !imports);
        return new Loaded(change, parts, table.schema());
    }

    /**
     * What went to a blank disk would be missing once the right one is back. The check runs beside the reads of the parts, but
     * before them where the right one can come back between two requests.
     */
    private List<CompletableFuture<?>> checkClaims() {
        StoreHealth stores = node.store().health();
        Collection<String> ofEachStore =
                WholeObjects.oneOfEachStore(node.store(), tokens.stream().flatMap(PartToken::locations));
        List<CompletableFuture<?>> claims = ofEachStore.stream()
                .<CompletableFuture<?>>map(
                        location -> node.scheduler().start(() -> stores.requireClaimBeside(location)))
                .toList();
        if (ofEachStore.stream().anyMatch(stores::mayBeSwapped)) {
            claims.forEach(node.scheduler()::await);
        }
        return claims;
    }

    private SnapshotTerms withUnitsOf(List<OfferedPart> parts, SnapshotTerms terms) {
        TableHeader header = leader.term().state().header();
        if (parts.stream().allMatch(part -> part.omissions().units().isEmpty())) {
            return terms;
        }
        PropertyChanges ofFiles = Objects.requireNonNullElse(terms.properties(), PropertyChanges.of(header, Map.of()));
        DurationUnits units =
                new DurationUnits(header.schema(), header.properties().plusAll(ofFiles.set()), _ -> Optional.empty());
        parts.forEach(part -> units.add("a part", part.omissions().units()));
        return units.added().isEmpty() ? terms : terms.with(ofFiles.adding(units.added()));
    }

    /** The state keeps no file with no rows, and its path is used up all the same. */
    private void noteEmptyFiles(List<ParquetSource> sources) {
        TableState state = leader.term().state();
        new ReleasedFiles(node, state.paths())
                .addVersions(
                        state,
                        sources.stream()
                                .filter(file -> file.rows() == 0 && file.outsideStore())
                                .map(FileVersion::of)
                                .toList());
    }

    private void keepEntries(Slice slice, byte[] bytes) {
        if (!node.store().distance().near()) {
            leader.entries().keep(slice, bytes);
        }
    }

    private static void checkDistinct(String kind, List<String> names) {
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!seen.add(name)) {
                throw ErrorCode.INVALID.error("Invalid commit: it names " + kind + " " + name + " twice");
            }
        }
    }
}
