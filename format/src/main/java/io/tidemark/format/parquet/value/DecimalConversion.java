package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.parquet.footer.Physical;
import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Decimals in any physical form, and integers, read at a scale that is at least their own. */
final class DecimalConversion implements Conversion {
    private static final int MAX_LONG_DIGITS = 18;

    private final Leaf leaf;
    private final Type.Decimal type;
    private final int storedScale;
    private final boolean bigEndian;
    /** Stored numbers smaller than this are the key's digits as they are. */
    private final long directLimit;

    private DecimalConversion(Leaf leaf, Type.Decimal type, int storedScale) {
        this.leaf = leaf;
        this.type = type;
        this.storedScale = storedScale;
        this.bigEndian = leaf.physical() != Physical.INT32 && leaf.physical() != Physical.INT64;
        this.directLimit = storedScale == type.scale() && leaf.meaning().kind() == Kind.DECIMAL
                ? BigInteger.TEN
                        .pow(Math.min(MAX_LONG_DIGITS, type.precision()))
                        .longValueExact()
                : 0;
    }

    static @Nullable Conversion of(Leaf leaf, Type.Decimal type) {
        int storedScale = leaf.meaning().type() instanceof Type.Decimal stored ? stored.scale() : 0;
        return storedScale <= type.scale() ? new DecimalConversion(leaf, type, storedScale) : null;
    }

    @Override
    public Object value(byte[] bytes, int start, int length) {
        return Values.fit(type, unbounded(bytes, start, length));
    }

    /** Only ever down, as for integers. */
    @Override
    public Conversion rounding() {
        BigDecimal greatest =
                new BigDecimal(BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
        return new Boxed(
                type,
                (bytes, start, length) ->
                        Values.fit(type, unbounded(bytes, start, length).min(greatest)));
    }

    private BigDecimal unbounded(byte[] bytes, int start, int length) {
        if (bigEndian) {
            return new BigDecimal(new BigInteger(bytes, start, length), storedScale);
        }
        long number = small(bytes, start, length);
        boolean wrapped = number < 0
                && (leaf.meaning().kind() == Kind.UINT32 || leaf.meaning().kind() == Kind.UINT64);
        BigDecimal stored = BigDecimal.valueOf(number, storedScale);
        return wrapped ? stored.add(new BigDecimal(BigInteger.ONE.shiftLeft(length * Byte.SIZE))) : stored;
    }

    @Override
    public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
        long number = length > 0 && length <= Long.BYTES ? small(bytes, start, length) : Long.MAX_VALUE;
        if (number < directLimit && number > -directLimit) {
            keys.putUnscaled(type, number, last);
        } else {
            keys.put(type, value(bytes, start, length), last);
        }
    }

    private long small(byte[] bytes, int start, int length) {
        if (!bigEndian) {
            return length == Long.BYTES ? LittleEndian.getLong(bytes, start) : LittleEndian.getInt(bytes, start);
        }
        long number = bytes[start];
        for (int i = 1; i < length; i++) {
            number = (number << Byte.SIZE) | (bytes[start + i] & 0xFF);
        }
        return number;
    }
}
