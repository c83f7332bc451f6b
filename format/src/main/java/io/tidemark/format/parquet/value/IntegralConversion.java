package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.parquet.page.PlainValues;
import io.tidemark.format.schema.Micros;
import io.tidemark.format.schema.Type;
import java.time.Duration;
import java.time.LocalDate;

/** Everything that passes through a long: integers, booleans, days and microseconds. */
record IntegralConversion(Kind kind, Type.Primitive type) implements Conversion {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final long THOUSAND = 1_000;

    @Override
    public Object value(byte[] bytes, int start, int length) {
        return valueOf(read(bytes, start));
    }

    private Object valueOf(long number) {
        return switch (type) {
            case INT -> Integer.valueOf(Math.toIntExact(number));
            case BOOLEAN -> Boolean.valueOf(number != 0);
            case DATE -> LocalDate.ofEpochDay(number);
            case TIMESTAMP -> Micros.toDateTime(number);
            case TIMESTAMPTZ -> Micros.toInstant(number);
            default -> Long.valueOf(number);
        };
    }

    @Override
    public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
        long number = read(bytes, start);
        switch (type) {
            case INT, DATE -> keys.putInt(Math.toIntExact(number), last);
            case BOOLEAN -> keys.putBoolean(number != 0, last);
            default -> keys.putLong(number, last);
        }
    }

    @Override
    public void keys(PlainValues values, int from, int to, KeyBuffer keys, boolean last) {
        boolean asStored = (kind == Kind.INT64 || kind == Kind.MICROS)
                && (type == Type.Primitive.LONG
                        || type == Type.Primitive.TIMESTAMP
                        || type == Type.Primitive.TIMESTAMPTZ);
        if (asStored && from < to && values.length(from) == Long.BYTES) {
            keys.putAllLongs(values.bytes(), values.start(from), to - from, last);
        } else {
            Conversion.super.keys(values, from, to, keys, last);
        }
    }

    @Override
    public Conversion rounding() {
        if (kind == Kind.INT32 || kind == Kind.MICROS || (kind == Kind.INT64 && type == Type.Primitive.LONG)) {
            return this;
        }
        if (kind != Kind.NANOS && kind != Kind.TIME_NANOS) {
            return new Boxed(type, (bytes, start, length) -> valueOf(nearest(bytes, start)));
        }
        return new Boxed(
                type, (bytes, start, length) -> valueOf(Math.floorDiv(LittleEndian.getLong(bytes, start), THOUSAND)));
    }

    /** Too small a number has no such value, since rounding it up would put it on the excluded end of a range. */
    private long nearest(byte[] bytes, int start) {
        long number;
        try {
            number = read(bytes, start);
        } catch (ArithmeticException overflow) {
            boolean negative = kind == Kind.INT96
                    ? LittleEndian.getInt(bytes, start + Long.BYTES) < Int96.JULIAN_DAY_OF_1970
                    : kind != Kind.UINT64 && LittleEndian.getLong(bytes, start) < 0;
            if (negative) {
                throw overflow;
            }
            number = Long.MAX_VALUE;
        }
        return type == Type.Primitive.INT ? Math.min(Integer.MAX_VALUE, number) : number;
    }

    private long read(byte[] bytes, int start) {
        return switch (kind) {
            case BOOLEAN -> bytes[start];
            case INT32, DATE -> LittleEndian.getInt(bytes, start);
            case UINT32 -> Integer.toUnsignedLong(LittleEndian.getInt(bytes, start));
            case UINT64 -> signed(LittleEndian.getLong(bytes, start));
            case MILLIS -> Math.multiplyExact(LittleEndian.getLong(bytes, start), THOUSAND);
            case TIME_MILLIS -> LittleEndian.getInt(bytes, start) * THOUSAND;
            case NANOS -> timestampMicros(LittleEndian.getLong(bytes, start));
            case TIME_NANOS -> micros(LittleEndian.getLong(bytes, start), "");
            case INT96 ->
                int96(
                        LittleEndian.getInt(bytes, start + Long.BYTES) - Int96.JULIAN_DAY_OF_1970,
                        LittleEndian.getLong(bytes, start));
            default -> LittleEndian.getLong(bytes, start);
        };
    }

    private long int96(long days, long nanos) {
        if (type == Type.Primitive.LONG) {
            return Duration.ofDays(days).plusNanos(nanos).toNanos();
        }
        // Spark lets this sum overflow when it writes the latest times, so overflowing again restores them.
        // Finer times are cut, as Spark and Iceberg's readers cut them.
        return days * MICROS_PER_DAY + nanos / THOUSAND;
    }

    private static long signed(long unsigned) {
        if (unsigned < 0) {
            throw new ArithmeticException(Long.toUnsignedString(unsigned) + " needs decimal(20,0)");
        }
        return unsigned;
    }

    static long timestampMicros(long nanos) {
        return micros(nanos, ". To keep nanoseconds, create the table first, with this column as long");
    }

    private static long micros(long nanos, String advice) {
        if (nanos % THOUSAND != 0) {
            throw new ArithmeticException("it is finer than a microsecond" + advice);
        }
        return nanos / THOUSAND;
    }
}
