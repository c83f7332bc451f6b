package io.tidemark.engine.command;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.ReportedCommit;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * A request that only a table's sequencer can carry out. Its reply is an instant. It is repeated when its outcome is
 * unknown, so running it twice must do no harm, even when the first copy arrives long after the second.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(Commit.class),
    @JsonSubTypes.Type(ReportedCommit.class),
    @JsonSubTypes.Type(CountRejections.class),
    @JsonSubTypes.Type(AddColumn.class),
    @JsonSubTypes.Type(FollowCommand.class),
    @JsonSubTypes.Type(AlterTable.class),
    @JsonSubTypes.Type(DropTable.class),
    @JsonSubTypes.Type(Compact.class),
    @JsonSubTypes.Type(DeleteWhere.class),
    @JsonSubTypes.Type(Clean.class),
    @JsonSubTypes.Type(Repair.class),
    @JsonSubTypes.Type(Settle.class),
    @JsonSubTypes.Type(CreateIndex.class),
    @JsonSubTypes.Type(LimitIndex.class),
    @JsonSubTypes.Type(AbortIndex.class),
    @JsonSubTypes.Type(DropIndex.class),
    @JsonSubTypes.Type(Guarded.class),
    @JsonSubTypes.Type(ReportDamagedRun.class),
    @JsonSubTypes.Type(ReadPin.Take.class),
    @JsonSubTypes.Type(ReadPin.Renew.class),
    @JsonSubTypes.Type(ReadPin.End.class)
})
public interface Command {
    long run(Leadership leader);

    /** After this long the caller hears {@code unavailable}. */
    default Duration timeout() {
        return Duration.ofSeconds(15);
    }

    /** The copy to send, for a sender that has just seen this instant. It must not reach into what came later. */
    default Command asOf(LongSupplier seen) {
        return this;
    }

    /** Whether sending it again can help after {@code unavailable}. */
    default boolean repeatable() {
        return true;
    }
}
