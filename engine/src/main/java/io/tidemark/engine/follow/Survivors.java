package io.tidemark.engine.follow;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of some snapshots need a file that the source has deleted, without the whole list of each. It goes by what they changed,
 * so it finds nothing across a change that cannot be read, and those snapshots have to be tried.
 */
final class Survivors {
    private static final int MOST_STEPS = 128;
    private static final int LOOKS_AT_ONCE = 64;
    private static final int MOST_ENTRIES_KEPT = 20_000;

    private final Workers workers;
    private final ObjectStore store;
    private final String layout;
    private final List<Turn> turns;

    /** By place among the turns, one of the files that the snapshot lacks. */
    private final Map<Integer, String> lacks = new HashMap<>();

    /** By place, what the next turn changed. */
    private final Map<Integer, Difference> knownChanges = new HashMap<>();

    private final Set<String> knownMissing = new HashSet<>();
    private int roomForChanges = MOST_ENTRIES_KEPT;
    private int surveyedThrough = -1;
    private @Nullable SourceHead laterHead;

    /** @param turns oldest first */
    Survivors(Workers workers, ObjectStore store, String layout, List<Turn> turns) {
        this.workers = workers;
        this.store = store;
        this.layout = layout;
        this.turns = List.copyOf(turns);
    }

    /** The source's cleanup may have gone on since the last survey. */
    void lookAgain(SourceHead now) {
        laterHead = now;
        surveyedThrough = -1;
    }

    boolean hasExpired(int place) {
        return laterHead != null && !laterHead.has(turns.get(place).snapshot().id());
    }

    /** Ask in order. */
    Optional<String> missingFileOf(int place) {
        if (place > surveyedThrough) {
            surveyFrom(place);
        }
        return Optional.ofNullable(lacks.get(place));
    }

    private void surveyFrom(int first) {
        Map<String, Integer> addedAt = new TreeMap<>();
        Set<String> met = new HashSet<>();
        int place = first;
        for (int steps = 1; steps > 0 && place < turns.size() - 1; ) {
            List<Difference> changes = changes(place, Math.min(turns.size() - 1, place + steps));
            steps = changes.isEmpty() ? steps / 2 : place == first ? MOST_STEPS : Math.min(MOST_STEPS, 2 * steps);
            knownMissing.addAll(missingIn(changes));
            workers.noteProgress().run();
            for (Difference change : changes) {
                place++;
                for (SourceFile file : change.removed()) {
                    if (addedAt.remove(file.location()) instanceof Integer added) {
                        noteLack(added, place, file.location());
                    } else if (knownMissing.contains(file.location()) && met.add(file.location())) {
                        noteLack(first, place, file.location());
                    }
                }
                for (SourceFile file : change.added()) {
                    if (knownMissing.contains(file.location())) {
                        addedAt.putIfAbsent(file.location(), place);
                        met.add(file.location());
                    }
                }
            }
        }
        surveyedThrough = place;
        addedAt.forEach((location, added) -> noteLack(added, surveyedThrough + 1, location));
    }

    private void noteLack(int from, int to, String location) {
        for (int place = from; place < to; place++) {
            lacks.putIfAbsent(place, location);
        }
    }

    private List<Difference> changes(int from, int to) {
        List<Difference> known = IntStream.range(from, to)
                .takeWhile(knownChanges::containsKey)
                .mapToObj(knownChanges::get)
                .toList();
        if (!known.isEmpty()) {
            return known;
        }
        List<Difference> read = readChanges(from, to);
        for (int step = 0; step < read.size() && read.get(step).size() <= roomForChanges; step++) {
            roomForChanges -= read.get(step).size();
            knownChanges.put(from + step, read.get(step));
        }
        return read;
    }

    private List<Difference> readChanges(int from, int to) {
        try {
            return workers.run(
                            new FindChanges(
                                    layout,
                                    turns.subList(from, to + 1).stream()
                                            .map(Turn::snapshot)
                                            .toList()),
                            true)
                    .list();
        } catch (TidemarkException e) {
            if (!Mirror.mayLast(e)) {
                throw e;
            }
            return List.of();
        }
    }

    private Set<String> missingIn(List<Difference> changes) {
        List<String> locations = changes.stream()
                .flatMap(change -> Stream.concat(change.added().stream(), change.removed().stream()))
                .map(SourceFile::location)
                .filter(location -> Locations.isUri(location) && !knownMissing.contains(location))
                .distinct()
                .toList();
        return workers
                .scheduler()
                .map(
                        locations,
                        LOOKS_AT_ONCE,
                        location -> Optional.of(location).filter(_ -> Presence.of(store, location) == Presence.MISSING))
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
    }
}
