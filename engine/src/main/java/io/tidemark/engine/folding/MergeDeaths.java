package io.tidemark.engine.folding;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.Task;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.vector.AddressRanges;
import io.tidemark.format.vector.DeathShard;
import io.tidemark.format.vector.DeathWriter;
import io.tidemark.timeline.state.DataFile;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the deaths of one range of addresses.
 *
 * @param limits null to keep them all
 * @param all every file with a death is worth folding
 */
public record MergeDeaths(
        List<DeathShard> shards,
        long from,
        long to,
        @Nullable FileLimits limits,
        boolean all,
        Output output) implements Task<MergeDeaths.Done> {
    record Done(List<DeathShard> shards, List<Long> worthFolding) {}

    @Override
    public Done run(NodeContext node) {
        DigestRows deaths = Readers.of(node).deaths().in(shards, AddressRanges.of(from, to));
        DeathWriter merged = new DeathWriter(node.store(), output.names(node, "deaths"));
        int[] counts = new int[limits == null ? 0 : limits.ids().length];
        for (int death = 0; death < deaths.size(); death++) {
            long instant = deaths.value(death);
            if (limits != null) {
                int file = Arrays.binarySearch(limits.ids(), Address.fileId(deaths.key(death)));
                if (file < 0 || instant <= limits.after()[file] || instant >= limits.before()[file]) {
                    continue;
                }
                counts[file]++;
            }
            merged.add(deaths.key(death), instant, deaths.digest(death));
        }
        return new Done(merged.finish(), limits == null ? List.of() : worthFolding(limits, counts));
    }

    @Override
    public Class<Done> resultType() {
        return Done.class;
    }

    /** A removed file will soon expire, and its deaths with it. */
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
