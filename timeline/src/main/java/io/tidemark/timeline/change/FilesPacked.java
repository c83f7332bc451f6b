package io.tidemark.timeline.change;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FilePage;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/**
 * Puts the files from one id up to another into one page. It changes how they are kept, and no answer. Since a record does
 * this, all servers have the same pages at each instant, and a page that has left never comes back.
 *
 * @param asOf the instant of the state that they were taken from
 * @param firstId of the packed files
 * @param erases a page that it replaces has the path of an expired file
 */
public record FilesPacked(long asOf, long fromId, long toId, long firstId, PackedFiles files, boolean erases)
        implements Change {
    /** The range must have files, and cut through no page. */
    public static FilesPacked of(TableState state, long fromId, long toId) {
        List<DataFile> files = state.files().between(fromId, toId).toList();
        return new FilesPacked(
                state.instant(),
                fromId,
                toId,
                files.getFirst().id(),
                PackedFiles.of(files, state::provenanceOf),
                state.files().pagesBetween(fromId, toId).values().stream()
                        .anyMatch(page -> !page.expired().isEmpty()));
    }

    @Override
    public Verdict decide(TableState state) {
        Checks.require(
                state.files().pagesBetween(fromId, toId).values().stream()
                        .allMatch(old -> old.packedAt() <= asOf && fromId <= old.firstId() && old.endId() <= toId),
                "Some of these files have been packed in another way");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.files = draft.files.packing(
                FilePage.of(files, firstId, draft.instant),
                draft.files.pagesBetween(fromId, toId).keySet());
        if (draft.following != null) {
            draft.following = draft.following.withoutPacked(draft.files, fromId, toId);
        }
    }
}
