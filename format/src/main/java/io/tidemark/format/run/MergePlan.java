package io.tidemark.format.run;

import io.tidemark.format.key.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Splits a merge into key ranges that workers can do apart. It reads nothing, and gives the same result each time. */
public final class MergePlan {
    private record Sample(Cut cut, double entries) {}

    private MergePlan() {}

    /** At most {@code ranges - 1} ascending cuts, with about as many entries between each two. */
    public static List<Cut> cuts(Layout layout, List<Run> runs, int ranges) {
        if (ranges <= 1) {
            return List.of();
        }
        List<Sample> samples = samples(runs);
        if (layout == Layout.HASH && !anyKeyIsHeavy(samples, ranges)) {
            return IntStream.range(1, ranges)
                    .mapToObj(range -> HashCuts.cut((1L << KeyHash.BITS) / ranges * range, 0))
                    .toList();
        }
        double share = samples.stream().mapToDouble(Sample::entries).sum() / ranges;
        TreeSet<Cut> cuts = new TreeSet<>();
        double passed = 0;
        int range = 1;
        for (Sample sample : samples) {
            passed += sample.entries();
            for (; range < ranges && range * share < passed; range++) {
                cuts.add(sample.cut());
            }
        }
        return List.copyOf(cuts);
    }

    /** One task for each range, in order. Their shards, joined in that order, are those of {@link Run#merged}. */
    public static List<RangeMerge> ranges(List<Run> runs, List<Cut> cuts) {
        List<List<RangeMerge.Input>> inputs = new ArrayList<>();
        for (int range = 0; range <= cuts.size(); range++) {
            inputs.add(new ArrayList<>());
        }
        forEachInput(runs, (run, renumbering) -> {
            Map<Integer, List<ShardAddress>> shardsByRange = new TreeMap<>();
            for (Shard shard : run.shards()) {
                ShardAddress address = shard.address();
                int last = rangeOf(renumbering.toMerged(shard.last()), cuts);
                for (int range = rangeOf(renumbering.toMerged(shard.first()), cuts); range <= last; range++) {
                    shardsByRange
                            .computeIfAbsent(range, unused -> new ArrayList<>())
                            .add(address);
                }
            }
            shardsByRange.forEach((range, shards) -> inputs.get(range).add(new RangeMerge.Input(renumbering, shards)));
        });
        return IntStream.rangeClosed(0, cuts.size())
                .mapToObj(range -> new RangeMerge(from(cuts, range), to(cuts, range), inputs.get(range)))
                .toList();
    }

    /** The shards of all runs, in their order. */
    public static List<MergeSource> sources(List<Run> runs) {
        return MergeSource.of(ranges(runs, List.of()).get(0).inputs());
    }

    /** Where the range with this number begins. */
    public static Cut from(List<Cut> cuts, int range) {
        return range == 0 ? Cut.START : cuts.get(range - 1);
    }

    /** Null for the last range. */
    public static @Nullable Cut to(List<Cut> cuts, int range) {
        return range == cuts.size() ? null : cuts.get(range);
    }

    private static int rangeOf(Cut entry, List<Cut> cuts) {
        return Search.first(0, cuts.size(), cut -> cuts.get(cut).compareTo(entry) > 0);
    }

    private static List<Sample> samples(List<Run> runs) {
        List<Sample> samples = new ArrayList<>();
        forEachInput(runs, (run, renumbering) -> {
            double keptShare = (double) run.coveredRowCount() / run.rows();
            for (Shard shard : run.shards()) {
                double entries = keptShare * shard.entries() / shard.samples().size();
                shard.samples().forEach(cut -> samples.add(new Sample(renumbering.toMerged(cut), entries)));
            }
        });
        samples.sort(Comparator.comparing(Sample::cut));
        return samples;
    }

    /** Hashes spread evenly, which beats any sample, unless one value fills a good part of a range. */
    private static boolean anyKeyIsHeavy(List<Sample> samples, int ranges) {
        int heavy = Math.max(1, samples.size() / ranges / 4);
        return IntStream.range(heavy, samples.size())
                .anyMatch(i -> Arrays.equals(
                        samples.get(i - heavy).cut().key(), samples.get(i).cut().key()));
    }

    /** Skips runs that have no row left. */
    private static void forEachInput(List<Run> runs, BiConsumer<Run, Renumbering> action) {
        long base = 0;
        for (Run run : runs) {
            long rows = run.coveredRowCount();
            if (base + rows > Run.MAX_ROWS) {
                throw new IllegalArgumentException("Cannot merge more than " + Run.MAX_ROWS + " rows into one run");
            }
            if (rows > 0) {
                action.accept(run, Renumbering.of(run, base));
            }
            base += rows;
        }
    }
}
