package io.tidemark.engine.settling;

import io.tidemark.engine.job.Groups;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one pass of a round of settling does, worked out from a state alone. With a record-key index that takes time in step with the new files.
 *
 * @param columns those of the keys
 * @param keys of each of the window's parts
 * @param sifted the ids of the files whose keys must be read
 * @param behind those that would have to be, and cannot
 */
record RoundPlan(
        WriteWindow window,
        List<Column> columns,
        List<PartKeys> keys,
        @Nullable Index index,
        List<Long> sifted,
        List<Long> behind) {
    /** Every task of a round names all its parts. */
    private static final int MOST_PARTS = 20_000;

    /** The passes of a round. An own table has one. */
    static List<RoundPlan> of(TableState state, long through, Predicate<DataFile> readable, Predicate<Index> fit) {
        return state.following() == null
                ? List.of(ofWrites(state, through, readable))
                : new SourceRound(state, through).plans(readable, fit);
    }

    private static RoundPlan ofWrites(TableState state, long through, Predicate<DataFile> readable) {
        Tail tail = state.tail();
        DeleteLog log = tail.log();
        Predicate<DataFile> unsettled =
                file -> !tail.between(log.settledThrough(file), Math.min(through, file.removedAt() - 1))
                        .isEmpty();
        Index index = IndexShare.usable(state);
        Map<Boolean, List<Long>> uncovered = (index == null
                        ? state.retainedFiles(FileQuery.ANY)
                        : retained(state, index.coverage().debt()))
                .filter(file -> unsettled.test(file) && !isNewCommits(tail, file))
                .collect(Collectors.groupingBy(readable::test, Collectors.mapping(DataFile::id, Collectors.toList())));
        List<Long> behind = uncovered.getOrDefault(false, List.of());

        List<DataFile> newFiles = addedAfter(state, log.through());
        Map<Long, Long> exceptions = new TreeMap<>();
        Stream.concat(
                        retained(state, log.behind().keySet()),
                        newFiles.stream().filter(file -> !isNewCommits(tail, file)))
                .forEach(file -> exceptions.put(file.id(), log.settledThrough(file)));
        behind.forEach(id -> exceptions.put(id, WriteWindow.NO_WRITE_APPLIES));

        long firstNewFile = newFiles.isEmpty()
                ? state.files().nextId()
                : newFiles.getFirst().id();
        List<PartKeys> parts = tail.keysBetween(exceptions.values().stream().reduce(log.through(), Math::min), through);
        return new RoundPlan(
                new WriteWindow(
                        state.paths(),
                        place(parts, newFiles, firstNewFile),
                        log.through(),
                        firstNewFile,
                        exceptions,
                        null),
                state.schema().keyColumns(),
                parts,
                index,
                uncovered.getOrDefault(true, List.of()),
                behind);
    }

    /** Null if the index has the hashes of whole keys, or if there is none. */
    @Nullable
    KeyPart hashed() {
        return window.source() == null || index == null
                ? null
                : KeyPart.of(columns, index.spec().terms())
                        .filter(part -> !part.isWhole())
                        .orElse(null);
    }

    /** A source's deletes kill no rows of their own. */
    boolean hasWork() {
        return !keys.isEmpty() && (window.source() == null || index != null || !sifted.isEmpty());
    }

    long keyCount() {
        return keys.stream().mapToLong(part -> part.keys().count()).sum();
    }

    /** The window's keys, in consecutive groups of about this many. */
    List<List<ShuffleKeys.Stretch>> stretches(int keysPerTask, long partsPerTask) {
        List<ShuffleKeys.Stretch> all = new ArrayList<>();
        for (int number = 0; number < keys.size(); number++) {
            KeysRef set = keys.get(number).keys();
            for (int from = 0; from < set.count(); from += keysPerTask) {
                all.add(new ShuffleKeys.Stretch(
                        number,
                        window.parts().get(number),
                        set,
                        from,
                        Math.min(set.count(), from + keysPerTask),
                        keys.get(number).ignored()));
            }
        }
        return Groups.packed(
                all, stretch -> Math.max((double) (stretch.to() - stretch.from()) / keysPerTask, 1.0 / partsPerTask));
    }

    /** Such a file has exactly the keys of its part, so it is settled without being read. */
    private static boolean isNewCommits(Tail tail, DataFile file) {
        return file.addedAt() > tail.log().through() && tail.commits().containsKey(file.addedAt());
    }

    static Stream<DataFile> retained(TableState state, Set<Long> ids) {
        return ids.stream().filter(state::retains).map(id -> Objects.requireNonNull(state.file(id)));
    }

    private static List<DataFile> addedAfter(TableState state, long instant) {
        return state.files()
                .addedAfter(instant)
                .map(file -> Objects.requireNonNull(state.file(file.id())))
                .toList();
    }

    /** Ids ascend with the instant and the part. */
    private static List<WriteWindow.Part> place(List<PartKeys> parts, List<DataFile> newFiles, long firstNewFile) {
        List<WriteWindow.Part> placed = new ArrayList<>();
        int next = 0;
        for (PartKeys part : parts) {
            while (next < newFiles.size() && newFiles.get(next).compareWith(part) < 0) {
                next++;
            }
            boolean rows = next < newFiles.size() && newFiles.get(next).compareWith(part) == 0;
            long afterEarlier =
                    next == 0 ? firstNewFile : newFiles.get(next - 1).id() + 1;
            placed.add(new WriteWindow.Part(
                    part.instant(), rows ? newFiles.get(next).id() : afterEarlier, rows));
        }
        return placed;
    }

    /** The instant through which the next round goes. That takes at least one commit. */
    static long reach(TableState state, long mostKeys) {
        long settled = state.tail().log().through();
        long keys = 0;
        int commits = 0;
        int parts = 0;
        for (TailCommit commit : state.tail().between(settled, state.instant())) {
            keys += commit.keyCount();
            parts += commit.parts().size();
            if (++commits > 1 && (Math.max(commits, parts) > MOST_PARTS || keys > mostKeys)) {
                return commit.instant() - 1;
            }
        }
        return state.instant();
    }
}
