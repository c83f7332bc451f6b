package io.tidemark.engine.command;

import java.util.function.LongSupplier;

/** A request whose reply is an instant. */
public interface Command extends SequencerRequest<Long> {
    long run(Leadership leader);

    @Override
    default Long answer(Leadership leader) {
        return run(leader);
    }

    @Override
    default Class<Long> replyType() {
        return Long.class;
    }

    @Override
    default Command asOf(LongSupplier seen) {
        return this;
    }
}
