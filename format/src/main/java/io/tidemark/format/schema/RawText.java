package io.tidemark.format.schema;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A value of a {@code string} column whose bytes are not UTF-8, as Spark and Arrow let a file have. A {@link String} could not
 * hold it. It is stored and indexed as these bytes, and only {@link #toString} replaces any.
 */
public final class RawText {
    /** What Java and Spark show in place of bytes that are not UTF-8. */
    public static final char REPLACEMENT = '\uFFFD';

    private final byte[] bytes;

    private RawText(byte[] bytes) {
        this.bytes = bytes;
    }

    /** A {@link String} if the bytes are UTF-8, so that each text has one form. */
    public static Object orString(byte[] bytes, int start, int length) {
        String text = new String(bytes, start, length, StandardCharsets.UTF_8);
        if (text.indexOf(REPLACEMENT) < 0) {
            return text;
        }
        byte[] stored = Arrays.copyOfRange(bytes, start, start + length);
        return Arrays.equals(stored, text.getBytes(StandardCharsets.UTF_8)) ? text : new RawText(stored);
    }

    /** The stored form of either kind of text. */
    public static byte[] bytesOf(Object text) {
        return text instanceof RawText raw ? raw.bytes.clone() : Values.utf8((String) text);
    }

    /** Some or all of those before its first byte that is not UTF-8. */
    public String leadingCharacters() {
        String shown = toString();
        return shown.substring(0, shown.indexOf(REPLACEMENT));
    }

    int length() {
        return bytes.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RawText text && Arrays.equals(bytes, text.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
