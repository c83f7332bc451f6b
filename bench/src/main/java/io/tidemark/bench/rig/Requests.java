package io.tidemark.bench.rig;

/**
 * What a store was asked, with repeats and hedges.
 *
 * @param writesAndListings those of the requests that S3 charges more for
 * @param throttled those that got 503 for their prefix's limit
 */
public record Requests(long requests, long writesAndListings, long throttled, long bytesRead, long bytesWritten) {
    public static final Requests NONE = new Requests(0, 0, 0, 0, 0);

    private static final double DOLLARS_A_READ = 0.0004 / 1000;
    private static final double DOLLARS_A_WRITE = 0.005 / 1000;

    /** At the rates of S3 Standard, which does not charge for a 503. Deletions count as writes here, though they are free. */
    public double dollars() {
        return (requests - writesAndListings - throttled) * DOLLARS_A_READ + writesAndListings * DOLLARS_A_WRITE;
    }

    public Requests plus(Requests other) {
        return new Requests(
                requests + other.requests,
                writesAndListings + other.writesAndListings,
                throttled + other.throttled,
                bytesRead + other.bytesRead,
                bytesWritten + other.bytesWritten);
    }

    public Requests minus(Requests other) {
        return plus(new Requests(
                -other.requests, -other.writesAndListings, -other.throttled, -other.bytesRead, -other.bytesWritten));
    }
}
