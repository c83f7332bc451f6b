package io.tidemark.timeline.state;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.OptionalLong;
import org.pcollections.TreePMap;

/**
 * Maps names to instants in 24 bytes each, since a day has over a million of them. A name is kept as 144 bits of its
 * SHA-256: 16 choose a bucket, which holds (high, low, instant) triples and is copied when it changes.
 */
public record Receipts(TreePMap<Integer, long[]> buckets) {
    static final Receipts EMPTY = new Receipts(TreePMap.empty());

    private static final int STRIDE = 3;

    private record Digest(int bucket, long high, long low) {
        static Digest of(String name) {
            // UTF-16 units as they are, because encoding would fold unpaired surrogates together.
            ByteBuffer text = ByteBuffer.allocate(name.length() * Character.BYTES);
            text.asCharBuffer().put(name);
            try {
                ByteBuffer hash =
                        ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.array()));
                return new Digest(hash.getShort(), hash.getLong(), hash.getLong());
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException("Every JVM has SHA-256", e);
            }
        }
    }

    OptionalLong find(String name, long notBefore) {
        // A first import asks for each of its files, and hashing their names takes a second.
        if (buckets.isEmpty()) {
            return OptionalLong.empty();
        }
        Digest digest = Digest.of(name);
        long[] bucket = buckets.getOrDefault(digest.bucket(), new long[0]);
        for (int i = 0; i < bucket.length; i += STRIDE) {
            if (bucket[i] == digest.high() && bucket[i + 1] == digest.low() && bucket[i + 2] >= notBefore) {
                return OptionalLong.of(bucket[i + 2]);
            }
        }
        return OptionalLong.empty();
    }

    /** Also forgets the old receipts of the bucket that it touches, so no step has to visit them all. */
    Receipts plus(String name, long instant, long forgetBefore) {
        Digest digest = Digest.of(name);
        long[] old = buckets.getOrDefault(digest.bucket(), new long[0]);
        int start = 0;
        while (start < old.length && old[start + 2] < forgetBefore) {
            start += STRIDE;
        }
        long[] bucket = Arrays.copyOfRange(old, start, old.length + STRIDE);
        bucket[bucket.length - 3] = digest.high();
        bucket[bucket.length - 2] = digest.low();
        bucket[bucket.length - 1] = instant;
        return new Receipts(buckets.plus(digest.bucket(), bucket));
    }
}
