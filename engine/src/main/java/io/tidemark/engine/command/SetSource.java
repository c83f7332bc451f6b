package io.tidemark.engine.command;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Since;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.SourceRenamed;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Points a followed table at its source's new name.
 *
 * @param table {@code namespace.name}, in the same catalog
 */
@Since(6)
public record SetSource(String table) implements Alteration {
    /** So that the reply seldom still has the problem of the old name. */
    private static final Duration WAIT_FOR_THE_FOLLOWER = Duration.ofSeconds(3);

    @Override
    public long run(Leadership leader) {
        Term term = leader.term();
        TableState state = term.confirmedState();
        if (!(state.following() instanceof Following following)) {
            throw ErrorCode.INVALID.error("Table '" + state.name() + "' follows no source");
        }
        if (following.source().delta()) {
            throw ErrorCode.INVALID.error("A Delta table has no name but its folder, and table '" + state.name()
                    + "' reads the files in " + following.source() + ". Drop it, and follow the new folder.");
        }
        SourceName source = new SourceName(following.source().catalog(), table);
        if (!term.node().sources().look(source).uuid().equals(following.uuid())) {
            throw ErrorCode.REFUSED.error(source + " is not the table that '" + state.name()
                    + "' follows, whose UUID is " + following.uuid() + ". Follow it as a new table.");
        }
        long instant = term.record(new SourceRenamed(source)).instant();
        term.lifetime().attempt("Following " + source, () -> leader.follower().awaitRound(WAIT_FOR_THE_FOLLOWER));
        return instant;
    }

    @Override
    public Optional<Predicate<Change>> wouldUndo(TableState now) {
        return now.following() instanceof Following following
                        && following.source().table().equals(table)
                ? Optional.empty()
                : Optional.of(SourceRenamed.class::isInstance);
    }
}
