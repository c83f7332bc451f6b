package io.tidemark.format.schema;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** Timestamps as microseconds since 1970, which is how keys and files hold them. */
public final class Micros {
    private static final long PER_SECOND = 1_000_000;
    private static final int NANOS_PER_MICRO = 1_000;

    private Micros() {}

    /** Throws {@link ArithmeticException} if the time is out of range or finer than a microsecond. */
    public static long of(Instant time) {
        return of(time.getEpochSecond(), time.getNano());
    }

    public static long of(LocalDateTime time) {
        return of(time.toEpochSecond(ZoneOffset.UTC), time.getNano());
    }

    public static Instant toInstant(long micros) {
        return Instant.ofEpochSecond(Math.floorDiv(micros, PER_SECOND), nanosOfSecond(micros));
    }

    public static LocalDateTime toDateTime(long micros) {
        return LocalDateTime.ofEpochSecond(Math.floorDiv(micros, PER_SECOND), nanosOfSecond(micros), ZoneOffset.UTC);
    }

    private static long of(long seconds, int nanos) {
        if (nanos % NANOS_PER_MICRO != 0) {
            throw new ArithmeticException("it is finer than a microsecond");
        }
        // Borrowing a second keeps the earliest times from overflowing on the way.
        int borrowed = seconds < 0 ? 1 : 0;
        return Math.addExact(
                Math.multiplyExact(seconds + borrowed, PER_SECOND), nanos / NANOS_PER_MICRO - borrowed * PER_SECOND);
    }

    private static int nanosOfSecond(long micros) {
        return (int) Math.floorMod(micros, PER_SECOND) * NANOS_PER_MICRO;
    }
}
