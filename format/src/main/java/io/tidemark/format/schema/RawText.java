package io.tidemark.format.schema;

import io.tidemark.core.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A value of a {@code string} column whose bytes are not UTF-8, as Spark and Arrow let a file have. A {@link String} could not
 * hold it. It is stored and indexed as these bytes, and only {@link #toString} replaces any.
 */
public final class RawText {
    /** What Java and Spark show in place of bytes that are not UTF-8. */
    public static final char REPLACEMENT = '\uFFFD';

    /** Nodes below it cannot read a row that has such text, so no table takes one until then. */
    public static final int FEATURE_LEVEL = 4;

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

    /** For a table below {@link #FEATURE_LEVEL}. Looks into lists, maps and structs. */
    public static void refuseIn(@Nullable Object value) {
        if (value instanceof RawText) {
            throw ErrorCode.INVALID.error("Text that is not UTF-8 needs feature level " + FEATURE_LEVEL
                    + ", which a table gets once every node has been upgraded: '" + Values.abbreviate(value.toString())
                    + "'");
        }
        if (value instanceof Collection<?> elements) {
            elements.forEach(RawText::refuseIn);
        } else if (value instanceof Map<?, ?> map) {
            refuseIn(map.keySet());
            refuseIn(map.values());
        }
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
