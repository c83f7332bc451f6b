package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Since;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Ranking;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;

/**
 * Moves the horizon, voids old uploads and names dead files. Only after this may their objects be deleted.
 *
 * @param voidedFiles files of Iceberg clients that may no longer be committed, unless they have been by now
 * @param list the number of the list that names the imported ones among the expired files, or 0
 * @param keepsMarkers the requests are voided before their time, which says nothing of the markers of their deletes
 */
public record Cleaned(
        long horizon,
        long voidBefore,
        List<Long> expiredFiles,
        List<String> voidedFiles,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int list,
        @Since(7) boolean keepsMarkers)
        implements Change {
    public static final int LISTS_LEVEL = 5;

    public Cleaned(long horizon, long voidBefore, List<Long> expiredFiles, List<String> voidedFiles) {
        this(horizon, voidBefore, expiredFiles, voidedFiles, 0);
    }

    public Cleaned(long horizon, long voidBefore, List<Long> expiredFiles, List<String> voidedFiles, int list) {
        this(horizon, voidBefore, expiredFiles, voidedFiles, list, false);
    }

    @Override
    public Verdict decide(TableState state) {
        Checks.require(
                horizon <= state.instant() && voidBefore <= state.instant(), "Cannot clean beyond the latest instant");
        for (long id : expiredFiles) {
            DataFile file = state.file(id);
            Checks.require(
                    file == null || file.removedAt() <= Math.max(horizon, state.horizon()),
                    "A file to expire is still retained");
        }
        return Verdict.recordIf(
                horizon > state.horizon()
                        || voidBefore > state.ledger().voidBefore()
                        || !expiredFiles.isEmpty()
                        || !voidedFiles.isEmpty(),
                state);
    }

    @Override
    public void apply(Draft draft) {
        if (list > HeaderNote.RELEASED_LISTS.in(draft.header).orElse(0)) {
            draft.header = draft.header.noting(HeaderNote.RELEASED_LISTS, list);
        }
        draft.horizon = Math.max(draft.horizon, horizon);
        draft.history = draft.history.tailMap(draft.horizon, true);
        draft.snapshots =
                draft.snapshots.tailMap(Objects.requireNonNullElse(draft.snapshots.floorKey(draft.horizon), 0L), true);
        if (voidBefore > draft.ledger.voidBefore() && !keepsMarkers) {
            Ranking ranks = draft.tail.ranks();
            draft.tail = draft.tail.with(ranks.with(ranks.markers().tailMap(voidBefore, true)));
        }
        draft.ledger = draft.ledger.voidedBefore(voidBefore).voiding(voidedFiles, draft.instant);

        for (long id : expiredFiles) {
            DataFile file = draft.files.find(id);
            if (file != null) {
                draft.files = draft.files.expire(file);
            }
        }
        for (long indexId : draft.indexes.keySet()) {
            draft.updateCoverage(indexId, coverage -> coverage.minusDebt(expiredFiles));
        }
    }
}
