package io.tidemark.format.key;

import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Rounds a question down to a value that its column can hold, as a search does with a file's unreadable values. */
final class Floors {
    private Floors() {}

    /** Returns whether the column can hold the value as it is. */
    static boolean put(KeyBuffer key, Type type, Object value, boolean last) {
        Values.checkClass(type, value);
        if (type instanceof Type.Decimal decimal) {
            BigDecimal floor = floor(decimal, (BigDecimal) value);
            key.putUnscaled(decimal, floor.unscaledValue(), last);
            return floor.compareTo((BigDecimal) value) == 0 && floor.precision() <= decimal.precision();
        }
        if (value instanceof LocalDateTime time) {
            LocalDateTime floor = time.truncatedTo(ChronoUnit.MICROS);
            key.put(type, floor, last);
            return floor.equals(time);
        }
        if (value instanceof Instant time) {
            Instant floor = time.truncatedTo(ChronoUnit.MICROS);
            key.put(type, floor, last);
            return floor.equals(time);
        }
        key.put(type, value, last);
        return true;
    }

    /** Whether a file's unreadable value can be rounded down to this one. */
    static boolean mayBeOne(Type type, @Nullable Object value) {
        if (type instanceof Type.Decimal decimal) {
            return greatest(decimal).equals(value);
        }
        return value instanceof LocalDateTime
                || value instanceof Instant
                || Integer.valueOf(Integer.MAX_VALUE).equals(value)
                || Long.valueOf(Long.MAX_VALUE).equals(value);
    }

    /** Huge and tiny numbers are settled by comparison, since rescaling them could take hours. */
    private static BigDecimal floor(Type.Decimal type, BigDecimal value) {
        BigDecimal step = BigDecimal.valueOf(1, type.scale());
        BigDecimal greatest = greatest(type);
        if (value.abs().compareTo(greatest) > 0) {
            return value.signum() < 0 ? greatest.add(step).negate() : greatest;
        }
        if (value.abs().compareTo(step) < 0) {
            return value.signum() < 0 ? step.negate() : BigDecimal.valueOf(0, type.scale());
        }
        return value.setScale(type.scale(), RoundingMode.FLOOR);
    }

    private static BigDecimal greatest(Type.Decimal type) {
        return new BigDecimal(BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
    }
}
