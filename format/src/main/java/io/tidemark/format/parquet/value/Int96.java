package io.tidemark.format.parquet.value;

import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.schema.Type;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;

/** A time as INT96 stores it: the nanosecond of its day, and then its Julian day. */
public final class Int96 {
    static final long JULIAN_DAY_OF_1970 = 2_440_588;

    private static final int NANOS_PER_MICRO = 1_000;

    private Int96() {}

    /** Of a timestamp with a zone, or with none. */
    public static byte[] encode(Object timestamp) {
        LocalDateTime time = timestamp instanceof Instant instant
                ? LocalDateTime.ofInstant(instant, ZoneOffset.UTC)
                : (LocalDateTime) timestamp;
        return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(time.toLocalTime().toNanoOfDay())
                .putInt(Math.toIntExact(time.toLocalDate().toEpochDay() + JULIAN_DAY_OF_1970))
                .array();
    }

    /** Gives the timestamps of {@code cut} their nanoseconds back. */
    static Conversion whole(Conversion cut, Type type) {
        return new Boxed(
                type,
                (bytes, start, length) -> ((Temporal) cut.value(bytes, start, length))
                        .plus(LittleEndian.getLong(bytes, start) % NANOS_PER_MICRO, ChronoUnit.NANOS));
    }
}
