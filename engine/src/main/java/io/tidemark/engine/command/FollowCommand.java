package io.tidemark.engine.command;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Since;
import io.tidemark.engine.follow.Follower;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.state.SourceName;
import java.time.Duration;
import java.util.Map;

/** The commands of a followed table. See {@link Follower#catchUp} for their errors. */
@JsonSubTypes({
    @JsonSubTypes.Type(FollowCommand.BeginFollowing.class),
    @JsonSubTypes.Type(FollowCommand.NameZone.class),
    @JsonSubTypes.Type(FollowCommand.CatchUp.class),
    @JsonSubTypes.Type(FollowCommand.GoOnCatchingUp.class),
    @JsonSubTypes.Type(FollowCommand.DoubtInstant.class),
    @JsonSubTypes.Type(FollowCommand.ExplainLostFile.class)
})
public interface FollowCommand extends Command {
    /** For a new table. Returns when it has the files of the source's current snapshot. */
    record BeginFollowing(SourceName source, String uuid) implements FollowCommand {
        @Override
        public long run(Leadership leader) {
            leader.follower().takeIn(new FollowingBegun(source, uuid), timeout().dividedBy(2));
            return leader.term().state().instant();
        }

        @Override
        public Duration timeout() {
            return Duration.ofHours(12);
        }
    }

    /** A table gets its zone once, so a late copy can undo nothing. */
    @Since(NameZone.FEATURE_LEVEL)
    record NameZone(String tableId, String zone) implements FollowCommand {
        public static final int FEATURE_LEVEL = 6;

        @Override
        public long run(Leadership leader) {
            if (!leader.term().state().id().equals(tableId)) {
                throw ErrorCode.NOT_FOUND.error(
                        "Table '" + leader.term().state().name() + "' has been dropped");
            }
            leader.follower().nameZone(zone);
            return leader.term().state().instant();
        }
    }

    record CatchUp() implements FollowCommand {
        @Override
        public long run(Leadership leader) {
            leader.follower().catchUp(Follower.PATIENCE);
            return leader.term().state().instant();
        }
    }

    /** See {@link Follower#goOnCatchingUp}. Each wait has a name of its own. */
    record GoOnCatchingUp(String name) implements FollowCommand {
        public static final long NOT_YET = -1;

        @Override
        public long run(Leadership leader) {
            return leader.follower().goOnCatchingUp(name) ? leader.follower().instantReached() : NOT_YET;
        }
    }

    /** A verification has found that it differs from the source. The sequencer looks for itself, in the background. */
    record DoubtInstant(long instant) implements FollowCommand {
        @Override
        public long run(Leadership leader) {
            leader.follower().doubt(instant);
            return instant;
        }
    }

    record ExplainLostFile(String location) implements FollowCommand {
        @Override
        public long run(Leadership leader) {
            if (SequencerClock.isQuestion(location)) {
                return SequencerClock.answer(leader.term(), location);
            }
            leader.follower().expireIfRemoved(location);
            return leader.term().state().instant();
        }
    }

    /** See {@link Follower#giveNames}. It writes nothing, and from level 7 on no read needs its answer. */
    @Since(6)
    record AskForNames(Map<Long, String> wanted) implements SequencerRequest<AskForNames.Leave> {
        public record Leave(@JsonValue boolean given) {}

        @Override
        public Leave answer(Leadership leader) {
            return new Leave(leader.follower().giveNames(wanted));
        }

        @Override
        public Class<Leave> replyType() {
            return Leave.class;
        }
    }

    record MeasureLag() implements SequencerRequest<MeasureLag.Lag> {
        public record Lag(@JsonValue long millis) {}

        @Override
        public Lag answer(Leadership leader) {
            return new Lag(leader.follower().lag().toMillis());
        }

        @Override
        public Class<Lag> replyType() {
            return Lag.class;
        }

        @Override
        public Duration timeout() {
            return Duration.ofMillis(500);
        }

        @Override
        public boolean repeatable() {
            return false;
        }
    }
}
