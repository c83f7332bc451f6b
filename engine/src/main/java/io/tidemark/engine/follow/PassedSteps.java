package io.tidemark.engine.follow;

import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a snapshot keep the name that reads gave it, though the follower cannot take their steps, as when the source has expired those. For
 * that its new files must come in the reads' order, which is by their commits, and within one by their locations.
 *
 * @param before the snapshot that the turn follows; null for a table's first
 * @param ways tell that order if the source does not
 */
record PassedSteps(
        SourceHead head,
        SourceReader reader,
        @Nullable SourceSnapshot before,
        Turn turn,
        Function<SnapshotInstants.Next, Optional<NameClaims.Way>> ways) {
    /** @param turn with the reads' name only if the files have their order */
    record Ordered(Turn turn, List<SourceFile> files) {}

    /** Whether reads may have given the turn a name by other steps, and would have got the same values. */
    boolean mayBeNamed() {
        return turn.distance() == SnapshotInstants.ANEW
                && before != null
                && head.sequenceOf(before) > 0
                && commits() > 0
                && commits() <= SnapshotInstants.REACH
                && head.bindsAsAt(before)
                && !head.mayHaveDroppedFiles(before);
    }

    /** @param added the entries that the snapshot before lacks */
    Ordered order(List<SourceFile> added) {
        if (before == null || !mayBeNamed()) {
            return new Ordered(turn, added);
        }
        List<SourceFile> data = added.stream().filter(SourceFile::holdsRows).toList();
        boolean oneCommit =
                data.size() <= 1 || commits() == 1 || turn.snapshot().parentId() == before.id();
        Map<String, Long> commitOf = oneCommit
                ? Map.of()
                : reader.addedAfter(head.sequenceOf(before), turn.snapshot().listing());
        if (!oneCommit && !data.stream().map(SourceFile::location).allMatch(commitOf::containsKey)) {
            commitOf = new HashMap<>();
            Optional<NameClaims.Way> way = wayOfReads();
            for (SourceFile file : data) {
                if (!(way.flatMap(found -> found.stepOf(file.location())).orElse(null) instanceof Long step)) {
                    return new Ordered(turn, added);
                }
                commitOf.put(file.location(), step);
            }
        }
        return new Ordered(named(), inOrder(added, commitOf));
    }

    private Optional<NameClaims.Way> wayOfReads() {
        return ways.apply(named().next());
    }

    private Turn named() {
        return turn.passing(Math.toIntExact(commits()));
    }

    /** For files that come one by one. If there are more than {@code most}, and than a read has held, they are passed on as they are. */
    NewFiles newFiles(long most, Consumer<SourceFile> taker) {
        return new NewFiles(mayBeNamed() ? most : 0, taker);
    }

    final class NewFiles {
        private long most;
        private final Consumer<SourceFile> taker;
        private final List<SourceFile> held = new ArrayList<>();
        private long count;
        private boolean askedReads;

        private NewFiles(long most, Consumer<SourceFile> taker) {
            this.most = most;
            this.taker = taker;
        }

        void add(SourceFile file) {
            held.add(file);
            if (count == most && !askedReads && mayBeNamed()) {
                askedReads = true;
                // Those are only data files, and a file may have a vector.
                most += 2L * wayOfReads().map(way -> way.nameByFile().size()).orElse(0);
            }
            if (++count > most) {
                held.forEach(taker);
                held.clear();
            }
        }

        Turn finish() {
            Ordered ordered = count > most ? new Ordered(turn, held) : order(held);
            ordered.files.forEach(taker);
            return ordered.turn;
        }
    }

    /** The order of one commit. */
    static Difference inOrder(Difference step) {
        return step.adding(inOrder(step.added(), Map.of()));
    }

    private static List<SourceFile> inOrder(List<SourceFile> added, Map<String, Long> commitOf) {
        return Stream.concat(
                        added.stream()
                                .filter(SourceFile::holdsRows)
                                .sorted(Comparator.comparingLong(
                                                (SourceFile file) -> commitOf.getOrDefault(file.location(), 0L))
                                        .thenComparing(SourceFile::location)),
                        added.stream().filter(file -> !file.holdsRows()))
                .toList();
    }

    private long commits() {
        return before == null ? 0 : head.sequenceOf(turn.snapshot()) - head.sequenceOf(before);
    }
}
