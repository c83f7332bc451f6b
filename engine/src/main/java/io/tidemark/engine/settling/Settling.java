package io.tidemark.engine.settling;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.build.IndexTasks;
import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.job.UnreadableFiles;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.tail.KeyGroup;
import io.tidemark.timeline.change.Settled;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Turns the tail's keys into deletion vectors. */
public final class Settling {
    /** Every task of a round names all its commits. */
    private static final int MOST_COMMITS = 20_000;

    /** A round that begins late takes more keys, because its cost is mostly that of passing over the table. */
    private static final double MOST_KEYS_PER_USUAL = 1.5;

    private final Term term;
    private final Packing packing;
    private final UnreadableFiles unreadable;
    private volatile boolean metDamage;

    public Settling(Term term, Packing packing, UnreadableFiles unreadable) {
        this.term = term;
        this.packing = packing;
        this.unreadable = unreadable;
    }

    /** Settles the commits up to the present, in as many rounds as their keys need. */
    public void catchUp(Effort effort) {
        long goal = term.state().instant();
        if (!term.state().tail().behind().isEmpty()) {
            round(effort);
        }
        while (term.state().tail().unsettledBy(goal)) {
            round(effort);
        }
    }

    /** Finishes the round that a takeover or a failure has cut short, or else makes a new one. */
    public void round(Effort effort) {
        metDamage = false;
        try {
            unreadable.passOver(() -> runRound(effort));
        } catch (DamagedObjectException damage) {
            metDamage = true;
            throw damage;
        }
    }

    /** Whether the last round failed in a way that repeating it at once will not mend. */
    public boolean metDamage() {
        return metDamage;
    }

    private void runRound(Effort effort) {
        Tail tail = term.state().tail();
        long through = tail.inRound() ? tail.begunThrough() : packing.closeRound(this::reach, effort);
        try (Job job = Job.pinned(term, Pin.Kind.SETTLE, effort.patience())) {
            TableState snapshot = job.snapshot();
            // A removed file is read only at instants before its removal.
            List<DataFile> files = snapshot.retainedFiles()
                    .filter(file -> !snapshot.tail()
                            .between(file.settledThrough(), Math.min(through, file.removedAt() - 1))
                            .isEmpty())
                    .toList();
            List<KeyGroup> keys = snapshot.tail().keysBetween(0, through);
            TaskGroup tasks = new TaskGroup(Lane.UPKEEP);
            Map<Long, int[]> suspects = new SuspectSearch(term, job, tasks, keys)
                    .narrow(files, files.stream().anyMatch(unreadable::has));
            // The record-key index can vouch for a file that cannot be read.
            Map<Boolean, List<DataFile>> behind = files.stream()
                    .collect(Collectors.groupingBy(file -> unreadable.has(file)
                            && !(suspects.get(file.id()) instanceof int[] few && few.length == 0)));
            job.awaitAll(divide(behind.getOrDefault(false, List.of()), suspects).stream()
                    .map(group -> job.run(
                                    new SettleFiles(
                                            snapshot.schema(), keys, group, among(group, suspects), job.output()),
                                    tasks)
                            .thenCompose(vectors -> job.record(new VectorsGrown(
                                    job.pin(),
                                    through,
                                    group.stream().map(DataFile::id).toList(),
                                    vectors.byFile()))))
                    .toList());
            job.await(job.record(new Settled(
                    job.pin(),
                    through,
                    behind.getOrDefault(true, List.of()).stream()
                            .map(DataFile::id)
                            .toList())));
        }
    }

    /** The files that need reading, in groups of about equal work. */
    private List<List<DataFile>> divide(List<DataFile> files, Map<Long, int[]> suspects) {
        ToLongFunction<DataFile> work = file -> suspects.get(file.id()) instanceof int[] few
                ? (long) few.length * Suspects.ROWS_PER_FETCH
                : file.rows();
        return Groups.packed(
                files.stream().filter(file -> work.applyAsLong(file) > 0).toList(),
                file -> Math.max(
                        work.applyAsLong(file) / (2.0 * term.settings().taskRows()), 1.0 / IndexTasks.FILES_PER_TASK));
    }

    private static Map<Long, int[]> among(List<DataFile> files, Map<Long, int[]> suspects) {
        return files.stream()
                .map(DataFile::id)
                .filter(suspects::containsKey)
                .collect(Collectors.toMap(id -> id, suspects::get, (first, second) -> first, TreeMap::new));
    }

    /** As far as the workers' memory for keys allows, but at least one commit. It never ends inside a pack. */
    private long reach(TableState state) {
        Tail tail = state.tail();
        double mostKeys = MOST_KEYS_PER_USUAL * term.settings().settleKeys();
        long keys = 0;
        int commits = 0;
        long lastEnd = tail.settledThrough();
        for (TailCommit commit : tail.between(tail.settledThrough(), state.instant())) {
            keys += commit.keyCount();
            if ((++commits > MOST_COMMITS || keys > mostKeys) && lastEnd > tail.settledThrough()) {
                return lastEnd;
            }
            if (!tail.packGoesOnAfter(commit.instant())) {
                lastEnd = commit.instant();
            }
        }
        return state.instant();
    }
}
