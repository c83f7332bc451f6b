package io.tidemark.engine.job;

import io.tidemark.format.part.KeysRef;
import io.tidemark.format.run.Shard;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.FilesByLocation;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.ReceiptRun;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The objects that a table's state names. */
public final class NamedObjects {
    private NamedObjects() {}

    /** A pass over all files. */
    public static Stream<String> of(TableState state) {
        return of(state, FileQuery.ANY);
    }

    static boolean has(TableState state, String location) {
        return state.files()
                        .matching(FileQuery.locatedAt(Set.of(location)))
                        .findAny()
                        .isPresent()
                || of(state, FileQuery.NONE).anyMatch(location::equals);
    }

    /** Those of some locations in the store that it names. */
    public static Set<String> among(TableState state, Collection<String> locations) {
        Set<String> left = new HashSet<>(locations);
        Set<String> named = new HashSet<>();
        if (!left.isEmpty()) {
            of(state, FileQuery.NONE).filter(left::remove).forEach(named::add);
            state.files()
                    .matching(FileQuery.without(FileTrait.OUTSIDE_STORE).and(FileQuery.locatedAt(left)))
                    .forEach(file -> named.add(file.source().location()));
        }
        return named;
    }

    /** For any number of locations in the store. One thread at a time may ask. */
    public static Predicate<String> test(TableState state) {
        Set<String> others = of(state, FileQuery.NONE).collect(Collectors.toSet());
        FilesByLocation files = new FilesByLocation(state.files(), FileQuery.without(FileTrait.OUTSIDE_STORE));
        return location -> others.contains(location)
                || (!location.startsWith(TableLog.folderOf(state.id())) && files.has(location));
    }

    /** Of the data files themselves, only the chosen ones. */
    public static Stream<String> of(TableState state, FileQuery dataFiles) {

        Stream<Slice> keys = state.tail().commits().values().stream()
                .flatMap(commit -> commit.parts().stream())
                .map(KeysRef::slice);
        Stream<String> deletes = Stream.concat(keys.map(Slice::location), twinned(state))
                .flatMap(location -> Stream.of(location, Twins.of(location)));
        Stream<Slice> entries =
                state.indexes().values().stream().flatMap(NamedObjects::shards).map(Shard::slice);
        Stream<String> digests = Stream.concat(
                        state.ledger().everyRun().stream().map(ReceiptRun::location),
                        state.tail().ranks().locations())
                .flatMap(run -> Stream.of(run, Twins.of(run)));
        return Stream.concat(
                Stream.concat(
                        state.files()
                                .matching(dataFiles)
                                .map(file -> file.source().location()),
                        state.files()
                                .with(FileTrait.WITH_STORED_SUMS)
                                .flatMap(file -> Stream.ofNullable(file.source().storedSums()))),
                Stream.concat(deletes, Stream.concat(entries.map(Slice::location), digests)));
    }

    /** What records deletes, and cannot be made again. Keys that have been moved may outlast their file at any time. */
    public static Stream<String> twinned(TableState state) {
        Stream<Slice> keys = TailCommit.partsOf(state.tail().commits().values()).stream()
                .filter(part -> state.files().addedBy(part) == null
                        || part.keys()
                                .slice()
                                .location()
                                .startsWith(state.paths().work()))
                .map(part -> part.keys().slice());
        return Stream.concat(
                state.files().vectorObjects(),
                Stream.concat(keys, state.tail().log().shards().stream().map(DeleteLogShard::slice))
                        .map(Slice::location));
    }

    private static Stream<Shard> shards(Index index) {
        return Stream.concat(
                index.coverage().runs().values().stream().flatMap(stored -> stored.run().shards().stream()),
                index.backfill().segments().values().stream().flatMap(Segment::shards));
    }
}
