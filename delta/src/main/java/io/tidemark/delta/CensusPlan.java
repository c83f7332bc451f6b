package io.tidemark.delta;

import io.delta.kernel.internal.snapshot.LogSegment;
import io.tidemark.store.ObjectInfo;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A commit's {@link Commit.Mark}, and the files from which every share of its census is taken. Shares can divide a checkpoint's rows
 * only if they all read the same one.
 *
 * @param log null in a snapshot's own listing
 */
record CensusPlan(
        long version, long size, long checksum, @Nullable List<ObjectInfo> log) {
    static CensusPlan of(TableFolder table, Commit.Mark commit) {
        Kernel kernel = new Kernel(table);
        LogSegment segment = kernel.segment(Optional.of(commit.version()));
        return new CensusPlan(
                commit.version(),
                commit.size(),
                commit.checksum(),
                Stream.concat(segment.getCheckpoints().stream(), segment.getDeltas().stream())
                        .map(kernel::describe)
                        .toList());
    }
}
