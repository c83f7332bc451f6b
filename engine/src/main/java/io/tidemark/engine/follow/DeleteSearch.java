package io.tidemark.engine.follow;

import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.source.DeleteRule;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.vector.AddressRanges;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out which data files some of a round's delete files may touch, and divides them among tasks.
 *
 * @param complete the round has all of its snapshot's deletes, so any file with dead rows may have lost some
 */
record DeleteSearch(Term term, Workers workers, String layout, DeleteRule rule, Round round, boolean complete) {
    private static final int DELETE_FILES_PER_TASK = 64;
    private static final int FILES_PER_TASK = 256;

    /** A delete log of up to this many is read to find its files. */
    private static final int MOST_LOGGED_TO_READ = 1 << 22;

    /** The targets of one task, and the deletions that apply to them. */
    record Share(List<Deletion> deletions, List<Target> targets, long rowsToRead) {
        List<DataFile> files() {
            return targets.stream().map(Target::file).toList();
        }
    }

    /** Whether the table may have dead rows that the snapshot does not. */
    boolean compares() {
        return complete && !round.before().snapshots().isEmpty() && !Following.lacksDeletes(round.before());
    }

    /** Whether the round needs no pin and no task. */
    boolean isNeedless() {
        return round.deletions().isEmpty()
                && !(compares()
                        && (round.before()
                                        .filesAt(round.before().instant(), FileTrait.WITH_VECTOR)
                                        .findAny()
                                        .isPresent()
                                || !round.before().tail().log().runs().isEmpty()
                                || !round.before().tail().commits().isEmpty()));
    }

    /** @param pinned has the vectors to go by, since folding may have replaced those that the round began with */
    List<Share> divide(List<Deletion> deletions, TableState pinned) {
        Map<Long, List<Deletion>> byPosition = byPosition(deletions.stream()
                .filter(deletion -> deletion.file().deletesByPosition())
                .toList());
        List<Deletion> equalities = deletions.stream()
                .filter(deletion -> deletion.file().deletesByEquality())
                .toList();
        Map<Optional<String>, List<Deletion>> byPartition = equalities.stream()
                .collect(Collectors.groupingBy(deletion -> Optional.ofNullable(deletion.partition())));
        Set<Long> scanned = round.reachedBy(equalities, rule).collect(Collectors.toSet());

        Set<Long> ids = new TreeSet<>(byPosition.keySet());
        ids.addAll(scanned);
        if (compares()) {
            withDeadRows(pinned).filter(id -> !round.removes(id)).forEach(ids::add);
        }
        List<Target> targets = ids.stream()
                .map(id -> pinned.file(id) instanceof DataFile file
                        ? round.target(id).with(file)
                        : round.target(id))
                .sorted(Comparator.comparing(target -> target.provenance().partition()))
                .toList();
        ToLongFunction<Target> rowsToRead =
                target -> scanned.contains(target.file().id()) ? target.file().rows() : 0;
        return Groups.packed(
                        targets,
                        target -> Math.max(
                                (double) rowsToRead.applyAsLong(target)
                                        / term.settings().taskRows(),
                                1.0 / FILES_PER_TASK))
                .stream()
                .map(group -> new Share(
                        deletionsOf(group, byPosition, byPartition),
                        group,
                        group.stream().mapToLong(rowsToRead).sum()))
                .toList();
    }

    /** Whether their tasks take only moments. */
    boolean areSmall(List<Share> shares) {
        return shares.size() == 1
                && shares.getFirst().rowsToRead() <= fewRows()
                && shares.getFirst().deletions().stream()
                                .mapToLong(deletion -> deletion.file().rows())
                                .sum()
                        <= fewRows();
    }

    long fewRows() {
        return fewRows(term);
    }

    static long fewRows(Term term) {
        return 2 * term.settings().smallRunRows();
    }

    /** The ids of the files of the latest instant that may have some. */
    private Stream<Long> withDeadRows(TableState state) {
        // The files of a lost shard are all being taken in afresh.
        List<DeleteLogShard> shards = state.tail().log().shards().stream()
                .filter(shard -> state.retainedFiles(Address.fileId(shard.first()), Address.fileId(shard.last()) + 1)
                        .anyMatch(file -> !file.removed() && !round.removes(file.id())))
                .toList();
        if (!state.tail().commits().isEmpty()
                || shards.stream().mapToLong(DeleteLogShard::deletes).sum() > MOST_LOGGED_TO_READ) {
            return state.filesAt(state.instant()).map(DataFile::id);
        }
        Set<Long> logged = new HashSet<>();
        for (Supplier<DigestRows> stretch : Readers.of(term.node())
                .deletes()
                .inStretches(shards, AddressRanges.of(0, Long.MAX_VALUE), MOST_LOGGED_TO_READ / 16)) {
            DigestRows deletes = stretch.get();
            IntStream.range(0, deletes.size()).forEach(delete -> logged.add(Address.fileId(deletes.key(delete))));
        }
        return Stream.concat(
                state.filesAt(state.instant(), FileTrait.WITH_VECTOR).map(DataFile::id),
                logged.stream().filter(id -> state.provenanceOf(id) != null));
    }

    private Map<Long, List<Deletion>> byPosition(List<Deletion> deletions) {
        List<SourceFile> vague = deletions.stream()
                .map(Deletion::file)
                .filter(file -> file.referenced() == null)
                .toList();
        Iterator<List<String>> listed = workers
                .runAll(
                        Groups.ofSize(vague, DELETE_FILES_PER_TASK).stream()
                                .map(files -> new ListTargets(layout, files))
                                .toList(),
                        vague.size() <= DELETE_FILES_PER_TASK)
                .stream()
                .flatMap(locations -> locations.list().stream())
                .iterator();
        Map<Long, List<Deletion>> byFile = new TreeMap<>();
        for (Deletion deletion : deletions) {
            List<String> names = deletion.file().referenced() instanceof String one ? List.of(one) : listed.next();
            names.stream()
                    .flatMap(name -> round.targetsOf(deletion, name, rule))
                    .forEach(target -> byFile.computeIfAbsent(target.file().id(), _ -> new ArrayList<>())
                            .add(deletion));
        }
        return byFile;
    }

    private List<Deletion> deletionsOf(
            List<Target> targets,
            Map<Long, List<Deletion>> byPosition,
            Map<Optional<String>, List<Deletion>> byPartition) {
        Stream<Deletion> positions = targets.stream()
                .flatMap(target -> byPosition.getOrDefault(target.file().id(), List.of()).stream());
        Stream<Deletion> equalities = Stream.concat(
                        Stream.of(Optional.<String>empty()),
                        targets.stream()
                                .map(target -> Optional.of(target.provenance().partition())))
                .distinct()
                .flatMap(partition -> byPartition.getOrDefault(partition, List.of()).stream())
                .filter(deletion -> targets.stream().anyMatch(target -> deletion.appliesTo(target, rule)));
        return Stream.concat(positions, equalities).distinct().toList();
    }
}
