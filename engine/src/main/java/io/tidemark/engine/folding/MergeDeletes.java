package io.tidemark.engine.folding;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.vector.AddressRanges;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the deletes of one range of addresses.
 *
 * @param limits null to keep them all
 * @param all every file with a delete is worth folding
 */
@JsonTypeName("MergeDeaths")
public record MergeDeletes(
        List<DeleteLogShard> shards,
        long from,
        long to,
        @Nullable FileLimits limits,
        boolean all,
        Output output) implements StorageTask<MergeDeletes.Done>, WritingTask<MergeDeletes.Done> {
    record Done(List<DeleteLogShard> shards, List<Long> worthFolding) {}

    @Override
    public Done run(Storage node) {
        DigestRows deletes = Readers.of(node).deletes().in(shards, AddressRanges.of(from, to));
        DeleteLogWriter merged = new DeleteLogWriter(node.store(), output.names(node, "deaths"));
        int[] counts = new int[limits == null ? 0 : limits.ids().length];
        for (int delete = 0; delete < deletes.size(); delete++) {
            long instant = deletes.value(delete);
            if (limits != null) {
                int file = Arrays.binarySearch(limits.ids(), Address.fileId(deletes.key(delete)));
                if (file < 0 || instant <= limits.after()[file] || instant >= limits.before()[file]) {
                    continue;
                }
                counts[file]++;
            }
            merged.add(deletes.key(delete), instant, deletes.digest(delete));
        }
        return new Done(merged.finish(), limits == null ? List.of() : worthFolding(limits, counts));
    }

    @Override
    public Stream<Slice> outputsIn(Done done) {
        return done.shards().stream().map(DeleteLogShard::slice);
    }

    @Override
    public Class<Done> resultType() {
        return Done.class;
    }

    /** A removed file will soon expire, and its deletes with it. */
    private List<Long> worthFolding(FileLimits files, int[] counts) {
        return IntStream.range(0, counts.length)
                .filter(file -> counts[file] > 0
                        && (all
                                || (counts[file] >= files.worthFolding()[file]
                                        && files.before()[file] == DataFile.NOT_REMOVED)))
                .mapToObj(file -> files.ids()[file])
                .toList();
    }
}
