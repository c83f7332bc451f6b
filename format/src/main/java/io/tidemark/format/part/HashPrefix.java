package io.tidemark.format.part;

import io.tidemark.core.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Begins an object's name with a short hash of it. S3 divides a bucket by ranges of names, so names that begin with a
 * rising number would all fall into one part of it.
 */
public final class HashPrefix {
    private static final Pattern TAG = Pattern.compile("^[0-9a-f]{4}_");

    private HashPrefix() {}

    /** Objects whose names differ only after the first dot get the same tag. */
    public static String tagged(String location) {
        int start = location.lastIndexOf('/') + 1;
        String name = untagged(location.substring(start));
        byte[] stem = name.split("\\.", 2)[0].getBytes(StandardCharsets.UTF_8);
        return location.substring(0, start)
                + HexFormat.of().toHexDigits((short) Envelope.checksum(stem, 0, stem.length)) + "_" + name;
    }

    /** Takes a name without its folder. Those from 0.1.0 have no tag. */
    static String untagged(String name) {
        return TAG.matcher(name).replaceFirst("");
    }
}
