package io.tidemark.format.vector;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.store.Slice;
import java.util.List;

/**
 * Deletes of rows, ordered by the rows' addresses. A delete has an instant, and may be in <em>doubt</em>: it then has the
 * digest of the key that was written, and counts only if the row has that key. {@link DeleteLogFormat} has the bytes.
 *
 * @param headLength what a reader takes in its first request: the directory, and as much after it as is worth it
 * @param samples evenly spaced addresses, from the first to the last
 */
public record DeleteLogShard(
        Slice slice, int headLength, @JsonProperty("deaths") int deletes, List<Long> samples) {
    public long first() {
        return samples.get(0);
    }

    public long last() {
        return samples.get(samples.size() - 1);
    }
}
