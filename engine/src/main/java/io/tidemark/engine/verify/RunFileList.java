package io.tidemark.engine.verify;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Envelope;
import io.tidemark.engine.Storage;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.store.Slice;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of an index's runs, without their shards. It is as long as the table has files and every survey of entries
 * needs all of it, so it is stored once, and each worker reads it once.
 */
record RunFileList(List<Run> runs) {
    private static final Envelope FORMAT = new Envelope("TMRO", 1);

    private record Key(Slice origin) implements CacheKey {}

    /** The index's runs with a label for each file's id. Those whose files are all {@link Run#DROPPED} are left out. */
    static List<Run> labelled(Index index, LongUnaryOperator label) {
        return index.coverage().runs().values().stream()
                .map(StoredRun::run)
                .map(run -> new Run(Arrays.stream(run.fileIds()).map(label).toArray(), run.fileRows(), run.shards()))
                .filter(run -> run.coveredRows().findAny().isPresent())
                .toList();
    }

    static RunFileList of(List<Run> runs) {
        return new RunFileList(runs.stream()
                .map(run -> new Run(run.fileIds(), run.fileRows(), List.of()))
                .toList());
    }

    static RunFileList read(Storage node, @Nullable Slice shared) {
        Slice slice = Objects.requireNonNull(shared);
        return node.cache()
                .get(
                        new Key(slice),
                        () -> decode(node.store().read(slice), slice.location()),
                        RunFileList::memoryBytes);
    }

    byte[] encode() {
        return FORMAT.seal(Smile.write(this));
    }

    /** Joins the files with some shards of each run. */
    List<Run> with(List<List<Shard>> shards) {
        return IntStream.range(0, runs.size())
                .mapToObj(i -> new Run(runs.get(i).fileIds(), runs.get(i).fileRows(), shards.get(i)))
                .toList();
    }

    private static RunFileList decode(byte[] sealed, String location) {
        int length = FORMAT.open(sealed, location).remaining();
        return Smile.read(
                Arrays.copyOfRange(sealed, Envelope.HEADER_BYTES, Envelope.HEADER_BYTES + length), RunFileList.class);
    }

    private long memoryBytes() {
        return runs.stream().mapToLong(run -> run.fileIds().length).sum() * (Long.BYTES + Integer.BYTES);
    }
}
