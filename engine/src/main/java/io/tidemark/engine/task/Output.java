package io.tidemark.engine.task;

import io.tidemark.engine.NodeContext;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a task writes: under its job's pin.
 *
 * @param turn chooses the data store of its first object; without one, chance does
 */
public record Output(String prefix, @Nullable Long turn) {
    public Output(String prefix) {
        this(prefix, null);
    }

    Output inTurn(long itsTurn) {
        return new Output(prefix, itsTurn);
    }

    Supplier<String> names(NodeContext node, String extension) {
        Supplier<String> random = () -> prefix + node.scheduler().uniqueName() + "." + extension;
        if (turn == null) {
            return random;
        }
        AtomicLong next = new AtomicLong(turn);
        return () -> node.store().locationInTurn(random, next.getAndIncrement());
    }
}
