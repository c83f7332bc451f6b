package io.tidemark.engine.verify;

import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range of whole keys, with few enough entries to hold in memory. */
record EntryRange(Cut from, @Nullable Cut to) {
    private static final long ENTRIES_PER_RANGE = 1 << 20;

    private record Sample(Cut key, long entries) {}

    /** The ranges cover every possible key, and have about equally many of the runs' entries. */
    static List<EntryRange> divide(List<Run> runs, boolean covering) {
        List<Sample> samples = new ArrayList<>();
        for (Shard shard : runs.stream().flatMap(run -> run.shards().stream()).toList()) {
            shard.samples()
                    .forEach(cut -> samples.add(new Sample(
                            new Cut(covering ? CoveringKeys.withoutCarried(cut.key()) : cut.key(), 0),
                            shard.entries() / shard.samples().size())));
        }
        samples.sort(Comparator.comparing(Sample::key));
        List<EntryRange> ranges = new ArrayList<>();
        Cut from = new Cut(new byte[0], 0);
        long entries = 0;
        for (Sample sample : samples) {
            if (entries >= ENTRIES_PER_RANGE && sample.key().compareTo(from) > 0) {
                ranges.add(new EntryRange(from, sample.key()));
                from = sample.key();
                entries = 0;
            }
            entries += sample.entries();
        }
        ranges.add(new EntryRange(from, null));
        return ranges;
    }

    KeyRange keys() {
        return new KeyRange(from.key(), to == null ? null : to.key());
    }

    /** The run with only the shards that may have entries in this range. */
    Run narrow(Run run) {
        return new Run(
                run.fileIds(),
                run.fileRows(),
                run.shards().stream()
                        .filter(shard -> from.compareTo(shard.last()) <= 0
                                && (to == null || shard.first().compareTo(to) < 0))
                        .toList());
    }
}
