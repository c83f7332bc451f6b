package io.tidemark.engine.backup;

import io.tidemark.engine.job.NamedObjects;
import io.tidemark.format.run.Shard;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.TableState;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The objects that a table needs to go on from a state. */
final class Contents {
    private static final FileQuery IN_STORE = FileQuery.without(FileTrait.OUTSIDE_STORE);

    /** A file and its sidecar. */
    private static final int OBJECTS_PER_FILE = 2;

    private Contents() {}

    /** Throws {@code too_large} if this, and the listings that it is compared with, would not fit the heap. */
    static Set<String> of(TableState state) {
        state.requireListable(
                OBJECTS_PER_FILE * state.files().matching(IN_STORE).count());
        return state.header().dropped()
                ? Set.of()
                : Stream.concat(NamedObjects.of(state, IN_STORE), ofJobs(state).map(Slice::location))
                        .collect(Collectors.toSet());
    }

    /** What jobs that outlast a sequencer have recorded. In the cluster their pins keep it. */
    private static Stream<Slice> ofJobs(TableState state) {
        return Stream.concat(
                state.indexes().values().stream()
                        .flatMap(index -> index.coverage().merges().values().stream())
                        .flatMap(merge -> merge.shards().stream())
                        .map(Shard::slice),
                state.pins().values().stream()
                        .flatMap(pin -> Stream.ofNullable(pin.deletion()))
                        .flatMap(deletion -> deletion.found().stream())
                        .flatMap(found -> found.rows().values().stream()));
    }

    /** Those that a table cannot make again by itself. A twin may stand in for one. */
    static Stream<String> irreplaceable(TableState state) {
        return Stream.of(
                        state.retainedFiles(IN_STORE).map(file -> file.source().location()),
                        NamedObjects.twinned(state),
                        state.ledger().everyRun().stream().map(ReceiptRun::location))
                .flatMap(locations -> locations);
    }

    /** The other name of the same bytes. Most objects have none under it. */
    static String twinOf(String location) {
        return Twins.isOne(location) ? location.substring(0, location.lastIndexOf('.')) : Twins.of(location);
    }
}
