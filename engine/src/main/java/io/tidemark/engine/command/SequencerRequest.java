package io.tidemark.engine.command;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * A request that only a table's sequencer can carry out. It is repeated when its outcome is unknown, so running it twice
 * must do no harm, even when the first copy arrives long after the second. {@code WireTypes} lists each.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public interface SequencerRequest<R> {
    R answer(Leadership leader);

    Class<R> replyType();

    /** After this long the caller hears {@code unavailable}. */
    default Duration timeout() {
        return Duration.ofSeconds(15);
    }

    /** The copy to send, for a sender that has just seen this instant. It must not reach into what came later. */
    default SequencerRequest<R> asOf(LongSupplier seen) {
        return this;
    }

    /** Whether sending it again can help after {@code unavailable}. */
    default boolean repeatable() {
        return true;
    }
}
