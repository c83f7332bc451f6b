package io.tidemark.engine.job;

import io.tidemark.format.run.Shard;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.FilesByLocation;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Ranking;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
        return described(state, dataFiles).flatMap(NamedObject::locations);
    }

    /** As {@link #of}, with their kinds. */
    public static Stream<NamedObject> described(TableState state, FileQuery dataFiles) {
        return joined(List.of(
                state.files().matching(dataFiles).map(NamedObject.Rows::new),
                state.files()
                        .with(FileTrait.WITH_STORED_SUMS)
                        .flatMap(file -> Stream.ofNullable(file.source().storedSums()))
                        .map(NamedObject.Sums::new),
                ofLiveness(state),
                state.indexes().values().stream().flatMap(index -> entries(index, shards(index))),
                state.ledger().everyRun().stream().map(NamedObject.Receipts::new),
                markers(state.tail().ranks())));
    }

    /** What jobs that outlast a sequencer have recorded. Their pins keep it from cleanup, and a purge names it. */
    public static Stream<NamedObject> ofRunningJobs(TableState state) {
        return Stream.concat(
                state.indexes().values().stream()
                        .flatMap(index -> entries(
                                index,
                                index.coverage().merges().values().stream().flatMap(merge -> merge.shards().stream()))),
                state.pins().values().stream()
                        .flatMap(pin -> Stream.ofNullable(pin.deletion()))
                        .flatMap(deletion -> deletion.found().stream())
                        .flatMap(found -> found.rows().values().stream())
                        .map(NamedObject.FoundRows::new));
    }

    /** What has a twin, since it cannot be made again. */
    public static Stream<String> allWithTwins(TableState state) {
        return irreplaceable(
                state,
                joined(List.of(
                        ofLiveness(state),
                        state.ledger().runsOfRecent().stream().map(NamedObject.Receipts::new),
                        markers(state.tail().ranks()))));
    }

    /** Those of them that say which rows are dead. */
    public static Stream<String> twinned(TableState state) {
        return irreplaceable(state, ofLiveness(state));
    }

    private static Stream<String> irreplaceable(TableState state, Stream<NamedObject> objects) {
        return objects.filter(object -> object.isIrreplaceableIn(state)).map(NamedObject::location);
    }

    private static Stream<NamedObject> ofLiveness(TableState state) {
        return joined(List.of(
                state.files().vectorObjects().map(NamedObject.Vectors::new),
                state.tail().commits().values().stream()
                        .flatMap(commit -> IntStream.range(0, commit.parts().size())
                                .mapToObj(part -> new PartKeys(
                                        commit.instant(), part, commit.parts().get(part))))
                        .map(NamedObject.Keys::new),
                state.tail().log().shards().stream().map(NamedObject.Deletes::new)));
    }

    private static Stream<NamedObject> markers(Ranking ranks) {
        return Stream.concat(
                        ranks.markers().values().stream().map(run -> new NamedObject.Markers(run, false)),
                        Stream.ofNullable(ranks.peaks()).map(peaks -> new NamedObject.Markers(peaks.run(), true)))
                .filter(markers -> markers.run().location() != null)
                .map(NamedObject.class::cast);
    }

    private static Stream<NamedObject> entries(Index index, Stream<Shard> shards) {
        return shards.map(shard -> new NamedObject.Entries(index.spec().layout(), shard));
    }

    /** Unlike a flat map, it gathers no kind whole for an iterator. */
    private static Stream<NamedObject> joined(List<Stream<NamedObject>> kinds) {
        return kinds.stream().reduce(Stream::concat).orElseThrow();
    }

    private static Stream<Shard> shards(Index index) {
        return Stream.concat(
                index.coverage().runs().values().stream().flatMap(stored -> stored.run().shards().stream()),
                index.backfill().segments().values().stream().flatMap(Segment::shards));
    }
}
