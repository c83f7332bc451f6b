package io.tidemark.engine.liveness;

import io.tidemark.format.vector.AddressRanges;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeathLog;
import io.tidemark.timeline.state.DeathRun;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;

/** The log of deaths up to an instant, or as much of it as concerns some files. */
public record LoggedDeaths(List<DeathRun> runs, long through) {
    /** The files are in id order. */
    public static LoggedDeaths of(DeathLog log, List<DataFile> files) {
        AddressRanges ranges = addressesOf(files);
        return new LoggedDeaths(
                log.runs().values().stream()
                        .map(run -> new DeathRun(
                                run.through(),
                                run.sinceMillis(),
                                run.reviewed(),
                                run.shards().stream()
                                        .filter(shard -> ranges.touch(shard.first(), shard.last()))
                                        .toList()))
                        .toList(),
                log.through());
    }

    public LoggedDeaths upTo(long instant) {
        return new LoggedDeaths(runs, instant);
    }

    /** Describes a vector that has deaths from here. Erasure counts from when its first was logged. */
    public VectorRef refer(Slice slice, DeletionVector vector) {
        long since = runs.stream()
                .filter(run -> run.through() >= vector.firstInstant())
                .mapToLong(DeathRun::sinceMillis)
                .findFirst()
                .orElse(0);
        return new VectorRef(slice, vector.size(), since);
    }

    static AddressRanges addressesOf(List<DataFile> files) {
        return new AddressRanges(
                files.stream().mapToLong(file -> Address.of(file.id(), 0)).toArray(),
                files.stream().mapToLong(file -> Address.of(file.id() + 1, 0)).toArray());
    }
}
