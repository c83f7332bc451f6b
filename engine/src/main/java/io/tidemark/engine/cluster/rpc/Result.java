package io.tidemark.engine.cluster.rpc;

import io.tidemark.timeline.log.Smile;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An encoded value, or why there is none. */
public record Result(byte[] value, @Nullable Failure failure) {
    public static Result of(Supplier<?> work) {
        try {
            return new Result(Smile.write(work.get()), null);
        } catch (RuntimeException | VirtualMachineError | LinkageError e) {
            return of(Failure.of(e));
        }
    }

    public static Result of(Failure failure) {
        return new Result(new byte[0], failure);
    }

    public <R> R get(Class<R> type) {
        if (failure != null) {
            throw failure.toException();
        }
        return Smile.read(value, type);
    }
}
