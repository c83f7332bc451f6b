package io.tidemark.engine.command;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;

/**
 * A request that only a table's sequencer can carry out. Its reply is an instant. It is repeated when its outcome is
 * unknown, so running it twice must do no harm.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(Commit.class),
    @JsonSubTypes.Type(AddColumn.class),
    @JsonSubTypes.Type(AlterTable.class),
    @JsonSubTypes.Type(DropTable.class),
    @JsonSubTypes.Type(Compact.class),
    @JsonSubTypes.Type(Clean.class),
    @JsonSubTypes.Type(CreateIndex.class),
    @JsonSubTypes.Type(LimitIndex.class),
    @JsonSubTypes.Type(AbortIndex.class),
    @JsonSubTypes.Type(DropIndex.class),
    @JsonSubTypes.Type(DiscardRun.class),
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
}
