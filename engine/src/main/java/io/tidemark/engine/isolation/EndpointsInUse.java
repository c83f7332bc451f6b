package io.tidemark.engine.isolation;

import io.tidemark.engine.isolation.QueueGauge.Use;
import io.tidemark.engine.isolation.QueueGauge.Waiter;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the endpoints that commits and lookups are using. */
final class EndpointsInUse {
    private static final String ABSENT = "tidemark-ping";
    private static final String BESIDE_THE_LOG = "probe/" + ABSENT;
    /** Names are spread over the stores by their hashes. */
    private static final int NAMES_TO_REACH_EVERY_STORE = 1024;

    private final ObjectStore store;
    private final Map<String, Use> ofCommits;
    private final Map<String, Use> ofLookups;

    EndpointsInUse(ObjectStore store) {
        this.store = store;
        TablePaths paths = new TablePaths(ABSENT);
        ofCommits = usesOf(Waiter.COMMIT, Stream.concat(Stream.of(BESIDE_THE_LOG), namesIn(paths.uploads())));
        ofLookups = usesOf(Waiter.LOOKUP, namesIn(paths.work()));
    }

    /** By endpoint. Lookups count only beside commits, whose upkeep is what crowds a store for long. */
    Map<String, Use> find(List<Writers> writers, boolean lookupsFlow) {
        Map<String, Use> uses = new TreeMap<>(lookupsFlow && !writers.isEmpty() ? ofLookups : Map.of());
        usesOf(Waiter.COMMIT, writers.stream().flatMap(EndpointsInUse::besideTheirFile))
                .forEach((endpoint, use) -> uses.put(
                        endpoint,
                        // A place of our own spares the lake's limit on requests.
                        new Use(
                                Waiter.COMMIT,
                                ofLookups.getOrDefault(endpoint, use).absent())));
        if (writers.stream().anyMatch(Writers::commitHere)) {
            uses.putAll(ofCommits);
        }
        return uses;
    }

    private static Stream<String> besideTheirFile(Writers writers) {
        return Stream.ofNullable(writers.file()).map(file -> file.substring(0, file.lastIndexOf('/') + 1) + ABSENT);
    }

    private static Stream<String> namesIn(String folder) {
        return IntStream.range(0, NAMES_TO_REACH_EVERY_STORE).mapToObj(number -> folder + number);
    }

    private Map<String, Use> usesOf(Waiter waiter, Stream<String> absent) {
        Map<String, Use> uses = new TreeMap<>();
        absent.forEach(location -> store.capabilitiesOf(location)
                .queue()
                .ifPresent(name -> uses.putIfAbsent(name, new Use(waiter, location))));
        return uses;
    }
}
