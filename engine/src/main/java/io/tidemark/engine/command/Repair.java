package io.tidemark.engine.command;

import io.tidemark.engine.repair.FileRepair;
import io.tidemark.engine.repair.GiveUp;
import java.time.Duration;
import java.util.List;

/**
 * Accepts files again that were restored or touched. It fails, after doing all else, if any stay unreadable.
 *
 * @param giveUp unreadable files to remove first, with their rows
 * @param trust the owner vouches for files that have their old size and footer and no other proof
 * @param digest also reads every file taken in place that has no digest yet
 */
public record Repair(List<String> giveUp, boolean trust, boolean digest) implements Command {
    @Override
    public long run(Leadership leader) {
        leader.term().confirmedState();
        FileRepair repair = new FileRepair(leader.term());
        try {
            if (!giveUp.isEmpty()) {
                new GiveUp(leader.term()).of(giveUp);
            }
            if (!trust && leader.term().state().following() != null) {
                leader.follower().retakeChangedFiles(timeout().dividedBy(2));
            }
            repair.accept(trust, digest, leader.jobs()::whileFolded);
        } finally {
            leader.jobs().afterRepair();
        }
        return leader.term().state().instant();
    }

    @Override
    public Duration timeout() {
        return Duration.ofHours(12);
    }
}
