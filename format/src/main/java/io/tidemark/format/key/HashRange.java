package io.tidemark.format.key;

/** The {@link KeyHash}es from one up to another. */
public record HashRange(long from, long to) {
    /** One of equal shares of all hashes. Their number is a power of two. */
    public static HashRange share(int number, int shares) {
        long width = (1L << KeyHash.BITS) / shares;
        return new HashRange(number * width, (number + 1) * width);
    }
}
