package io.tidemark.bench.rig;

/**
 * What a store was asked, with repeats and hedges.
 *
 * @param throttled those that got 503 for their prefix's limit
 */
public record Requests(long requests, long throttled, long bytesRead, long bytesWritten) {
    public static final Requests NONE = new Requests(0, 0, 0, 0);

    public Requests plus(Requests other) {
        return new Requests(
                requests + other.requests,
                throttled + other.throttled,
                bytesRead + other.bytesRead,
                bytesWritten + other.bytesWritten);
    }

    public Requests minus(Requests other) {
        return plus(new Requests(-other.requests, -other.throttled, -other.bytesRead, -other.bytesWritten));
    }
}
