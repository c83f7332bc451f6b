package io.tidemark.engine.repair;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the objects that an operator names by path, URI or location. */
record FileNames(ObjectStore store) {
    /** Each name must be that of a data file, of one of the others, or of a retired store, which stands for its lost files. */
    Set<String> locationsOf(List<String> names, TableState state, Stream<String> others) {
        Set<String> uris = names.stream().map(this::uriOf).collect(Collectors.toSet());
        Map<String, List<String>> byUri = Stream.concat(
                        state.retainedFiles(FileQuery.ANY)
                                .map(file -> file.source().location()),
                        others)
                .filter(location -> uris.contains(uriOf(location)))
                .collect(Collectors.groupingBy(this::uriOf));
        Set<String> locations = new TreeSet<>();
        for (String name : names) {
            List<String> named =
                    Objects.requireNonNullElseGet(byUri.get(uriOf(name)), () -> lostWith(uriOf(name), state));
            if (named.isEmpty()) {
                throw ErrorCode.NOT_FOUND.error("Table '" + state.name() + "' has no file " + name
                        + ". Name it as the error did, unless it has been given up already.");
            }
            locations.addAll(named);
        }
        return locations;
    }

    boolean isAmong(List<String> names, DataFile file) {
        return names.stream().map(this::uriOf).anyMatch(uriOf(file.source().location())::equals);
    }

    private List<String> lostWith(String retiredStore, TableState state) {
        return state.retainedFiles(FileQuery.without(FileTrait.OUTSIDE_STORE))
                .map(file -> file.source().location())
                .filter(location -> store.health().wasIn(retiredStore, location)
                        && store.stat(location).isEmpty())
                .toList();
    }

    String uriOf(String name) {
        return name.startsWith("/") || Locations.isFileUri(name)
                ? Locations.pathOf(name).toUri().toString()
                : store.uriOf(name);
    }
}
