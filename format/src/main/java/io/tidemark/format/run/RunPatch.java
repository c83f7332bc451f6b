package io.tidemark.format.run;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Replaces some shards of a run with entries made anew from its files. A shard's recorded bounds may reach into its
 * neighbours, so each <em>gap</em> gets all the entries within those bounds, and the neighbours are cut back.
 */
public final class RunPatch {
    /** The entries from one cut up to another. */
    public record Gap(Cut from, Cut to) {}

    private final Run run;
    private final List<Shard> sound;
    private final List<Gap> gaps = new ArrayList<>();
    private final Renumbering unchanged;

    public RunPatch(Run run, Collection<String> damagedLocations) {
        Set<String> locations = Set.copyOf(damagedLocations);
        Predicate<Shard> damaged = shard -> locations.contains(shard.slice().location());
        this.run = run;
        this.sound = run.shards().stream().filter(damaged.negate()).toList();
        this.unchanged = Renumbering.unchanged(run.rows());
        run.shards().stream()
                .filter(damaged)
                .sorted(Comparator.comparing(Shard::first))
                .forEach(this::addGap);
    }

    /** They ascend, and do not touch. */
    public List<Gap> gaps() {
        return List.copyOf(gaps);
    }

    /** The merges that cut back the neighbours of the gaps. */
    public List<RangeMerge> clips() {
        List<RangeMerge> clips = new ArrayList<>();
        for (int gap = 0; gap <= gaps.size(); gap++) {
            Span span = before(gap);
            touching(span, sound)
                    .filter(shard -> !liesIn(span, shard))
                    .forEach(shard -> clips.add(merge(span, Stream.of(shard))));
        }
        return clips;
    }

    /** One merge for each gap, from what {@link GapWriter} wrote for all files, in their order. */
    public List<RangeMerge> fills(List<Shard> pieces) {
        return gaps.stream()
                .map(gap -> new Span(gap.from(), gap.to()))
                .map(span -> merge(span, touching(span, pieces)))
                .toList();
    }

    /** The run's shards, given those of each of the {@link #clips} and {@link #fills}. */
    public List<Shard> shards(List<List<Shard>> clipped, List<List<Shard>> filled) {
        List<Shard> all = new ArrayList<>();
        Iterator<List<Shard>> clips = clipped.iterator();
        for (int gap = 0; gap <= gaps.size(); gap++) {
            Span span = before(gap);
            touching(span, sound).forEach(shard -> all.addAll(liesIn(span, shard) ? List.of(shard) : clips.next()));
            all.addAll(gap < gaps.size() ? filled.get(gap) : List.of());
        }
        return all;
    }

    /** The ordinal of each file's first row. */
    public long[] fileStarts() {
        long[] starts = new long[run.fileRows().length];
        for (int file = 1; file < starts.length; file++) {
            starts[file] = starts[file - 1] + run.fileRows()[file - 1];
        }
        return starts;
    }

    private void addGap(Shard shard) {
        Gap gap =
                new Gap(shard.first(), new Cut(shard.last().key(), shard.last().ordinal() + 1));
        Gap last = gaps.isEmpty() ? null : gaps.get(gaps.size() - 1);
        if (last == null || last.to().compareTo(gap.from()) < 0) {
            gaps.add(gap);
        } else if (last.to().compareTo(gap.to()) < 0) {
            gaps.set(gaps.size() - 1, new Gap(last.from(), gap.to()));
        }
    }

    /** What lies between a gap and the one before it. */
    private Span before(int gap) {
        return new Span(
                gap == 0 ? Cut.START : gaps.get(gap - 1).to(),
                gap == gaps.size() ? null : gaps.get(gap).from());
    }

    private RangeMerge merge(Span span, Stream<Shard> shards) {
        List<ShardAddress> addresses = shards.map(Shard::address).toList();
        return new RangeMerge(
                span.from(),
                span.to(),
                addresses.isEmpty() ? List.of() : List.of(new RangeMerge.Input(unchanged, addresses)));
    }

    private static Stream<Shard> touching(Span span, List<Shard> shards) {
        return shards.stream()
                .filter(shard -> span.endsAfter(shard.first()) && span.from().compareTo(shard.last()) <= 0);
    }

    private static boolean liesIn(Span span, Shard shard) {
        return span.from().compareTo(shard.first()) <= 0 && span.endsAfter(shard.last());
    }
}
