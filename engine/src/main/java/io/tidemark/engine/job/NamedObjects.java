package io.tidemark.engine.job;

import io.tidemark.format.part.KeysRef;
import io.tidemark.format.run.Shard;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.VectorRef;
import java.util.Objects;
import java.util.stream.Stream;

/** The objects that a table's state names. */
public final class NamedObjects {
    private NamedObjects() {}

    public static Stream<String> of(TableState state) {

        Stream<Slice> keys = state.tail().commits().values().stream()
                .flatMap(commit -> commit.parts().stream())
                .map(KeysRef::slice);
        Stream<Slice> deletes = twinned(state).flatMap(slice -> Stream.of(slice, Twins.of(slice)));
        Stream<Slice> entries =
                state.indexes().values().stream().flatMap(NamedObjects::shards).map(Shard::slice);
        Stream<String> receipts = state.ledger().runs().stream().map(ReceiptRun::location);
        return Stream.concat(
                state.files()
                        .all()
                        .flatMap(file -> Stream.concat(
                                Stream.of(file.source().location()),
                                Stream.ofNullable(file.source().storedSums()))),
                Stream.concat(
                        Stream.of(keys, deletes, entries).flatMap(slices -> slices.map(Slice::location)), receipts));
    }

    /** What records deletes, and cannot be made again. Keys that have been moved may outlast their file at any time. */
    public static Stream<Slice> twinned(TableState state) {
        Stream<Slice> vectors = state.files()
                .with(FileTrait.WITH_VECTOR)
                .map(DataFile::vector)
                .filter(Objects::nonNull)
                .map(VectorRef::slice);
        Stream<Slice> keys = TailCommit.partsOf(state.tail().commits().values()).stream()
                .filter(part -> state.files().addedBy(part) == null
                        || part.keys()
                                .slice()
                                .location()
                                .startsWith(state.paths().work()))
                .map(part -> part.keys().slice());
        return Stream.of(vectors, keys, state.tail().log().shards().stream().map(DeleteLogShard::slice))
                .flatMap(slices -> slices);
    }

    private static Stream<Shard> shards(Index index) {
        return Stream.concat(
                index.coverage().runs().values().stream().flatMap(stored -> stored.run().shards().stream()),
                index.backfill().segments().values().stream().flatMap(Segment::shards));
    }
}
