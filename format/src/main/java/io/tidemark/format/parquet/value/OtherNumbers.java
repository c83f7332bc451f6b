package io.tidemark.format.parquet.value;

import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.schema.Type;
import org.jspecify.annotations.Nullable;

/** Reads whole doubles as integers, and integers as doubles, where that is exact. */
public final class OtherNumbers {
    /** From here on, several integers share a double. */
    private static final long FIRST_SHARED = 1L << 53;

    private OtherNumbers() {}

    /** Null for any other pair of types. */
    public static @Nullable Conversion of(Leaf leaf, Type type) {
        Kind kind = leaf.meaning().kind();
        if (kind == Kind.DOUBLE && type == Type.Primitive.LONG) {
            return new Boxed(type, (bytes, start, length) -> wholeAt(bytes, start));
        }
        if (kind == Kind.DOUBLE && type == Type.Primitive.INT) {
            return new Boxed(type, (bytes, start, length) -> Math.toIntExact(wholeAt(bytes, start)));
        }
        if (Conversions.isInteger(kind) && type == Type.Primitive.DOUBLE) {
            Conversion integer = new IntegralConversion(kind, Type.Primitive.LONG);
            return new Boxed(
                    type, (bytes, start, length) -> (double) unshared((Long) integer.value(bytes, start, length)));
        }
        return null;
    }

    private static long wholeAt(byte[] bytes, int start) {
        double number = Double.longBitsToDouble(LittleEndian.getLong(bytes, start));
        if (number != Math.rint(number) || Math.abs(number) >= FIRST_SHARED) {
            throw new ArithmeticException("the double " + number + " is not whole, or may have been rounded");
        }
        return (long) number;
    }

    private static long unshared(long number) {
        if (number <= -FIRST_SHARED || number >= FIRST_SHARED) {
            throw new ArithmeticException("a double cannot tell " + number + " from the integers beside it");
        }
        return number;
    }
}
