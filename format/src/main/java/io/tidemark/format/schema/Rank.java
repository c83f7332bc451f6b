package io.tidemark.format.schema;

import io.tidemark.core.ErrorCode;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A value of a table's {@code latest_by} column as one number, which sorts as the values do. It is stored, so it must never change. */
public final class Rank {
    /** That of no row. Every write is admitted after it, just as after a row with the least value. */
    public static final long LEAST = Long.MIN_VALUE;

    private static final int MOST_DIGITS = 18;

    private Rank() {}

    public static boolean existsFor(Type type) {
        return type instanceof Type.Decimal decimal
                ? decimal.precision() <= MOST_DIGITS
                : type instanceof Type.Primitive primitive
                        && switch (primitive) {
                            case INT, LONG, FLOAT, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
                            case STRING, BOOLEAN, UUID, BINARY -> false;
                        };
    }

    /** Throws {@code invalid} for null and NaN, which are neither older nor newer than anything. */
    public static long of(Column column, @Nullable Object value) {
        if (value instanceof Instant time) {
            return Micros.of(time);
        }
        if (value instanceof LocalDateTime time) {
            return Micros.of(time);
        }
        if (value instanceof LocalDate day) {
            return day.toEpochDay();
        }
        if (value instanceof BigDecimal decimal) {
            return decimal.setScale(((Type.Decimal) column.type()).scale())
                    .unscaledValue()
                    .longValueExact();
        }
        if (value instanceof Long || value instanceof Integer) {
            return ((Number) value).longValue();
        }
        if (value instanceof Number number && !Double.isNaN(number.doubleValue())) {
            // Adding zero makes the two zeros one.
            long bits = Double.doubleToLongBits(number.doubleValue() + 0.0);
            return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
        }
        throw ErrorCode.INVALID.error("'" + column.name() + "' is " + value
                + ", and it is the table's latest_by column, whose value decides which row of a key is live");
    }
}
