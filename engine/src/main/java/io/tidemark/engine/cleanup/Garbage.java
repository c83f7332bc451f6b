package io.tidemark.engine.cleanup;

import io.tidemark.engine.plan.PlanObjects;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.run.Shard;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.Collection;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which of a table's objects neither a state nor any later one can name. */
public final class Garbage {
    private final TableState state;
    private final TablePaths paths;
    private final Set<String> named;

    public Garbage(TableState state) {
        this.state = state;
        this.paths = state.paths();
        this.named = namedBy(state).collect(Collectors.toSet());
    }

    public static Stream<String> namedBy(TableState state) {
        Collection<DataFile> files = state.files().byId().values();
        Stream<Slice> vectors =
                files.stream().map(DataFile::vector).filter(Objects::nonNull).map(VectorRef::slice);
        Stream<Slice> keys = state.tail().commits().values().stream()
                .flatMap(commit -> commit.parts().stream())
                .map(KeysRef::slice);
        Stream<Slice> deletes = state.tail().log().shards().stream().map(DeleteLogShard::slice);
        Stream<Slice> entries =
                state.indexes().values().stream().flatMap(Garbage::shards).map(Shard::slice);
        Stream<String> receipts = state.ledger().runs().stream().map(ReceiptRun::location);
        return Stream.concat(
                files.stream()
                        .flatMap(file -> Stream.concat(
                                Stream.of(file.source().location()),
                                Stream.ofNullable(file.source().storedSums()))),
                Stream.concat(
                        Stream.of(vectors, keys, deletes, entries).flatMap(slices -> slices.map(Slice::location)),
                        receipts));
    }

    /** Age plays no part: an object goes only once a record has made its commit impossible. */
    public boolean includes(String location) {
        if (named.contains(location)) {
            return false;
        }
        if (location.startsWith(paths.incoming())) {
            return !state.ledger().canStillCommit(location);
        }
        if (location.startsWith(paths.iceberg())) {
            // Snapshots never go back in time, so no later one uses an earlier hour's folder.
            return !state.snapshots().isEmpty()
                    && location.compareTo(paths.iceberg(
                                    state.snapshots().firstEntry().getValue().timeMillis()))
                            < 0;
        }
        if (location.startsWith(paths.plans())) {
            return PlanObjects.outdated(state, location);
        }
        OptionalLong pin = paths.pinOf(location);
        if (pin.isPresent()) {
            return pin.getAsLong() <= state.instant() && !state.pinned(pin.getAsLong());
        }
        return paths.uploadOf(location)
                .filter(upload -> !state.ledger().canStillCommit(upload))
                .isPresent();
    }

    private static Stream<Shard> shards(Index index) {
        return Stream.concat(
                index.coverage().runs().values().stream().flatMap(stored -> stored.run().shards().stream()),
                index.backfill().segments().values().stream().flatMap(Segment::shards));
    }
}
