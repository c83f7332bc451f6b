package io.tidemark.engine.commit;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.command.CommitQueue;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.deletion.DoomedRows;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.merge.KeyReservations.Reservation;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.Part;
import io.tidemark.format.part.PartLoader;
import io.tidemark.format.part.PartToken;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.part.UploadName;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.log.Outcome;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records a commit that has updates. Whole rows take their place, merged from the table's, so that nothing else knows of updates.
 * A key that another commit writes meanwhile is merged again, into a further part, until the lock finds that none was.
 * If a deletion by condition would take one of the rows, the commit comes after that deletion.
 */
public final class UpdatingCommit {
    public static final int FEATURE_LEVEL = 6;

    private static final int MERGES_BEFORE_RESERVING = 2;
    private static final int PARALLEL_READS = 16;

    /** Less than its caller waits, who then hears why. */
    private static final Duration WAIT_FOR_A_DELETION = Duration.ofSeconds(10);

    /** Records a commit of whole rows and deletes, unless {@code check} throws under the lock. */
    interface Recording {
        Outcome record(Committed change, List<OfferedPart> parts, Consumer<TableState> check);
    }

    private static final class Contested extends RuntimeException {
        Contested() {
            super(null, null, false, false);
        }
    }

    private final Leadership leader;
    private final Term term;
    private final UpdatedKeys keys;
    private final List<OfferedPart> parts;
    private final List<UploadName> uploads = new ArrayList<>();

    /** @param schema the columns that the parts' omissions were worked out from */
    UpdatingCommit(Leadership leader, List<OfferedPart> offered, Schema schema, CommitMemory memory) {
        this.leader = leader;
        this.term = leader.term();
        if (term.state().header().level() < FEATURE_LEVEL) {
            // Readers of the log may have seen a rise that this term has yet to confirm.
            requireLevel(term.confirmedState());
        }
        this.keys = new UpdatedKeys(leader, offered, schema, memory);
        this.parts =
                new ArrayList<>(offered.stream().filter(part -> !part.updates()).toList());
    }

    public static void requireLevel(TableState table) {
        if (table.header().level() < FEATURE_LEVEL) {
            throw ErrorCode.INVALID.error("Updates need feature level " + FEATURE_LEVEL + ", and the table is at level "
                    + table.header().level() + ". The level rises once every node has been upgraded.");
        }
    }

    Outcome record(Committed change, Recording next) {
        int offered = parts.size();
        while (true) {
            try {
                return mergeAndRecord(change, next);
            } catch (UpdatedKeys.AwaitsDeletion earlier) {
                parts.subList(offered, parts.size()).clear();
                uploads.clear();
                if (!term.awaitCondition(
                        WAIT_FOR_A_DELETION, () -> !term.state().pins().containsKey(earlier.pin))) {
                    throw ErrorCode.UNAVAILABLE.error(
                            "The update must wait for a deletion by condition that matches one of its rows. Repeat the request.");
                }
            }
        }
    }

    private Outcome mergeAndRecord(Committed change, Recording next) {
        Reservation reserved = null;
        try (CommitQueue.Watch watch = leader.commitQueue().watch()) {
            Set<KeyDigest> stale = new LinkedHashSet<>(keys.all());
            long mergedAt = term.state().instant();
            for (int merges = 0; ; ) {
                term.scheduler().betweenSteps();
                // Every commit up to this instant has been queued, so the watch has shown it or will now.
                TableState seen = term.state();
                List<KeyDigest> contested = contestedBy(watch.takeNew());
                stale.addAll(contested);
                if (HeaderNote.LAST_DELETION.in(seen.header()).orElse(0L) > mergedAt
                        || DoomedRows.anyBegunAfter(mergedAt, seen)) {
                    stale.addAll(keys.all());
                }
                if (stale.isEmpty()) {
                    keys.refuseIfAmbiguous(seen.header());
                    try {
                        List<Part> whole = parts.stream().map(OfferedPart::part).toList();
                        return next.record(
                                change.withParts(whole, uploads),
                                List.copyOf(parts),
                                checkFrom(seen.instant(), reserved));
                    } catch (Contested _) {
                        continue;
                    }
                }
                boolean reserves = merges++ >= MERGES_BEFORE_RESERVING && reserved == null;
                if (reserves) {
                    reserved = leader.reservations().reserve(keys.hashes());
                    stale.addAll(contestedBy(watch.takeNew()));
                }
                // The rivals may still be in the queue.
                if (reserves || !contested.isEmpty()) {
                    term.confirmedState();
                }
                mergedAt = seen.instant();
                add(keys.merge(stale));
                stale.clear();
                if (reserved == null) {
                    leader.reservations()
                            .giveWay(() -> keys.hashes().stream()
                                    .mapToLong(Long::longValue)
                                    .toArray());
                }
            }
        } finally {
            if (reserved != null) {
                reserved.close();
            }
        }
    }

    private List<KeyDigest> contestedBy(List<OfferedPart> queued) {
        if (queued.stream().anyMatch(rival -> rival.part().keys() == null)) {
            // A first import has no key sets.
            return List.copyOf(keys.all());
        }
        Set<KeysRef> own = UnwrittenKeys.keysOf(parts).collect(Collectors.toSet());
        try {
            return UnwrittenKeys.keysOf(queued)
                    .filter(rival -> !own.contains(rival))
                    .flatMap(rival -> keys.sharedWith(leader.hashesOf(rival)).stream())
                    .toList();
        } catch (DamagedObjectException cleanedMeanwhile) {
            return List.copyOf(keys.all());
        }
    }

    /** It passes if no write or deletion after the instant can concern the row of one of the keys. */
    private Consumer<TableState> checkFrom(long instant, @Nullable Reservation reserved) {
        return state -> {
            boolean contested = state.horizon() > instant
                    || DoomedRows.anyBegunAfter(instant, state)
                    || !SnapshotTerms.writesOutsideTheTail(state, instant).isEmpty()
                    || state.tail().keysBetween(instant, state.instant()).stream()
                            .anyMatch(this::mayShareAKey);
            if (contested) {
                throw new Contested();
            }
            if (reserved != null) {
                reserved.close();
            }
        };
    }

    private boolean mayShareAKey(PartKeys rival) {
        return leader.hashes()
                .hashesOf(rival.keys())
                .map(hashes -> !keys.sharedWith(hashes).isEmpty())
                .orElse(true);
    }

    private void add(List<PartToken> merged) {
        Storage node = term.node();
        PartLoader loader =
                new PartLoader(node.store(), node.scheduler(), node.parquet(), leader.hashes()::keep, (_, _) -> {});
        TableSpec table = term.state().spec();
        try {
            parts.addAll(node.scheduler().map(merged, PARALLEL_READS, token -> loader.loadOffer(table, token)));
        } catch (TidemarkException e) {
            throw ErrorCode.UNAVAILABLE.error("The store did not keep the updated rows. Repeat the request.", e);
        }
        merged.forEach(token -> uploads.add(token.name()));
    }
}
