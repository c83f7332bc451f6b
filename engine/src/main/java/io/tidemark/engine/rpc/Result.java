package io.tidemark.engine.rpc;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.timeline.log.Smile;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An encoded value, or why there is none. A failure's cause takes the value's place, where older nodes do not look. */
public record Result(byte[] value, @Nullable Failure failure) {
    public Result {
        if (failure != null && failure.cause() == null && value.length > 0) {
            failure = new Failure(
                    failure.code(), failure.message(), failure.location(), Smile.read(value, Failure.Cause.class));
        }
    }

    public static Result of(Supplier<?> work) {
        try {
            return new Result(Smile.write(work.get()), null);
        } catch (RuntimeException | VirtualMachineError | LinkageError e) {
            return of(Failure.of(e));
        }
    }

    public static Result of(Failure failure) {
        return new Result(failure.cause() == null ? new byte[0] : Smile.write(failure.cause()), failure);
    }

    public <R> R get(Class<R> type) {
        if (failure != null) {
            throw failure.toException();
        }
        return decode(value, type);
    }

    /** An {@code invalid} would tell the caller that its request was not carried out. */
    static <R> R decode(byte[] reply, Class<R> type) {
        try {
            return Smile.read(reply, type);
        } catch (TidemarkException e) {
            throw ErrorCode.UNAVAILABLE.error("Cannot read another node's reply: " + e.getMessage(), e);
        }
    }
}
