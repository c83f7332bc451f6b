package io.tidemark.engine.compaction;

import io.tidemark.engine.Settings;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.schema.Partition;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileDeletes;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses one round's rewrites. It takes only settled files, so compaction never reads the tail. A background round has
 * a budget, and spends it on the most useful work first.
 */
public record CompactionPlan(TableState state, Settings settings, Effort effort, long nowMillis) {
    private static final int SMALL_FRACTION = 8;
    private static final int MOST_INPUTS = 1024;

    /** The budget, in full output files. A backlog is worked off over several. */
    private static final int OUTPUTS_PER_SLOT = 8;

    /** Erasure has a deadline, so a steady stream of small files must not use up the whole budget. */
    private static final double SHARE_KEPT_FOR_ERASURE = 0.25;

    /** The files from one id up to another. */
    record Stretch(long fromId, long toId) {
        static final Stretch ALL = new Stretch(0, Long.MAX_VALUE);
    }

    /** The longest from this id on whose candidates fit the heap. */
    Stretch stretchFrom(long fromId) {
        return new Stretch(
                fromId,
                liveIn(new Stretch(fromId, Long.MAX_VALUE), candidates().or(FileQuery.with(FileTrait.WITH_VECTOR)))
                        .skip(state.filesPerStep())
                        .mapToLong(DataFile::id)
                        .findFirst()
                        .orElse(Long.MAX_VALUE));
    }

    private Stream<DataFile> liveIn(Stretch stretch, FileQuery query) {
        return state.retainedFiles(stretch.fromId, stretch.toId, query.and(FileQuery.without(FileTrait.REMOVED)));
    }

    private FileQuery joinable() {
        FileQuery wanted = state.schema().partitioned()
                ? smallFiles(settings).or(FileQuery.without(FileTrait.IN_ONE_PARTITION))
                : smallFiles(settings);
        return effort == Effort.REQUESTED
                ? wanted
                : FileQuery.with(FileTrait.NOT_IMPORTED).and(wanted);
    }

    /** Beside those that are due for erasure. */
    private FileQuery candidates() {
        return effort == Effort.PURGE
                ? FileQuery.ANY
                : joinable()
                        .or(FileQuery.withDeletes(file -> (effort == Effort.REQUESTED || !file.imported())
                                && wasteful(file.deadRows(), file.rows())));
    }

    /** Groups of files of one partition, each to become one, and groups of files that have none. A background round looks at no more of them than fit the heap. */
    List<List<DataFile>> choose(Stretch stretch, Predicate<DataFile> readable, Predicate<DataFile> misread, int slots) {
        FileQuery joinable = joinable();
        long most = effort == Effort.BACKGROUND ? state.filesPerStep() : Long.MAX_VALUE;
        Predicate<DataFile> ready = file -> state.tail().isLevelWithLog(file) && readable.test(file);
        Set<Long> due = dueForErasure(stretch, ready, most);
        Predicate<DataFile> erased = file -> due.contains(file.id());
        Predicate<DataFile> worthItAlone =
                erased.or(misread).or(file -> movable(file) && (wasteful(file) || unsorted(file)));
        Predicate<DataFile> hasCompany = inCompany(stretch);
        Stream<DataFile> others = liveIn(stretch, candidates())
                .filter(file -> file.vector() != null || joinable.test().test(file) || misread.test(file))
                .filter(ready.and(erased.negate()))
                .filter(worthItAlone.or(file -> movable(file) && small(file, settings) && hasCompany.test(file)))
                .limit(most);
        Map<Boolean, List<List<DataFile>>> byErasure = Stream.concat(
                        due.stream().map(id -> Objects.requireNonNull(state.file(id))), others)
                .sorted(Comparator.comparingLong(DataFile::id))
                .collect(Collectors.groupingBy(
                        file -> Optional.ofNullable(file.partition()), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(chosen -> Groups.packed(chosen, this::cost).stream())
                .filter(group -> group.size() > 1 || worthItAlone.test(group.getFirst()))
                .sorted(Comparator.comparingDouble(this::gainPerCost).reversed())
                .collect(Collectors.groupingBy(group -> group.stream().anyMatch(erased)));
        List<List<DataFile>> erasures = byErasure.getOrDefault(true, List.of()).stream()
                .sorted(Comparator.comparingLong(
                        group -> group.stream().mapToLong(this::deadline).min().orElseThrow()))
                .toList();
        double budget = effort == Effort.BACKGROUND ? (double) OUTPUTS_PER_SLOT * slots : Double.POSITIVE_INFINITY;
        double kept = Math.min(budget * SHARE_KEPT_FOR_ERASURE, costOf(erasures));
        List<List<DataFile>> useful = within(byErasure.getOrDefault(false, List.of()), budget - kept);
        return Stream.concat(useful.stream(), within(erasures, budget - costOf(useful)).stream())
                .toList();
    }

    /** Each partition may end in a small file for good, and those must not fill a round's share of the heap. */
    private Predicate<DataFile> inCompany(Stretch stretch) {
        if (!state.schema().partitioned()) {
            return _ -> true;
        }
        Map<Optional<Partition>, Long> counts = liveIn(stretch, candidates().or(FileQuery.with(FileTrait.WITH_VECTOR)))
                .collect(Collectors.groupingBy(file -> Optional.ofNullable(file.partition()), Collectors.counting()));
        return file -> counts.getOrDefault(Optional.ofNullable(file.partition()), 0L) > 1;
    }

    private boolean unsorted(DataFile file) {
        return state.schema().partitioned() && file.partition() == null;
    }

    /** Whether compaction will soon join it to others by itself. */
    public static boolean joinable(DataFile file, Settings settings) {
        return !file.imported() && small(file, settings);
    }

    /**
     * A file is rewritten as late as its deadline allows, at a pace of the whole table in one period. Files whose rows
     * died together are then spread over the period, and no file is rewritten earlier than those behind it demand.
     */
    private Set<Long> dueForErasure(Stretch stretch, Predicate<DataFile> ready, long most) {
        record Waiting(long id, long deadline, long bytes) {}
        Retention retention = state.header().retention();
        double millisPerByte = retention.eraseSeconds()
                * 1000.0
                / Math.max(1, state.files().live().bytes());
        Predicate<FileDeletes> erasable =
                file -> effort == Effort.PURGE || !(file.imported() && retention.keepsImports());
        ToLongFunction<FileDeletes> deadline = file -> retention.erasureDeadline(file.sinceMillis(), nowMillis);
        TreeMap<Long, Long> bytesByDeadline = state.files()
                .liveDeletes(erasable)
                .collect(Collectors.groupingBy(
                        deadline::applyAsLong, TreeMap::new, Collectors.summingLong(FileDeletes::bytes)));
        double latest = Double.POSITIVE_INFINITY;
        // The files of a deadline are not decoded if all of them can wait.
        while (effort != Effort.PURGE
                && bytesByDeadline.lastEntry() instanceof Map.Entry<Long, Long> last
                && Math.min(latest, last.getKey()) - last.getValue() * millisPerByte > nowMillis) {
            latest = Math.min(latest, last.getKey()) - last.getValue() * millisPerByte;
            bytesByDeadline.pollLastEntry();
        }
        if (bytesByDeadline.isEmpty()) {
            return Set.of();
        }
        long lastInDoubt = bytesByDeadline.lastKey();
        List<Waiting> lastFirst = liveIn(
                        stretch, FileQuery.withDeletes(erasable.and(file -> deadline.applyAsLong(file) <= lastInDoubt)))
                .filter(ready)
                .map(file ->
                        new Waiting(file.id(), deadline(file), file.source().size()))
                .sorted(Comparator.comparingLong(Waiting::deadline))
                .toList()
                .reversed();
        List<Long> due = new ArrayList<>();
        for (Waiting file : lastFirst) {
            latest = Math.min(latest, file.deadline());
            if (effort == Effort.PURGE || latest <= nowMillis) {
                due.add(file.id());
            }
            latest -= file.bytes() * millisPerByte;
        }
        return due.reversed().stream().limit(most).collect(Collectors.toSet());
    }

    private long deadline(DataFile file) {
        return file.vector() instanceof VectorRef vector
                ? state.header().retention().erasureDeadline(vector.sinceMillis(), nowMillis)
                : Long.MAX_VALUE;
    }

    private boolean movable(DataFile file) {
        return effort == Effort.REQUESTED || !file.imported();
    }

    private boolean wasteful(DataFile file) {
        return wasteful(file.deadRows(), file.rows())
                || (effort == Effort.REQUESTED && file.vector() != null && small(file, settings));
    }

    private static boolean wasteful(int deadRows, int rows) {
        return deadRows * 4L >= rows;
    }

    /** A scan saves a file's requests for each input but one, and a full file's worth of dead rows counts as one more, as does sorting rows into their partitions. */
    private double gainPerCost(List<DataFile> group) {
        double dead = group.stream()
                .mapToDouble(file -> share(file, settings) * file.deadRows() / file.rows())
                .sum();
        return (group.size() - (unsorted(group.getFirst()) ? 0 : 1) + dead)
                / group.stream().mapToDouble(this::cost).sum();
    }

    private List<List<DataFile>> within(List<List<DataFile>> groups, double budget) {
        int count = 0;
        for (double spent = 0; count < groups.size() && spent < budget; count++) {
            spent += costOf(groups.subList(count, count + 1));
        }
        return groups.subList(0, count);
    }

    private double costOf(List<List<DataFile>> groups) {
        return groups.stream().flatMap(List::stream).mapToDouble(this::cost).sum();
    }

    private double cost(DataFile file) {
        return Math.max(share(file, settings), 1.0 / MOST_INPUTS);
    }

    static FileQuery smallFiles(Settings settings) {
        return FileQuery.smallerThan(
                Math.ceilDiv(settings.fileRows(), SMALL_FRACTION), Math.ceilDiv(settings.fileBytes(), SMALL_FRACTION));
    }

    private static boolean small(DataFile file, Settings settings) {
        return share(file, settings) * SMALL_FRACTION < 1;
    }

    /** Of a full output file. */
    private static double share(DataFile file, Settings settings) {
        return Math.max(
                (double) file.rows() / settings.fileRows(),
                (double) file.source().size() / settings.fileBytes());
    }
}
