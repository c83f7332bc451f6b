package io.tidemark.client;

import io.tidemark.client.http.RepeatFailedException;
import io.tidemark.core.ErrorCode;
import java.util.function.BooleanSupplier;

/** Requests with no request id, whose repeat can trip over what their own lost attempt did. */
final class RetryConflicts {
    private RetryConflicts() {}

    static void create(Runnable request, BooleanSupplier existsAsRequested) {
        try {
            request.run();
        } catch (RepeatFailedException e) {
            if (e.code() != ErrorCode.EXISTS || !existsAsRequested.getAsBoolean()) {
                throw e;
            }
        }
    }

    static void drop(Runnable request) {
        try {
            request.run();
        } catch (RepeatFailedException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
        }
    }
}
