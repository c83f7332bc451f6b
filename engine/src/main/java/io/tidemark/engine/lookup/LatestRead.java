package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.function.Function;

/**
 * A read that names no instant is never {@code expired}, which no client repeats. If a cleanup takes the instant that was chosen for
 * it, it starts again, or is {@code unavailable} once it has given a row.
 */
public final class LatestRead {
    private static final int ATTEMPTS = 3;

    private LatestRead() {}

    /** The error to give for a failure of such a read. */
    public static TidemarkException failure(TidemarkException e) {
        return e.code() == ErrorCode.EXPIRED
                ? ErrorCode.UNAVAILABLE.error("The table moved on during the read, so repeat it. " + e.getMessage(), e)
                : e;
    }

    /** It reads the first row, so that the answer's instant stands. */
    static Answer begin(ReadOptions options, Function<ReadOptions, Answer> read) {
        if (!isOne(options)) {
            return read.apply(options);
        }
        return repeated(options, asked -> {
            Answer answer = read.apply(asked);
            var unused = answer.hasNext();
            return answer;
        });
    }

    static <T> T repeated(ReadOptions options, Function<ReadOptions, T> read) {
        for (int attempt = 1; ; attempt++) {
            try {
                return read.apply(attempt == 1 ? options : options.withMaxLag(Duration.ZERO));
            } catch (TidemarkException e) {
                if (!isOne(options) || !isExpiry(e)) {
                    throw e;
                }
                if (attempt == ATTEMPTS) {
                    throw failure(e);
                }
            }
        }
    }

    static boolean isOne(ReadOptions options) {
        return options.at() == null && options.after() == null;
    }

    private static boolean isExpiry(TidemarkException e) {
        return e.code() == ErrorCode.EXPIRED || (e.getCause() instanceof TidemarkException cause && isExpiry(cause));
    }
}
