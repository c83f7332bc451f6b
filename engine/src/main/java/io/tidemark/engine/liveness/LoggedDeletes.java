package io.tidemark.engine.liveness;

import io.tidemark.format.vector.AddressRanges;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;

/** The delete log up to an instant, or as much of it as concerns some files. */
public record LoggedDeletes(List<DeleteLogRun> runs, long through) {
    /** The files are in id order. */
    public static LoggedDeletes of(DeleteLog log, List<DataFile> files) {
        AddressRanges ranges = addressesOf(files);
        return new LoggedDeletes(
                log.runs().values().stream()
                        .map(run -> new DeleteLogRun(
                                run.through(),
                                run.sinceMillis(),
                                run.reviewed(),
                                run.shards().stream()
                                        .filter(shard -> ranges.touch(shard.first(), shard.last()))
                                        .toList()))
                        .toList(),
                log.through());
    }

    public LoggedDeletes upTo(long instant) {
        return new LoggedDeletes(runs, instant);
    }

    /** Describes a vector that has deletes from here. Erasure counts from when its first was logged. */
    public VectorRef refer(Slice slice, DeletionVector vector) {
        long since = runs.stream()
                .filter(run -> run.through() >= vector.firstInstant())
                .mapToLong(DeleteLogRun::sinceMillis)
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
