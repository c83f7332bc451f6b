package io.tidemark.engine.settling;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.part.KeysRef;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.pcollections.TreePMap;

/** Settles the tail as if some key sets, which have been given up, were empty, until it has let go of them. */
public record RoundsWithout(Term term, Set<String> lost) {
    public void run() {
        RangeOwners keepers = new RangeOwners(term);
        Set<Long> unfit = new HashSet<>();
        Predicate<DataFile> readable = _ -> true;
        while (term.confirmedState().tail().commits().values().stream()
                .flatMap(commit -> commit.parts().stream())
                .anyMatch(this::isLost)) {
            try (Job job = Job.pinned(term, Pin.Kind.LOG, Duration.ZERO)) {
                var _ = RoundSteps.settle(
                        term,
                        job,
                        keepers,
                        unfit,
                        without(job.snapshot()),
                        term.settings().taskRows(),
                        readable);
            } catch (TidemarkException e) {
                // An ordinary round has come first.
                if (e.code() != ErrorCode.REFUSED) {
                    throw e;
                }
            }
            term.lifetime().pause(Term.PATIENCE);
        }
    }

    private boolean isLost(KeysRef keys) {
        return keys.count() > 0 && lost.contains(keys.slice().location());
    }

    private TableState without(TableState state) {
        TreePMap<Long, TailCommit> commits = state.tail().commits();
        for (TailCommit commit : state.tail().commits().values()) {
            commits = commits.plus(
                    commit.instant(), commit.withEach(keys -> isLost(keys) ? new KeysRef(keys.slice(), 0) : keys));
        }
        return new TableState(
                state.header(),
                state.instant(),
                state.horizon(),
                state.leader(),
                state.files(),
                state.tail().withCommits(commits, state.tail().keyCount()),
                state.indexes(),
                state.pins(),
                state.ledger(),
                state.history(),
                state.snapshots(),
                state.following());
    }
}
