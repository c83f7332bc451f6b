package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/**
 * Fails on a day or time that its writer counted in the Julian calendar.
 *
 * @param keysToo false for files whose index entries may already hold the stored numbers
 */
public record LegacyTimes(Conversion stored, Instant safeFrom, boolean keysToo) implements Conversion {
    @Override
    public Object value(byte[] bytes, int start, int length) {
        Object value = stored.value(bytes, start, length);
        if (instantOf(value).isBefore(safeFrom)) {
            throw new IllegalArgumentException("it is before " + LocalDate.ofInstant(safeFrom, ZoneOffset.UTC)
                    + " in the legacy Julian calendar of Spark and Hive, and would read as another day or time."
                    + " Rewrite the file with Spark, with spark.sql.parquet.datetimeRebaseModeInWrite and"
                    + " spark.sql.parquet.int96RebaseModeInWrite set to CORRECTED");
        }
        return value;
    }

    @Override
    public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
        if (keysToo) {
            value(bytes, start, length);
        }
        stored.key(bytes, start, length, keys, last);
    }

    @Override
    public Conversion rounding() {
        return new LegacyTimes(stored.rounding(), safeFrom, keysToo);
    }

    /** Of a date, a timestamp or a count of nanoseconds. */
    public static Instant instantOf(Object value) {
        if (value instanceof LocalDate date) {
            return date.atStartOfDay().toInstant(ZoneOffset.UTC);
        }
        if (value instanceof LocalDateTime time) {
            return time.toInstant(ZoneOffset.UTC);
        }
        return value instanceof Long nanos ? Instant.EPOCH.plusNanos(nanos) : (Instant) value;
    }
}
