package io.tidemark.engine.command;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.repair.AbsentStores;
import io.tidemark.engine.repair.CommitMemory;
import io.tidemark.engine.repair.FileRepair;
import io.tidemark.engine.repair.GiveUp;
import io.tidemark.engine.repair.LivenessRepair;
import io.tidemark.engine.repair.LostOutputs;
import io.tidemark.engine.repair.RewrittenFiles;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Accepts files again that were restored or touched. It fails, after doing all else, if any stay unreadable.
 *
 * @param giveUp unreadable objects to remove first: data files with their rows, and others with their deletes
 * @param trust the owner vouches for files that have their old size and footer and no other proof
 * @param digest also reads every file taken in place that has no digest yet
 * @param rewritten imported files to index afresh though they fail their digests; null for none
 */
public record Repair(
        List<String> giveUp,
        boolean trust,
        boolean digest,
        @Nullable List<String> rewritten) implements Command {
    public Repair(List<String> giveUp, boolean trust, boolean digest) {
        this(giveUp, trust, digest, null);
    }

    @Override
    public long run(Leadership leader) {
        leader.term().confirmedState();
        AbsentStores.requireNoneAway(leader.term());
        FileRepair repair = new FileRepair(leader.term());
        RewrittenFiles vouched = RewrittenFiles.named(leader.term(), rewritten == null ? List.of() : rewritten);
        try {
            new LostOutputs(leader.term()).remake();
            if (!giveUp.isEmpty()) {
                new GiveUp(leader.term(), trust).of(giveUp);
            }
            boolean stuck = !trust && leader.term().state().following() != null && !catchesUp(leader);
            LivenessRepair liveness = new LivenessRepair(leader.term());
            List<DamagedObjectException> left = liveness.mend(fileIds -> retakes(leader, fileIds));
            leader.jobs().separateTwins(Effort.REQUESTED);
            repair.accept(
                    trust,
                    digest,
                    vouched,
                    left.stream().map(DamagedObjectException::location).collect(Collectors.toSet()),
                    leader.jobs()::whileFolded);
            if (!left.isEmpty() && leader.term().state().following() != null) {
                left = liveness.mend(fileIds -> {
                    leader.follower().retake(fileIds);
                    return true;
                });
            }
            LivenessRepair.requireNone(left);
            if (stuck) {
                leader.follower().retakeChangedFiles(timeout().dividedBy(2));
            }
            new CommitMemory(leader.term()).requireNoneLost();
        } finally {
            leader.jobs().afterRepair();
        }
        return leader.term().state().instant();
    }

    /** The follower may need a file that has a digest, and so has yet to be accepted. */
    private boolean catchesUp(Leadership leader) {
        try {
            leader.follower().retakeChangedFiles(timeout().dividedBy(2));
            return true;
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.NOT_READY) {
                throw e;
            }
            return false;
        }
    }

    /** A retake may need such a file too. The try after the files have been accepted reports what stays wrong. */
    private static boolean retakes(Leadership leader, Set<Long> fileIds) {
        try {
            leader.follower().retake(fileIds);
            return true;
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.NOT_READY && e.code() != ErrorCode.REFUSED) {
                throw e;
            }
            return false;
        }
    }

    @Override
    public Duration timeout() {
        return Duration.ofHours(12);
    }
}
