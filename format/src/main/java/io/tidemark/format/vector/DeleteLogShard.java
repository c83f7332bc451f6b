package io.tidemark.format.vector;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Since;
import io.tidemark.store.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes of rows, ordered by the rows' addresses. A delete has an instant, and may be in <em>doubt</em>: it then has the
 * digest of the key that was written, and counts only if the row has that key. {@link DeleteLogFormat} has the bytes.
 *
 * @param headLength what a reader takes in its first request: the directory, and as much after it as is worth it
 * @param samples evenly spaced addresses, from the first to the last
 * @param instants if set, a stored instant is only a place in this list
 */
public record DeleteLogShard(
        Slice slice,
        int headLength,
        @JsonProperty("deaths") int deletes,
        List<Long> samples,
        @Since(6) @Nullable List<Long> instants) {
    public DeleteLogShard(Slice slice, int headLength, int deletes, List<Long> samples) {
        this(slice, headLength, deletes, samples, null);
    }

    public DeleteLogShard withInstants(List<Long> given) {
        return new DeleteLogShard(slice, headLength, deletes, samples, given);
    }

    public DeleteLogShard at(Slice copy) {
        return new DeleteLogShard(copy, headLength, deletes, samples, instants);
    }

    long instantOf(long stored) {
        if (instants == null) {
            return stored;
        }
        if (stored < 0 || stored >= instants.size()) {
            throw new DamagedObjectException(slice.location(), "it has a delete of a step that the table lacks");
        }
        return instants.get((int) stored);
    }

    public long first() {
        return samples.get(0);
    }

    public long last() {
        return samples.get(samples.size() - 1);
    }
}
