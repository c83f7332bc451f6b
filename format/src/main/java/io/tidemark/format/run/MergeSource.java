package io.tidemark.format.run;

import java.util.List;

/** One shard that a merge reads. */
public record MergeSource(ShardAddress address, Renumbering renumbering) {
    static List<MergeSource> of(List<RangeMerge.Input> inputs) {
        return inputs.stream()
                .flatMap(input -> input.shards().stream().map(address -> new MergeSource(address, input.renumbering())))
                .toList();
    }
}
