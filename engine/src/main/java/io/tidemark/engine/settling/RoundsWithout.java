package io.tidemark.engine.settling;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.pcollections.TreePMap;

/** Settles the tail as if some key sets, which have been given up, were empty, until it has let go of them. */
public record RoundsWithout(Term term, Set<String> lost) {
    public void run() {
        RangeOwners keepers = new RangeOwners(term);
        while (term.confirmedState().tail().commits().values().stream()
                .flatMap(commit -> commit.parts().stream())
                .anyMatch(this::isLost)) {
            try (Job job = Job.pinned(term, Pin.Kind.LOG, Duration.ZERO)) {
                RoundPlan plan =
                        RoundPlan.of(without(job.snapshot()), term.settings().taskRows(), _ -> true);
                List<DeleteLogShard> deletes =
                        plan.keys().isEmpty() ? List.of() : new RoundSteps(term, job, keepers, plan).run();
                if (deletes != null) {
                    job.await(job.record(new DeletesLogged(job.pin(), plan.through(), plan.behind(), deletes)));
                }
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
