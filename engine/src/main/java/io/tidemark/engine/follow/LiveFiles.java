package io.tidemark.engine.follow;

import io.tidemark.engine.source.DeleteRule;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.TableState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.pcollections.TreePSet;

/** The data files of one snapshot, found as delete files name them. Immutable. The sequencer derives it from its state. */
record LiveFiles(TreePSet<Entry> byLocation, TreePSet<Entry> byPartition) {
    record Entry(long id, String location, Provenance provenance) {
        SourceFile.Key key() {
            return new SourceFile.Key(location, null, provenance);
        }
    }

    private static final LiveFiles EMPTY = new LiveFiles(
            TreePSet.empty(Comparator.comparing(Entry::location).thenComparingLong(Entry::id)),
            TreePSet.empty(Comparator.comparing((Entry entry) -> entry.provenance.partition())
                    .thenComparingLong(entry -> entry.provenance.sequence())
                    .thenComparingLong(Entry::id)));

    static LiveFiles of(TableState state) {
        LiveFiles live = EMPTY;
        for (Map.Entry<Long, Provenance> provenance :
                Objects.requireNonNull(state.following()).provenances().entrySet()) {
            DataFile file = Objects.requireNonNull(state.file(provenance.getKey()));
            live = live.plus(new Entry(file.id(), file.source().location(), provenance.getValue()));
        }
        return live;
    }

    LiveFiles plus(Entry entry) {
        return new LiveFiles(byLocation.plus(entry), byPartition.plus(entry));
    }

    LiveFiles minus(Entry entry) {
        return new LiveFiles(byLocation.minus(entry), byPartition.minus(entry));
    }

    /** A sign of changes that were worked out from a list as it was cached, before its source overwrote it. */
    boolean haveAnyAddedBy(List<Difference> steps) {
        return Difference.minus(
                        steps.stream()
                                .filter(step -> !step.byName())
                                .flatMap(step -> step.added().stream())
                                .toList(),
                        steps.stream().flatMap(step -> step.removed().stream()).toList(),
                        SourceFile::key)
                .stream()
                .anyMatch(file ->
                        at(file.location()).anyMatch(entry -> entry.key().equals(file.key())));
    }

    Stream<Entry> named(String name) {
        return at(Provenance.locationIn(name))
                .filter(entry -> entry.provenance.nameOf(entry.location).equals(name));
    }

    Stream<Entry> at(String location) {
        return from(byLocation, new Entry(-1, location, new Provenance(0, "")))
                .takeWhile(entry -> entry.location.equals(location));
    }

    /** The files that these equality deletes apply to. */
    Stream<Entry> olderThan(SourceFile deletes, DeleteRule rule) {
        Predicate<Entry> applies = entry -> rule.applies(deletes, entry.location, entry.provenance);
        return deletes.deletesEverywhere()
                ? byPartition.stream().filter(applies)
                : from(
                                byPartition,
                                new Entry(
                                        -1,
                                        "",
                                        new Provenance(
                                                Long.MIN_VALUE,
                                                deletes.provenance().partition())))
                        .takeWhile(applies);
    }

    private static Stream<Entry> from(TreePSet<Entry> entries, Entry start) {
        return Stream.iterate(entries.ceiling(start), Objects::nonNull, entries::higher);
    }
}
