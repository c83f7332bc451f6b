package io.tidemark.engine.settling;

import io.tidemark.engine.cluster.dispatch.TaskGroup;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.Rounds;
import io.tidemark.engine.job.SetAside;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.tail.KeyPack;
import io.tidemark.timeline.change.KeysPacked;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.TailPack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Has the tail's small key sets copied into {@link KeyPack}s, so that each is read once and not by every worker. */
public final class Packing {
    private static final long MAX_BYTES = 96 << 20;
    /** A pack with less than this share of a full one's parts saves too little. */
    private static final int LEAST_SHARE = 16;
    /** A round of settling waits for the turn that is running. */
    private static final int MOST_PACKS_PER_TURN = 8;

    private final Term term;
    private final Rounds turns;
    private final SetAside unreadable;
    /** No pack may reach across the end of a round, or neither round could use it. */
    private volatile long roundEnd;

    public Packing(Term term) {
        this.term = term;
        this.turns = new Rounds(term, Duration.ZERO);
        this.unreadable = new SetAside(term.scheduler());
    }

    /** Writes the packs that are full. */
    public void keepUp() {
        unreadable.watch(() -> {
            if (!nextTurn().isEmpty()) {
                turns.run(() -> write(nextTurn(), Effort.BACKGROUND));
            }
        });
    }

    /** Chooses the end of a round, packs what comes before it, and returns it. */
    long closeRound(ToLongFunction<TableState> chooseEnd, Effort effort) {
        TableState before = term.state();
        long early = chooseEnd.applyAsLong(before);
        // A round that is behind finds its packs made, and the running turn has only later commits.
        if (before.tail().packedIn(early, early)
                && wantedBy(before.tail(), early).isEmpty()) {
            roundEnd = early;
            return early;
        }
        return turns.call(() -> {
            TableState state = term.state();
            long end = chooseEnd.applyAsLong(state);
            roundEnd = end;
            write(wantedBy(state.tail(), end), effort);
            return end;
        });
    }

    private List<List<TailCommit>> wantedBy(Tail tail, long end) {
        return worthwhile(candidates(tail, tail.settledThrough(), end));
    }

    private List<List<TailCommit>> nextTurn() {
        return fullPacks().stream()
                .filter(group -> group.stream()
                        .flatMap(commit -> commit.parts().stream())
                        .noneMatch(keys -> unreadable.has(keys.slice().location())))
                .limit(MOST_PACKS_PER_TURN)
                .toList();
    }

    private List<List<TailCommit>> fullPacks() {
        Tail tail = term.state().tail();
        long after = Math.max(roundEnd, Math.max(tail.settledThrough(), tail.begunThrough()));
        List<List<TailCommit>> all = candidates(tail, after, Long.MAX_VALUE);
        return all.isEmpty() ? all : worthwhile(all.subList(0, all.size() - 1));
    }

    /** The commits that have no pack, in consecutive groups that fit one. */
    private List<List<TailCommit>> candidates(Tail tail, long after, long through) {
        List<List<TailCommit>> groups = new ArrayList<>();
        long done = after;
        for (TailPack pack : tail.packs().values()) {
            groups.addAll(divide(tail, done, Math.min(through, pack.first() - 1)));
            done = Math.max(done, pack.last());
        }
        groups.addAll(divide(tail, done, through));
        return groups;
    }

    private List<List<TailCommit>> divide(Tail tail, long after, long through) {
        return Groups.packed(
                List.copyOf(tail.between(after, through)),
                commit -> Math.max(
                        size(commit),
                        (double) commit.parts().size() / term.settings().packParts()));
    }

    private List<List<TailCommit>> worthwhile(List<List<TailCommit>> groups) {
        long leastParts = Math.max(2, term.settings().packParts() / LEAST_SHARE);
        return groups.stream()
                .filter(group ->
                        size(group.getFirst()) <= 1 && TailCommit.partsOf(group).size() >= leastParts)
                .toList();
    }

    /** As a share of the largest pack. */
    private static double size(TailCommit commit) {
        long bytes =
                commit.parts().stream().mapToLong(keys -> keys.slice().length()).sum();
        return Math.max((double) commit.keyCount() / KeyPack.MAX_KEYS, (double) bytes / MAX_BYTES);
    }

    private void write(List<List<TailCommit>> groups, Effort effort) {
        if (groups.isEmpty()) {
            return;
        }
        try (Job job = Job.pinned(term, Pin.Kind.PACK, effort.patience())) {
            TaskGroup tasks = new TaskGroup(Lane.UPKEEP, true);
            job.awaitAll(groups.stream()
                    // A first import empties the tail, and cleanup may have taken those keys before this pin.
                    .filter(group -> job.snapshot()
                            .tail()
                            .commits()
                            .containsKey(group.getFirst().instant()))
                    .map(group -> job.run(new PackKeys(TailCommit.partsOf(group), job.output()), tasks)
                            .thenCompose(location -> job.record(new KeysPacked(
                                    job.pin(),
                                    new TailPack(
                                            group.getFirst().instant(),
                                            group.getLast().instant(),
                                            location)))))
                    .toList());
        }
    }
}
