package io.tidemark.format.partition;

import io.tidemark.core.TidemarkException;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Micros;
import io.tidemark.format.schema.Partition;
import io.tidemark.format.schema.PartitionField;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Transform;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.commons.codec.digest.MurmurHash3;
import org.jspecify.annotations.Nullable;

/** One {@link PartitionField} on its column's values, as Iceberg's specification defines it. */
public record FieldTransform(Column column, Transform transform, int number) {
    /** Every server keeps each file's partition in memory. */
    private static final int LONGEST_TEXT = 256;

    private static final long MICROS_PER_HOUR = 3_600_000_000L;
    private static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
    private static final LocalDate EPOCH = LocalDate.EPOCH;

    public static List<FieldTransform> allOf(Schema schema) {
        return schema.partitionFields().stream()
                .map(field -> new FieldTransform(schema.column(field.column()), field.transform(), field.number()))
                .toList();
    }

    /** The text that a {@link Partition} has for this value, or nothing if none can state it. */
    public Optional<String> apply(Object value) {
        if (value instanceof RawText) {
            return Optional.empty();
        }
        try {
            Object exact = column.type() instanceof Type.Decimal type ? Values.fit(type, (BigDecimal) value) : value;
            String text = switch (transform) {
                case IDENTITY -> Values.text(column.type(), exact);
                case TRUNCATE -> Values.text(column.type(), truncated(exact));
                case BUCKET -> Integer.toString((MurmurHash3.hash32x86(bytesOf(exact)) & Integer.MAX_VALUE) % number);
                case YEAR -> Integer.toString(dayOf(exact).getYear() - EPOCH.getYear());
                case MONTH ->
                    Long.toString(ChronoUnit.MONTHS.between(EPOCH, dayOf(exact).withDayOfMonth(1)));
                case DAY -> Integer.toString(Math.toIntExact(dayOf(exact).toEpochDay()));
                case HOUR -> Integer.toString(Math.toIntExact(Math.floorDiv(microsOf(exact), MICROS_PER_HOUR)));
            };
            return text.length() <= LONGEST_TEXT ? Optional.of(text) : Optional.empty();
        } catch (ArithmeticException | TidemarkException outOfRange) {
            return Optional.empty();
        }
    }

    /** A value of the column's type, or the {@link Integer} of a bucket or a span of time. */
    public Object valueOf(String text) {
        return transform == Transform.IDENTITY || transform == Transform.TRUNCATE
                ? Values.parse(column.type(), text)
                : Integer.valueOf(text);
    }

    /** The keys of the column's values that give this text. Empty if they are scattered, or reach the end of the type. */
    public Optional<KeyRange> keysOf(@Nullable String text) {
        KeyEncoder encoder = new KeyEncoder(List.of(column));
        if (text == null) {
            return Optional.of(encoder.isNull());
        }
        Object value = valueOf(text);
        try {
            return switch (transform) {
                case BUCKET -> Optional.empty();
                case IDENTITY -> Optional.of(between(value, value));
                case TRUNCATE ->
                    Optional.of(
                            value instanceof String start && start.codePointCount(0, start.length()) == number
                                    ? encoder.prefix(new Object[] {start})
                                    : between(value, value instanceof String ? value : plus(value, number - 1)));
                case YEAR -> Optional.of(span((Integer) value, ChronoUnit.YEARS));
                case MONTH -> Optional.of(span((Integer) value, ChronoUnit.MONTHS));
                case DAY -> Optional.of(span((Integer) value, ChronoUnit.DAYS));
                case HOUR -> Optional.of(span((Integer) value, ChronoUnit.HOURS));
            };
        } catch (ArithmeticException | TidemarkException outOfRange) {
            return Optional.empty();
        }
    }

    private KeyRange span(long count, ChronoUnit unit) {
        LocalDateTime start = EPOCH.atStartOfDay().plus(count, unit);
        return between(inColumn(start), inColumn(start.plus(1, unit).minus(1, ChronoUnit.MICROS)));
    }

    private Object inColumn(LocalDateTime time) {
        if (column.type() == Type.Primitive.DATE) {
            return time.toLocalDate();
        }
        return column.type() == Type.Primitive.TIMESTAMP ? time : time.toInstant(ZoneOffset.UTC);
    }

    private KeyRange between(Object first, Object last) {
        Values.check(column.type(), first);
        Values.check(column.type(), last);
        KeyEncoder encoder = new KeyEncoder(List.of(column));
        return new KeyRange(
                encoder.encode(new Object[] {first}),
                KeyRange.exactly(encoder.encode(new Object[] {last})).to());
    }

    private Object truncated(Object value) {
        if (value instanceof String text) {
            return text.substring(
                    0, text.offsetByCodePoints(0, Math.min(number, text.codePointCount(0, text.length()))));
        }
        BigInteger digits = value instanceof BigDecimal decimal
                ? decimal.unscaledValue()
                : BigInteger.valueOf(((Number) value).longValue());
        return plus(value, -digits.mod(BigInteger.valueOf(number)).intValue());
    }

    /** Adds to a number's last digit, and throws if that leaves its type. */
    private Object plus(Object value, int steps) {
        if (column.type() instanceof Type.Decimal type) {
            return Values.fit(type, ((BigDecimal) value).add(BigDecimal.valueOf(steps, type.scale())));
        }
        if (value instanceof Integer whole) {
            return Math.addExact(whole, steps);
        }
        return Math.addExact((Long) value, (long) steps);
    }

    private static LocalDate dayOf(Object value) {
        return value instanceof LocalDate day
                ? day
                : LocalDate.ofEpochDay(Math.floorDiv(microsOf(value), MICROS_PER_DAY));
    }

    private static long microsOf(Object time) {
        return time instanceof Instant instant ? Micros.of(instant) : Micros.of((LocalDateTime) time);
    }

    private static byte[] bytesOf(Object value) {
        if (value instanceof byte[] bytes) {
            return bytes;
        }
        if (value instanceof String text) {
            return Values.utf8(text);
        }
        if (value instanceof BigDecimal decimal) {
            return decimal.unscaledValue().toByteArray();
        }
        if (value instanceof UUID id) {
            return ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(id.getMostSignificantBits())
                    .putLong(id.getLeastSignificantBits())
                    .array();
        }
        if (value instanceof Number whole) {
            return bytesOfLong(whole.longValue());
        }
        return bytesOfLong(value instanceof LocalDate day ? day.toEpochDay() : microsOf(value));
    }

    private static byte[] bytesOfLong(long number) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(number)
                .array();
    }
}
