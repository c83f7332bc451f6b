package io.tidemark.engine.follow;

import io.tidemark.engine.source.DeleteRule;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.TableState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The data files of one snapshot, found as delete files name them: those of a state, and what has changed since. */
record LiveFiles(Held held, TreePSet<Entry> added, TreePSet<Long> removed) {
    record Entry(long id, String location, Provenance provenance) {
        SourceFile.Key key() {
            return new SourceFile.Key(location, null, provenance);
        }
    }

    static LiveFiles of(TableState state) {
        return new LiveFiles(
                new Held(state),
                TreePSet.empty(Comparator.comparing(Entry::location).thenComparingLong(Entry::id)),
                TreePSet.empty());
    }

    LiveFiles plus(Entry entry) {
        return new LiveFiles(held, added.plus(entry), removed);
    }

    LiveFiles minus(Entry entry) {
        return new LiveFiles(held, added, removed.plus(entry.id));
    }

    /** Of the state alone. */
    Stream<Entry> matching(FileQuery query) {
        return held.matching(query);
    }

    /** One search for many locations costs far less than a search for each. */
    void expect(Stream<String> locations) {
        held.find(locations);
    }

    Stream<Entry> named(String name) {
        return at(Provenance.locationIn(name))
                .filter(entry -> entry.provenance.nameOf(entry.location).equals(name));
    }

    Stream<Entry> at(String location) {
        Entry start = new Entry(-1, location, new Provenance(0, ""));
        return live(
                held.at(location),
                Stream.iterate(added.ceiling(start), Objects::nonNull, added::higher)
                        .takeWhile(entry -> entry.location.equals(location)));
    }

    /** A sign of changes that were worked out from a list as it was cached, before its source overwrote it. */
    boolean haveAnyAddedBy(List<Difference> steps) {
        List<SourceFile> fresh = Difference.minus(
                steps.stream()
                        .filter(step -> !step.byName())
                        .flatMap(step -> step.added().stream())
                        .toList(),
                steps.stream().flatMap(step -> step.removed().stream()).toList(),
                SourceFile::key);
        expect(fresh.stream().map(SourceFile::location));
        return fresh.stream()
                .anyMatch(file ->
                        at(file.location()).anyMatch(entry -> entry.key().equals(file.key())));
    }

    /** The files that these equality deletes apply to. */
    Stream<Entry> olderThan(SourceFile deletes, DeleteRule rule) {
        FileQuery scope = deletes.deletesEverywhere()
                ? FileQuery.ANY
                : FileQuery.inPartition(deletes.provenance().partition(), held.state);
        return live(held.matching(scope), added.stream())
                .filter(entry -> rule.applies(deletes, entry.location, entry.provenance));
    }

    private Stream<Entry> live(Stream<Entry> old, Stream<Entry> fresh) {
        return Stream.concat(old, fresh).filter(entry -> !removed.contains(entry.id));
    }

    /** A state's live files. It remembers what it has looked for. */
    private static final class Held {
        final TableState state;
        private final Set<String> searched = new HashSet<>();
        private final Map<String, Set<Long>> ids = new HashMap<>();

        Held(TableState state) {
            this.state = state;
        }

        Stream<Entry> matching(FileQuery query) {
            return state.files()
                    .matching(query)
                    .flatMap(file -> entry(file.id(), file.source().location()));
        }

        Stream<Entry> at(String location) {
            find(Stream.of(location));
            return ids.getOrDefault(location, Set.of()).stream().flatMap(id -> entry(id, location));
        }

        /** Pages have an index. The loose files have none, so the first search notes them all. */
        void find(Stream<String> locations) {
            boolean first = searched.isEmpty();
            Set<String> unknown = locations.filter(searched::add).collect(Collectors.toSet());
            if (!unknown.isEmpty()) {
                FileSet files = state.files();
                Stream.concat(
                                first ? files.loose().values().stream() : Stream.empty(),
                                files.withLoose(TreePMap.empty()).matching(FileQuery.locatedAt(unknown)))
                        .forEach(file -> ids.computeIfAbsent(file.source().location(), _ -> new TreeSet<>())
                                .add(file.id()));
            }
        }

        private Stream<Entry> entry(long id, String location) {
            return Stream.ofNullable(state.provenanceOf(id)).map(provenance -> new Entry(id, location, provenance));
        }
    }
}
