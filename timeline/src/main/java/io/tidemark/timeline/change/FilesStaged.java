package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.FilePage;
import io.tidemark.timeline.state.Intake;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.TableState;
import org.jspecify.annotations.Nullable;

/**
 * One durable step of an {@link Intake}. It replaces the pages from its number on.
 *
 * @param files null to give the intake up
 */
public record FilesStaged(
        long owner, Intake.Plan plan, int number, @Nullable PackedFiles files) implements Change {
    @Override
    public Verdict decide(TableState state) {
        if (owner != Intake.FOLLOWER) {
            Checks.pin(state, owner);
        }
        Checks.require(number <= state.files().stagedBy(owner).size(), "An earlier page is not staged");
        return Verdict.RECORD;
    }

    static void requireAll(TableState state, long owner, int pages) {
        if (state.files().stagedBy(owner).size() < pages) {
            throw ErrorCode.UNAVAILABLE.error("Some of the files are no longer staged. Repeat the request.");
        }
    }

    @Override
    public void apply(Draft draft) {
        draft.files = files == null
                ? draft.files.keepingIntakes(other -> other != owner)
                : draft.files.staging(
                        owner,
                        new Intake(
                                plan,
                                draft.files
                                        .stagedBy(owner)
                                        .headMap(number)
                                        .plus(number, FilePage.of(files, 0, draft.instant))));
    }
}
