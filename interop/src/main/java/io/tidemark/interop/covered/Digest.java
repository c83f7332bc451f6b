package io.tidemark.interop.covered;

import io.tidemark.bench.workload.Mix;
import java.time.Instant;
import java.util.List;

/** Stands for some rows of {@link #COLUMNS}, in any order. */
record Digest(long rows, long sum) {
    static final List<String> COLUMNS = List.of("shipment_id", "status", "event_time");
    static final Digest EMPTY = new Digest(0, 0);

    /** The row begins with {@link #COLUMNS}. */
    static Digest of(Object[] row) {
        Instant time = (Instant) row[2];
        long texts = Mix.hash(row[0].hashCode(), row[1].hashCode());
        return new Digest(1, Mix.hash(Mix.hash(texts, time.getEpochSecond()), time.getNano()));
    }

    Digest plus(Digest other) {
        return new Digest(rows + other.rows, sum + other.sum);
    }

    Digest minus(Digest other) {
        return new Digest(rows - other.rows, sum - other.sum);
    }
}
