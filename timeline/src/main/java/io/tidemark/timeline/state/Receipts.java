package io.tidemark.timeline.state;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * Maps names to instants in 24 bytes each, since a day has over a million of them. A name is kept as 144 bits of its
 * SHA-256: 16 choose a bucket, which holds (high, low, instant) triples and is copied when it changes.
 */
public record Receipts(TreePMap<Integer, long[]> buckets) {
    static final Receipts EMPTY = new Receipts(TreePMap.empty());

    /** Later than any instant. */
    static final long ABSENT = Long.MAX_VALUE;

    private static final int STRIDE = 3;
    private static final long[] NO_RECEIPTS = {};

    record Digest(int bucket, long high, long low) {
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
        Digest digest = Digest.of(name);
        long instant = findIn(bucket(digest.bucket()), digest, notBefore);
        return instant == ABSENT ? OptionalLong.empty() : OptionalLong.of(instant);
    }

    public long size() {
        return buckets.values().stream()
                .mapToLong(bucket -> bucket.length / STRIDE)
                .sum();
    }

    public boolean sharesANameWith(Receipts other) {
        return buckets.entrySet().stream().anyMatch(bucket -> {
            long[] own = bucket.getValue();
            return IntStream.range(0, own.length / STRIDE)
                    .mapToObj(i -> new Digest(bucket.getKey(), own[i * STRIDE], own[i * STRIDE + 1]))
                    .anyMatch(digest -> findIn(other.bucket(digest.bucket()), digest, 0) != ABSENT);
        });
    }

    /** The instant of each name, or {@link #ABSENT}. */
    long[] findAll(HashedNames names) {
        long[] instants = new long[names.size()];
        // In this order, one search of the tree warms the processor's cache for the next.
        for (int place : names.byBucket()) {
            Digest digest = names.digest(place);
            instants[place] = findIn(bucket(digest.bucket()), digest, 0);
        }
        return instants;
    }

    Receipts plus(String name, long instant, long forgetBefore) {
        return plusAll(HashedNames.of(List.of(name)), instant, forgetBefore);
    }

    /** Also forgets the old receipts of the buckets that it touches, so no step has to visit them all. */
    Receipts plusAll(HashedNames names, long instant, long forgetBefore) {
        TreePMap<Integer, long[]> grown = buckets;
        int[] places = names.byBucket();
        for (int from = 0, to = 0; from < places.length; from = to) {
            int number = names.digest(places[from]).bucket();
            while (to < places.length && names.digest(places[to]).bucket() == number) {
                to++;
            }
            long[] old = bucket(number);
            int start = 0;
            while (start < old.length && old[start + 2] < forgetBefore) {
                start += STRIDE;
            }
            long[] bucket = Arrays.copyOfRange(old, start, old.length + STRIDE * (to - from));
            for (int i = from, at = old.length - start; i < to; i++, at += STRIDE) {
                Digest digest = names.digest(places[i]);
                bucket[at] = digest.high();
                bucket[at + 1] = digest.low();
                bucket[at + 2] = instant;
            }
            grown = grown.plus(number, bucket);
        }
        return new Receipts(grown);
    }

    public Stream<Receipt> all() {
        return buckets.entrySet().stream().flatMap(bucket -> {
            long[] own = bucket.getValue();
            return IntStream.iterate(0, i -> i < own.length, i -> i + STRIDE)
                    .mapToObj(i -> new Receipt(new ReceiptKey(bucket.getKey(), own[i], own[i + 1]), own[i + 2]));
        });
    }

    /** The result is not in the order of instants, so it can forget nothing. */
    Receipts plusAll(Stream<Receipt> more) {
        Map<Integer, long[]> grown = new HashMap<>();
        more.forEach(receipt -> grown.compute(receipt.key().bucket(), (number, known) -> {
            long[] old = known == null ? bucket(number) : known;
            long[] bucket = Arrays.copyOf(old, old.length + STRIDE);
            bucket[old.length] = receipt.key().high();
            bucket[old.length + 1] = receipt.key().low();
            bucket[old.length + 2] = receipt.instant();
            return bucket;
        }));
        return new Receipts(buckets.plusAll(grown));
    }

    private long[] bucket(int number) {
        return buckets.getOrDefault(number, NO_RECEIPTS);
    }

    private static long findIn(long[] bucket, Digest digest, long notBefore) {
        for (int i = 0; i < bucket.length; i += STRIDE) {
            if (bucket[i] == digest.high() && bucket[i + 1] == digest.low() && bucket[i + 2] >= notBefore) {
                return bucket[i + 2];
            }
        }
        return ABSENT;
    }
}
