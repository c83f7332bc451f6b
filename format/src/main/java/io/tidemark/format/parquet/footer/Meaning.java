package io.tidemark.format.parquet.footer;

import io.tidemark.format.schema.Type;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * What a stored column's bytes stand for.
 *
 * @param type the narrowest table type that holds every such value
 */
public record Meaning(Kind kind, Type type) {
    private static final int UINT64_DIGITS = 20;

    public enum Kind {
        BOOLEAN,
        INT32,
        UINT32,
        INT64,
        UINT64,
        FLOAT16,
        FLOAT,
        DOUBLE,
        DATE,
        MILLIS,
        MICROS,
        NANOS,
        INT96,
        TIME_MILLIS,
        TIME_MICROS,
        TIME_NANOS,
        DECIMAL,
        TEXT,
        BYTES,
        UUID,
        ALWAYS_NULL
    }

    /** The same, but a time of day is only the integer that stores it. */
    public Meaning withoutTimeUnit() {
        return switch (kind) {
            case TIME_MILLIS -> new Meaning(Kind.INT32, type);
            case TIME_MICROS, TIME_NANOS -> new Meaning(Kind.INT64, type);
            default -> this;
        };
    }

    /** An annotation that is unknown, or wrong for its physical type, is ignored, as the specification asks. */
    static Meaning of(SchemaElement element, Physical physical) {
        LogicalType logical = element.isSetLogicalType() ? element.getLogicalType() : new LogicalType();
        ConvertedType converted = element.getConverted_type();
        if (logical.isSetUNKNOWN()) {
            return new Meaning(Kind.ALWAYS_NULL, Type.Primitive.STRING);
        }
        if (logical.isSetDECIMAL()) {
            return decimal(
                    physical,
                    logical.getDECIMAL().getPrecision(),
                    logical.getDECIMAL().getScale());
        }
        if (converted == ConvertedType.DECIMAL) {
            return decimal(physical, element.getPrecision(), element.getScale());
        }
        boolean unsigned = logical.isSetINTEGER()
                ? !logical.getINTEGER().isIsSigned() && logical.getINTEGER().getBitWidth() >= Integer.SIZE
                : converted == ConvertedType.UINT_32 || converted == ConvertedType.UINT_64;
        return switch (physical) {
            case BOOLEAN -> new Meaning(Kind.BOOLEAN, Type.Primitive.BOOLEAN);
            case INT32 -> int32(logical, converted, unsigned);
            case INT64 ->
                unsigned ? new Meaning(Kind.UINT64, new Type.Decimal(UINT64_DIGITS, 0)) : int64(logical, converted);
            case INT96 -> new Meaning(Kind.INT96, Type.Primitive.TIMESTAMPTZ);
            case FLOAT -> new Meaning(Kind.FLOAT, Type.Primitive.FLOAT);
            case DOUBLE -> new Meaning(Kind.DOUBLE, Type.Primitive.DOUBLE);
            case BYTE_ARRAY -> byteArray(logical, converted);
            case FIXED_LEN_BYTE_ARRAY -> fixed(logical, element.getType_length());
        };
    }

    private static Meaning decimal(Physical physical, int precision, int scale) {
        boolean integral = switch (physical) {
            case INT32, INT64, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> true;
            default -> false;
        };
        if (!integral || precision < 1 || scale < 0 || scale > precision) {
            throw new IllegalArgumentException("it declares decimal(" + precision + "," + scale + ") on " + physical);
        }
        return new Meaning(Kind.DECIMAL, new Type.Decimal(precision, scale));
    }

    private static Meaning int32(LogicalType logical, @Nullable ConvertedType converted, boolean unsigned) {
        if (logical.isSetTIME() ? logical.getTIME().getUnit().isSetMILLIS() : converted == ConvertedType.TIME_MILLIS) {
            return new Meaning(Kind.TIME_MILLIS, Type.Primitive.INT);
        }
        if (logical.isSetDATE() || converted == ConvertedType.DATE) {
            return new Meaning(Kind.DATE, Type.Primitive.DATE);
        }
        return unsigned ? new Meaning(Kind.UINT32, Type.Primitive.LONG) : new Meaning(Kind.INT32, Type.Primitive.INT);
    }

    private static Meaning int64(LogicalType logical, @Nullable ConvertedType converted) {
        if (logical.isSetTIMESTAMP()) {
            TimestampType time = logical.getTIMESTAMP();
            Type type = time.isIsAdjustedToUTC() ? Type.Primitive.TIMESTAMPTZ : Type.Primitive.TIMESTAMP;
            if (time.getUnit().isSetMILLIS()) {
                return new Meaning(Kind.MILLIS, type);
            }
            if (time.getUnit().isSetMICROS() || time.getUnit().isSetNANOS()) {
                return new Meaning(time.getUnit().isSetMICROS() ? Kind.MICROS : Kind.NANOS, type);
            }
        }
        if (converted == ConvertedType.TIMESTAMP_MILLIS || converted == ConvertedType.TIMESTAMP_MICROS) {
            Kind unit = converted == ConvertedType.TIMESTAMP_MILLIS ? Kind.MILLIS : Kind.MICROS;
            return new Meaning(unit, Type.Primitive.TIMESTAMPTZ);
        }
        if (logical.isSetTIME() && logical.getTIME().getUnit().isSetNANOS()) {
            return new Meaning(Kind.TIME_NANOS, Type.Primitive.LONG);
        }
        boolean timeOfDay = logical.isSetTIME()
                ? logical.getTIME().getUnit().isSetMICROS()
                : converted == ConvertedType.TIME_MICROS;
        return new Meaning(timeOfDay ? Kind.TIME_MICROS : Kind.INT64, Type.Primitive.LONG);
    }

    private static Meaning byteArray(LogicalType logical, @Nullable ConvertedType converted) {
        boolean text = logical.isSetSTRING()
                || logical.isSetENUM()
                || logical.isSetJSON()
                || converted == ConvertedType.UTF8
                || converted == ConvertedType.ENUM
                || converted == ConvertedType.JSON;
        return text ? new Meaning(Kind.TEXT, Type.Primitive.STRING) : new Meaning(Kind.BYTES, Type.Primitive.BINARY);
    }

    private static Meaning fixed(LogicalType logical, int width) {
        if (logical.isSetUUID() && width == 2 * Long.BYTES) {
            return new Meaning(Kind.UUID, Type.Primitive.UUID);
        }
        return logical.isSetFLOAT16() && width == Short.BYTES
                ? new Meaning(Kind.FLOAT16, Type.Primitive.FLOAT)
                : new Meaning(Kind.BYTES, Type.Primitive.BINARY);
    }
}
