package io.tidemark.format.key;

import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;

/** Rounds a question up to the next value that its column can hold, which keeps both ends of a range exact. */
final class Ceilings {
    private static final int NANOS_PER_MICRO = 1_000;

    private Ceilings() {}

    /** Returns whether the column can hold the value as it is. */
    static boolean put(KeyBuffer key, Type type, Object value, boolean last) {
        Values.checkClass(type, value);
        if (type instanceof Type.Decimal decimal) {
            BigDecimal ceiling = ceiling(decimal, (BigDecimal) value);
            key.putUnscaled(decimal, ceiling.unscaledValue(), last);
            return ceiling.compareTo((BigDecimal) value) == 0 && ceiling.precision() <= decimal.precision();
        }
        if (value instanceof LocalDateTime time) {
            LocalDateTime ceiling = time.plusNanos(Math.floorMod(-time.getNano(), NANOS_PER_MICRO));
            key.put(type, ceiling, last);
            return ceiling.equals(time);
        }
        if (value instanceof Instant time) {
            Instant ceiling = time.plusNanos(Math.floorMod(-time.getNano(), NANOS_PER_MICRO));
            key.put(type, ceiling, last);
            return ceiling.equals(time);
        }
        key.put(type, value, last);
        return true;
    }

    /** Huge and tiny numbers are settled by comparison, since rescaling them could take hours. */
    private static BigDecimal ceiling(Type.Decimal type, BigDecimal value) {
        BigDecimal beyond = new BigDecimal(BigInteger.TEN.pow(type.precision()), type.scale());
        if (value.abs().compareTo(beyond) >= 0) {
            return value.signum() < 0 ? beyond.negate() : beyond;
        }
        BigDecimal step = BigDecimal.valueOf(1, type.scale());
        if (value.abs().compareTo(step) < 0) {
            return value.signum() > 0 ? step : BigDecimal.valueOf(0, type.scale());
        }
        return value.setScale(type.scale(), RoundingMode.CEILING);
    }
}
