package io.tidemark.engine.pace;

/** One measure for requests and bytes. A unit is about a millisecond of a store's CPU, as measured on MinIO. */
final class Load {
    static final double REQUEST = 1;

    private static final double READ_BYTES_PER_UNIT = 1 << 20;
    private static final double WRITTEN_BYTES_PER_UNIT = 1 << 18;
    private static final int REQUESTS_PER_COMMIT = 6;

    private Load() {}

    static double ofCommit(long bytes) {
        return REQUESTS_PER_COMMIT * REQUEST + ofWriting(bytes);
    }

    static double ofReading(long bytes) {
        return bytes / READ_BYTES_PER_UNIT;
    }

    static double ofWriting(long bytes) {
        return bytes / WRITTEN_BYTES_PER_UNIT;
    }
}
