package io.tidemark.engine.commit;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.HeapGate;
import io.tidemark.engine.command.CommitQueue;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.Part;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.health.RetiredStores;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.log.Completion;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.TableHeader;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Records a commit unless it would make a value null that it does not mention. A commit that leaves fields out searches the
 * table, and then the commits that were queued meanwhile, until none is left. So it holds no other commit up.
 *
 * @param parts in the commit's order
 * @param loadedUnder the columns that their omissions were worked out from
 * @param catalog may ask that the queued commits also pass {@link UnwrittenKeys}
 * @param completion of the record, under the lock
 */
record WipeGuard(
        Leadership leader,
        List<OfferedPart> parts,
        Schema loadedUnder,
        @Nullable CatalogFiles catalog,
        Completion completion) {
    private static final long MOST_BYTES_OF_KEYS = Math.max(128 << 20, HeapGate.CAPACITY);

    /** @param retired before the parts were read */
    Outcome record(Committed change, RetiredStores retired) {
        if (catalog == null || !(catalog.keysUnwrittenSince() instanceof Long since)) {
            return record(change, retired, null);
        }
        long bytes = UnwrittenKeys.countOf(parts) * Long.BYTES;
        if (bytes > MOST_BYTES_OF_KEYS) {
            return record(change.with(change.terms().withNoWriteAfter(since)), retired, null);
        }
        boolean onlyDeletes = catalog.onlyDeletesRefuse();
        return HeapGate.during(
                leader.term().scheduler(),
                bytes,
                "the keys of an append",
                () -> record(change, retired, new UnwrittenKeys(leader, parts, since, onlyDeletes)));
    }

    private Outcome record(Committed change, RetiredStores retired, @Nullable UnwrittenKeys unwritten) {
        Term term = leader.term();
        if (!loadedUnder.keyed()) {
            retired.stores().learnOfRetirements();
            return term.record(change, retired::requireNoMore);
        }
        Optional<CompletableFuture<Outcome>> queued;
        do {
            TableHeader table = term.state().header();
            List<Column> columns = table.schema().columns();
            parts.forEach(part -> part.omissions()
                    .addToAllRows(columns.subList(loadedUnder.columns().size(), columns.size())));
            queued = change.firstImport()
                            || (catalog != null && catalog.keysAreNew())
                            || OpenFields.sparseRows(table, parts) == 0
                    ? (unwritten == null
                            ? queue(change, retired, table, null)
                            : searchAndQueue(change, retired, table, null, unwritten))
                    : ReplacedValues.withOpenFields(
                            term.node(), table, parts, open -> searchAndQueue(change, retired, table, open, unwritten));
        } while (queued.isEmpty());
        return term.scheduler().await(queued.get());
    }

    /** Empty if the table has gained a column. */
    private Optional<CompletableFuture<Outcome>> searchAndQueue(
            Committed change,
            RetiredStores retired,
            TableHeader table,
            @Nullable OpenFields open,
            @Nullable UnwrittenKeys unwritten) {
        try (CommitQueue.Watch watch = leader.commitQueue().watch()) {
            if (open != null) {
                TableReader reader = leader.reader().get();
                new ReplacedValues(reader.source().fresh(), reader).search(open);
            }
            Optional<CompletableFuture<Outcome>> queued;
            do {
                List<OfferedPart> rivals = watch.takeNew();
                if (open != null) {
                    rivals.forEach(rival -> check(rival, open));
                }
                Committed checked = unwritten == null
                        ? change
                        : change.with(change.terms().withKeysComparedThrough(unwritten.require(rivals)));
                queued = queue(checked, retired, table, watch);
            } while (queued.isEmpty() && leader.term().state().schema().equals(table.schema()));
            return queued;
        }
    }

    private Optional<CompletableFuture<Outcome>> queue(
            Committed change, RetiredStores retired, TableHeader table, CommitQueue.@Nullable Watch watch) {
        retired.stores().learnOfRetirements();
        return leader.commitQueue().add(change, parts, table.schema(), watch, retired::requireNoMore, completion);
    }

    /** The kept hashes clear most rivals with no request, so that the check catches up with a busy table. */
    private void check(OfferedPart offer, OpenFields open) {
        Part rival = offer.part();
        boolean mayShareAKey = Optional.ofNullable(rival.keys())
                .flatMap(leader.hashes()::hashesOf)
                .map(hashes -> Arrays.stream(hashes).anyMatch(open::mayHave))
                .orElse(true);
        try {
            if (mayShareAKey && !open.areAllLeftOutBy(offer)) {
                open.requireNoneIn(rival, RoaringBitmap::new);
            }
        } catch (DamagedObjectException unreadable) {
            throw ReplacedValues.unchecked(unreadable);
        }
    }
}
