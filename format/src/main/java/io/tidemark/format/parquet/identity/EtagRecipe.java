package io.tidemark.format.parquet.identity;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Makes an S3 ETag again from a file's bytes. S3's is the MD5 of an object that was put whole, or else the MD5 of its
 * parts' MD5s and their number. So a match proves the bytes the same. A mismatch proves nothing: the parts' size is a
 * guess, and some kinds of encryption give other ETags.
 */
final class EtagRecipe {
    private static final Pattern FORM = Pattern.compile("([0-9a-f]{32})(?:-([1-9][0-9]{0,4}))?");
    private static final long MIB = 1 << 20;
    private static final int MOST_GUESSES = 6;

    /** What Tidemark, the AWS tools, Iceberg, Hadoop and MinIO use. */
    private static final List<Integer> USUAL_PART_MIB = List.of(8, 16, 32, 64, 128, 5, 10, 50, 100, 256, 512);

    private final String wanted;
    private final long partBytes;
    private final boolean multipart;
    private final MessageDigest part = ContentDigest.algorithm("MD5");
    private final MessageDigest parts = ContentDigest.algorithm("MD5");
    private long filled;

    private EtagRecipe(String wanted, long partBytes, boolean multipart) {
        this.wanted = wanted;
        this.partBytes = partBytes;
        this.multipart = multipart;
    }

    /** The likely ways in which an object of this size got this ETag. None for an ETag of another form. */
    static List<EtagRecipe> guess(String etag, long size) {
        Matcher form = FORM.matcher(etag);
        if (!form.matches()) {
            return List.of();
        }
        long count = form.group(2) == null ? 1 : Long.parseLong(form.group(2));
        if (count == 1) {
            return List.of(new EtagRecipe(form.group(1), Long.MAX_VALUE, form.group(2) != null));
        }
        long least = size / count / MIB;
        return LongStream.concat(
                        USUAL_PART_MIB.stream().mapToLong(mib -> mib), LongStream.range(least, least + MOST_GUESSES))
                .map(mib -> mib * MIB)
                .filter(bytes -> bytes * (count - 1) < size && size <= bytes * count)
                .distinct()
                .limit(MOST_GUESSES)
                .mapToObj(bytes -> new EtagRecipe(form.group(1), bytes, true))
                .toList();
    }

    void update(byte[] bytes) {
        for (int done = 0; done < bytes.length; ) {
            if (filled == partBytes) {
                parts.update(part.digest());
                filled = 0;
            }
            int count = (int) Math.min(bytes.length - done, partBytes - filled);
            part.update(bytes, done, count);
            filled += count;
            done += count;
        }
    }

    /** Call it once, after all the bytes. */
    boolean matches() {
        return wanted.equals(HexFormat.of().formatHex(multipart ? parts.digest(part.digest()) : part.digest()));
    }
}
