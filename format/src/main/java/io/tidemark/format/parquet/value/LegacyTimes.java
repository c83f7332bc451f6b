package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.KeyReader;
import io.tidemark.format.parquet.footer.LegacyCalendar;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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

    /** Which time was meant depends on its writer's zone, so the key only gets a mark for {@link #spanOf}. */
    @Override
    public Conversion rounding() {
        Conversion rounded = stored.rounding();
        return new Conversion() {
            @Override
            public Object value(byte[] bytes, int start, int length) {
                return LegacyTimes.this.value(bytes, start, length);
            }

            @Override
            public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
                if (keysToo && instantOf(rounded.value(bytes, start, length)).isBefore(safeFrom)) {
                    keys.putUnreadable();
                } else {
                    rounded.key(bytes, start, length, keys, last);
                }
            }
        };
    }

    /** The keys that a rounded key of these columns may stand for, if it has a legacy time. */
    public static Optional<KeyRange> spanOf(byte[] key, List<Column> columns) {
        KeyReader reader = new KeyReader(key, 0);
        List<@Nullable Object> leading = new ArrayList<>();
        for (Column column : columns) {
            boolean last = leading.size() == columns.size() - 1;
            if (reader.skipsUnreadable(column.type(), last)) {
                return Optional.of(new KeyRange(endOfSpan(columns, leading, false), endOfSpan(columns, leading, true)));
            }
            leading.add(reader.next(column.type(), last));
        }
        return Optional.empty();
    }

    private static byte[] endOfSpan(List<Column> columns, List<@Nullable Object> leading, boolean upper) {
        KeyBuffer key = new KeyBuffer();
        for (int i = 0; i < leading.size(); i++) {
            key.put(columns.get(i).type(), leading.get(i), false);
        }
        Type type = columns.get(leading.size()).type();
        boolean last = leading.size() == columns.size() - 1;
        if (type == Type.Primitive.DATE) {
            key.putInt(
                    upper
                            ? (int) ChronoUnit.DAYS.between(Instant.EPOCH, LegacyCalendar.FIRST_GREGORIAN_DAY)
                            : Integer.MIN_VALUE,
                    last);
        } else {
            // No zone is a day away.
            long nanos =
                    ChronoUnit.NANOS.between(Instant.EPOCH, LegacyCalendar.ZONE_RULES_AGREE.plus(1, ChronoUnit.DAYS));
            long end = type == Type.Primitive.LONG ? nanos : TimeUnit.NANOSECONDS.toMicros(nanos);
            key.putLong(upper ? end : Long.MIN_VALUE, last);
        }
        key.endKey();
        return Arrays.copyOf(key.batch().bytes(), key.sizeInBytes());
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
