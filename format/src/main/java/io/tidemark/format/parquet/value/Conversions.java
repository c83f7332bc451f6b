package io.tidemark.format.parquet.value;

import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.LegacyCalendar;
import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Which stored columns fit which table types. */
public final class Conversions {
    private Conversions() {}

    /** Null if the column does not fit the type. */
    public static @Nullable Conversion of(Leaf leaf, Type type) {
        Kind kind = leaf.meaning().kind();
        if (kind == Kind.ALWAYS_NULL) {
            return new Boxed(type, (bytes, start, length) -> {
                throw new IllegalArgumentException("the column is declared to be always null");
            });
        }
        if (type instanceof Type.Decimal decimal) {
            return isInteger(kind) || kind == Kind.DECIMAL ? DecimalConversion.of(leaf, decimal) : null;
        }
        Type.Primitive primitive = (Type.Primitive) type;
        boolean unannotated = kind == Kind.BYTES;
        return switch (primitive) {
            case STRING -> kind == Kind.TEXT || unannotated ? BytesConversion.TEXT : null;
            case BINARY -> kind == Kind.TEXT || unannotated ? BytesConversion.BINARY : null;
            case UUID ->
                kind == Kind.UUID || (unannotated && leaf.width() == 2 * Long.BYTES) ? new UuidConversion() : null;
            case INT, LONG -> isInteger(kind) ? new IntegralConversion(kind, primitive) : timeAsNumber(kind, primitive);
            case DATE, BOOLEAN -> leaf.meaning().type() == type ? new IntegralConversion(kind, primitive) : null;
            case TIMESTAMP, TIMESTAMPTZ -> isTime(kind) ? new IntegralConversion(kind, primitive) : null;
            case FLOAT -> kind == Kind.FLOAT || kind == Kind.FLOAT16 ? new FloatingConversion(false) : null;
            case DOUBLE ->
                kind == Kind.DOUBLE || kind == Kind.FLOAT || kind == Kind.FLOAT16 ? new FloatingConversion(true) : null;
        };
    }

    /** As {@link #of}, for a followed table's file. Its source has more widenings. */
    public static @Nullable Conversion widening(Leaf leaf, Column column) {
        Kind kind = leaf.meaning().kind();
        Type type = column.type();
        if (kind == Kind.DATE && type == Type.Primitive.LONG && column.heldDates()) {
            return new Boxed(type, (bytes, start, length) -> nanosOfDay(LittleEndian.getInt(bytes, start)));
        }
        if (kind == Kind.INT32 && type == Type.Primitive.DOUBLE) {
            return new Boxed(type, (bytes, start, length) -> (double) LittleEndian.getInt(bytes, start));
        }
        return kind == Kind.DATE && type == Type.Primitive.TIMESTAMP
                ? new Boxed(
                        type,
                        (bytes, start, length) -> LocalDate.ofEpochDay(LittleEndian.getInt(bytes, start))
                                .atStartOfDay())
                : of(leaf, type);
    }

    private static long nanosOfDay(int day) {
        long nanos = TimeUnit.DAYS.toNanos(day);
        if (TimeUnit.NANOSECONDS.toDays(nanos) != day) {
            throw new IllegalArgumentException(LocalDate.ofEpochDay(day) + " is beyond the range of nanoseconds");
        }
        return nanos;
    }

    /** Likewise for the text of a partition's value. */
    public static String widening(String constant, Type type) {
        return type == Type.Primitive.TIMESTAMP && !constant.contains(":") ? constant + "T00:00" : constant;
    }

    /** Fails on an INT96 time with nanoseconds, which is otherwise cut to its microsecond as Spark and Iceberg cut it. */
    public static Conversion uncut(Conversion plain, Leaf leaf, Type type) {
        return cuts(leaf, type) ? new ExactTimes(plain) : plain;
    }

    /** Keeps those nanoseconds instead. */
    public static Conversion whole(Conversion plain, Leaf leaf, Type type) {
        return cuts(leaf, type) ? Int96.whole(plain, type) : plain;
    }

    public static boolean cuts(Leaf leaf, Type type) {
        return leaf.meaning().kind() == Kind.INT96 && type != Type.Primitive.LONG;
    }

    /**
     * Also fails on the times that a conversion would silently change.
     *
     * @param safeFrom set if the column is in the legacy calendar
     * @param exact false to key legacy days as stored, as Iceberg's readers do
     */
    public static Conversion guarded(Conversion plain, @Nullable Instant safeFrom, boolean exact) {
        if (LegacyCalendar.AFTER_NAT.equals(safeFrom)) {
            return exact ? new MissingTimes(plain) : plain;
        }
        return safeFrom == null ? plain : new LegacyTimes(plain, safeFrom, exact);
    }

    /**
     * Gives the days and times that Spark reads from a column in its legacy calendar. Empty if that takes a zone which is not known.
     *
     * @param zone as the file names its writer's
     */
    public static Optional<Conversion> shiftedBack(Conversion plain, Leaf leaf, Type type, String zone) {
        if (leaf.meaning().kind() == Kind.DATE) {
            return Optional.of(new Boxed(type, (bytes, start, length) -> {
                LocalDate day = SparkCalendar.dayOf(LocalDate.ofEpochDay(LittleEndian.getInt(bytes, start)));
                return type == Type.Primitive.DATE ? day : day.atStartOfDay();
            }));
        }
        return SparkCalendar.timesIn(zone)
                .filter(shift -> type == Type.Primitive.TIMESTAMPTZ)
                .map(shift -> new Boxed(
                        type, (bytes, start, length) -> shift.apply((Instant) plain.value(bytes, start, length))));
    }

    /** Whether the stored type has values too large for the table's, so that only statistics can show a fit. */
    public static boolean narrows(Leaf leaf, Type type) {
        Type stored = leaf.meaning().type();
        if (leaf.meaning().kind() == Kind.ALWAYS_NULL) {
            return false;
        }
        if (type instanceof Type.Decimal decimal) {
            return wholeDigits(stored) > wholeDigits(decimal);
        }
        return type == Type.Primitive.INT
                ? stored != type
                : type == Type.Primitive.LONG && stored instanceof Type.Decimal;
    }

    public static boolean isTimeOfDay(Kind kind) {
        return kind == Kind.TIME_MILLIS || kind == Kind.TIME_MICROS || kind == Kind.TIME_NANOS;
    }

    /** Each type has one unit for times of day. Timestamps that are finer than microseconds can be kept as nanoseconds. */
    private static @Nullable Conversion timeAsNumber(Kind kind, Type.Primitive type) {
        if (type == Type.Primitive.INT) {
            return kind == Kind.TIME_MILLIS ? new IntegralConversion(Kind.INT32, type) : null;
        }
        if (kind == Kind.NANOS) {
            return new IntegralConversion(Kind.INT64, type);
        }
        return isTimeOfDay(kind) || kind == Kind.INT96 ? new IntegralConversion(kind, type) : null;
    }

    private static int wholeDigits(Type type) {
        if (type instanceof Type.Decimal decimal) {
            return decimal.precision() - decimal.scale();
        }
        return Long.toString(type == Type.Primitive.INT ? Integer.MAX_VALUE : Long.MAX_VALUE)
                .length();
    }

    public static boolean isInteger(Kind kind) {
        return kind == Kind.INT32 || kind == Kind.UINT32 || kind == Kind.INT64 || kind == Kind.UINT64;
    }

    private static boolean isTime(Kind kind) {
        return kind == Kind.MILLIS || kind == Kind.MICROS || kind == Kind.NANOS || kind == Kind.INT96;
    }
}
