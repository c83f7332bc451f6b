package io.tidemark.engine.verify;

import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunReader;
import io.tidemark.format.run.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range of whole keys. */
record EntryRange(Cut from, @Nullable Cut to) {
    static final EntryRange ALL = new EntryRange(new Cut(new byte[0], 0), null);

    /** Each survey names a shard of every run, and its result may have thousands of numbers. */
    private static final int MOST_STRIPES = 512;

    private record Sample(Cut key, long entries) {}

    /** The shares of the surveys that read these runs. They have a quarter of {@code taskRows} entries, or more. */
    static List<EntryRange> stripes(IndexSpec index, List<Run> runs, long taskRows) {
        long entries = runs.stream().mapToLong(Run::rows).sum();
        return ALL.divide(
                runs, index.covering(), Math.max(Math.ceilDiv(taskRows, 4), Math.ceilDiv(entries, MOST_STRIPES)));
    }

    /** The ranges cover every key of this one, and have about that many of the runs' entries. */
    List<EntryRange> divide(List<Run> runs, boolean covering, long entriesPerRange) {
        List<Sample> samples = new ArrayList<>();
        for (Shard shard : runs.stream().flatMap(run -> run.shards().stream()).toList()) {
            shard.samples().stream()
                    .map(cut -> new Cut(covering ? CoveringKeys.withoutCarried(cut.key()) : cut.key(), 0))
                    .filter(key -> from.compareTo(key) <= 0 && endsAfter(key))
                    .forEach(key -> samples.add(
                            new Sample(key, shard.entries() / shard.samples().size())));
        }
        samples.sort(Comparator.comparing(Sample::key));
        List<EntryRange> ranges = new ArrayList<>();
        Cut start = from;
        long entries = 0;
        for (Sample sample : samples) {
            if (entries >= entriesPerRange && sample.key().compareTo(start) > 0) {
                ranges.add(new EntryRange(start, sample.key()));
                start = sample.key();
                entries = 0;
            }
            entries += sample.entries();
        }
        ranges.add(new EntryRange(start, to));
        return ranges;
    }

    /** Of each run, the shards that may have entries in this range. */
    List<List<Shard>> shardsOf(List<Run> runs) {
        return runs.stream()
                .map(run -> run.shards().stream()
                        .filter(shard -> from.compareTo(shard.last()) <= 0 && endsAfter(shard.first()))
                        .toList())
                .toList();
    }

    /** @param whole whether a hash takes in the values that an entry carries */
    void scan(Readers readers, IndexSpec index, List<Run> runs, boolean whole, RunReader.EntryConsumer entries) {
        for (Run run : runs) {
            readers.scheduler().betweenSteps();
            if (whole || !index.covering()) {
                readers.runs().scan(index.layout(), run, from, to, entries);
            } else {
                readers.runs()
                        .findKeys(
                                run,
                                List.of(new KeyRange(from.key(), to == null ? null : to.key())),
                                (bytes, start, end, fileId, position) -> entries.accept(
                                        KeyHash.of(bytes, start, CoveringKeys.endOfKey(bytes, start, end)),
                                        fileId,
                                        position));
            }
        }
    }

    private boolean endsAfter(Cut cut) {
        return to == null || cut.compareTo(to) < 0;
    }
}
