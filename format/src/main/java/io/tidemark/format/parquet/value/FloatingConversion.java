package io.tidemark.format.parquet.value;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.page.LittleEndian;

/** Floats of 2, 4 or 8 bytes, read as a type that is at least as wide. */
record FloatingConversion(boolean toDouble) implements Conversion {
    @Override
    public Object value(byte[] bytes, int start, int length) {
        if (toDouble) {
            return read(bytes, start, length);
        }
        return (float) read(bytes, start, length);
    }

    @Override
    public void key(byte[] bytes, int start, int length, KeyBuffer keys, boolean last) {
        if (toDouble) {
            keys.putDouble(read(bytes, start, length), last);
        } else {
            keys.putFloat((float) read(bytes, start, length), last);
        }
    }

    private static double read(byte[] bytes, int start, int length) {
        return switch (length) {
            case Double.BYTES -> Double.longBitsToDouble(LittleEndian.getLong(bytes, start));
            case Float.BYTES -> Float.intBitsToFloat(LittleEndian.getInt(bytes, start));
            default -> half((bytes[start] & 0xFF) | (bytes[start + 1] << 8));
        };
    }

    /** One bit of sign, five of exponent, ten of fraction. Java has this from release 20, and writers run on 17. */
    private static double half(int bits) {
        int exponent = (bits >> 10) & 0x1F;
        int fraction = bits & 0x3FF;
        double magnitude = switch (exponent) {
            case 0 -> Math.scalb((double) fraction, -24);
            case 0x1F -> fraction == 0 ? Double.POSITIVE_INFINITY : Double.NaN;
            default -> Math.scalb((double) (fraction | 0x400), exponent - 25);
        };
        return bits < 0 ? -magnitude : magnitude;
    }
}
