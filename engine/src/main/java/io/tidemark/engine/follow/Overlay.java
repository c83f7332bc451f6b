package io.tidemark.engine.follow;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.source.DeleteRule;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.UnrecordedObjects;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Reserve;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives one server's reads the snapshots that a table's log still lacks. It takes the follower's own {@link PlainSteps}, and
 * applies their records to a state that is never stored. It writes only its {@linkplain NameClaims claims}, and needs no worker. Safe to share.
 */
public final class Overlay {
    private static final int STEPS_READ_AT_ONCE = 32;
    private static final long BYTES_PER_FILE = 1000;

    /** For reads that have begun on a state with the step. One that takes longer goes on with the recorded snapshot. */
    private static final Duration KEPT_FOR = Duration.ofSeconds(10);

    /** Instants must stay behind the sequencer's clock too. */
    private static final Duration CLOCK_MARGIN = Duration.ofSeconds(5);

    /** Beyond the reading of its commit. */
    private static final Duration USUAL_WAIT_FOR_A_CLAIM = Duration.ofMillis(150);

    /** @param after the instant of the snapshot before, which stands for all the files that the step finds */
    private record Key(long after, long name, SnapshotInstants.Next to, String layout, Schema schema) {}

    private record Applied(TableState recorded, List<Step> steps, TableState state) {}

    private final NodeContext node;
    private final Scheduler scheduler;
    private final Consumer<ParquetSource> onNewFile;
    private final Consumer<Map<Long, String>> announce;
    private final Supplier<TableState> fresh;
    private final UnrecordedObjects objects = new UnrecordedObjects();

    // Guarded by this.
    private final Map<Key, Step> steps = new LinkedHashMap<>();
    private final Map<Key, CompletableFuture<Boolean>> claims = new HashMap<>();
    private final Heap.Claim memory;
    private volatile @Nullable Applied last;

    /**
     * @param onNewFile is told of each data file that a new step adds
     * @param announce tells the sequencer which names reads are about to use: see {@link ReadsAhead}
     * @param fresh gives the log's latest state
     */
    public Overlay(
            NodeContext node,
            Consumer<ParquetSource> onNewFile,
            Consumer<Map<Long, String>> announce,
            Supplier<TableState> fresh) {
        this.announce = announce;
        this.fresh = fresh;
        this.node = node;
        this.scheduler = node.scheduler();
        this.onNewFile = onNewFile;
        this.memory = scheduler.heap().claim(HeapAccount.UNRECORDED);
    }

    /** If not, a look at the source is of no use to {@link #on}. */
    public static boolean mayServe(TableState recorded) {
        return recorded.header().level() >= SnapshotsFollowed.LEVEL_OF_CLAIMS && Continuity.mayHold(recorded);
    }

    /** For reading the slices that its states name. */
    public ObjectStore beside(ObjectStore store, Supplier<TableState> recorded) {
        return objects.beside(store, () -> standInFor(recorded.get()));
    }

    /**
     * The table as it will be once the follower has reached the head, which may be the recorded state itself. Empty if that takes more
     * than plain steps, or more memory than there is, or a name that is not known to be its snapshot's. Throws the store's error
     * if that has no room for a claim.
     *
     * @param goesOnWaiting is asked if a claim is slow
     */
    public Optional<TableState> on(TableState recorded, SourceHead look, BooleanSupplier goesOnWaiting) {
        SourceHead head = look.seenBy(recorded);
        return Continuity.pending(recorded, head)
                .flatMap(turns -> turns.isEmpty() ? Optional.of(recorded) : on(recorded, head, turns, goesOnWaiting));
    }

    private Optional<TableState> on(
            TableState recorded, SourceHead head, List<Turn> turns, BooleanSupplier goesOnWaiting) {
        SourceSnapshot position = Objects.requireNonNull(
                Objects.requireNonNull(recorded.following()).position());
        // A source that shows only its current snapshot would hide from the follower one that a read has named.
        if (!mayServe(recorded) || !SnapshotInstants.mayNameNext(recorded) || !head.has(position.id())) {
            return Optional.empty();
        }
        long timeMillis = scheduler.nowMillis() - CLOCK_MARGIN.toMillis();
        String layout = head.layoutFor(recorded);
        List<Key> keys = new ArrayList<>();
        long instant = recorded.snapshots().lastKey();
        for (Turn turn : turns) {
            long after = instant;
            instant = SnapshotInstants.nameAfter(after, turn.next(), timeMillis).orElse(Long.MAX_VALUE);
            if (!SnapshotInstants.isKeptAfter(recorded, instant)) {
                return Optional.empty();
            }
            keys.add(new Key(after, instant, turn.next(), layout, head.schema()));
        }
        List<Step> known = heldOf(keys);
        if (last instanceof Applied same
                && same.recorded.instant() == recorded.instant()
                && known.size() == keys.size()
                && same.steps.equals(known)) {
            return Optional.of(same.state);
        }
        return new Extension(
                        recorded, new EvidenceReader(node, layout, head.schema()), layout, timeMillis, goesOnWaiting)
                .through(turns, keys, known);
    }

    private void announce(List<Key> keys) {
        if (keys.isEmpty()) {
            return;
        }
        Map<Long, String> wanted = new TreeMap<>();
        keys.forEach(key -> wanted.put(key.name, GivenNames.identityOf(key.to)));
        scheduler.startForAll(() -> announce.accept(wanted));
    }

    /** Reads share it, and its outcome is kept for as long as a step. One that has failed is made again. */
    private synchronized CompletableFuture<Boolean> claim(TablePaths paths, Key key, Difference difference) {
        if (claims.get(key) instanceof CompletableFuture<Boolean> begun && !begun.isCompletedExceptionally()) {
            return begun;
        }
        NameClaims.Claim wanted = NameClaims.Claim.of(
                key.to,
                key.after,
                difference.added().stream().filter(SourceFile::holdsRows).map(SourceFile::location));
        // Cleanup deletes claims behind the horizon, so a put that is very late proves nothing.
        BooleanSupplier isInTime = () -> fresh.get().horizon() <= key.name;
        CompletableFuture<Boolean> claim = scheduler.forAll(() ->
                scheduler.fork(() -> new NameClaims(node.store(), paths).claim(key.name, wanted, scheduler, isInTime)));
        claims.put(key, claim);
        scheduler.after(KEPT_FOR, () -> forget(key, claim));
        return claim;
    }

    private synchronized void forget(Key key, CompletableFuture<Boolean> claim) {
        claims.remove(key, claim);
    }

    /** The steps of the first keys, up to one that is not held. */
    private synchronized List<Step> heldOf(List<Key> keys) {
        List<Step> held = new ArrayList<>();
        while (held.size() < keys.size() && steps.get(keys.get(held.size())) instanceof Step step) {
            step.usedNanos = scheduler.nanoTime();
            held.add(step);
        }
        return held;
    }

    /** Returns the step that is held under the key, which may be another read's. Empty if there is no room. */
    private synchronized Optional<Step> hold(Key key, PlainSteps.Recording recording) {
        if (!steps.containsKey(key)) {
            Step step = new Step(recording);
            if (!memory.raiseTo(memory.bytes() + step.bytes, 0)) {
                return Optional.empty();
            }
            recording.objects().forEach((location, bytes) -> step.releases.add(objects.hold(location, bytes)));
            if (steps.isEmpty()) {
                scheduler.after(KEPT_FOR, this::letGo);
            }
            steps.put(key, step);
        }
        return Optional.of(heldOf(List.of(key)).getFirst());
    }

    private synchronized void letGo() {
        steps.values().removeIf(step -> {
            boolean unused = scheduler.since(step.usedNanos).compareTo(KEPT_FOR) >= 0;
            if (unused) {
                step.releases.forEach(Runnable::run);
                memory.set(memory.bytes() - step.bytes);
            }
            return unused;
        });
        last = null;
        if (!steps.isEmpty()) {
            scheduler.after(KEPT_FOR.dividedBy(4), this::letGo);
        }
    }

    /** A snapshot that is recorded at a step's instant has the step's keys, so those need not be read from the store. */
    private synchronized void standInFor(TableState recorded) {
        for (Step step : steps.values()) {
            if (!step.recorded && recorded.snapshots().get(step.instant) instanceof Snapshot snapshot) {
                step.recorded = true;
                List<SnapshotsFollowed.Keys> own = Objects.requireNonNullElse(
                        step.change.steps().getFirst().keys(), List.of());
                if (snapshot.id() == step.change.steps().getFirst().snapshot().id()
                        && recorded.tail().commits().get(step.instant) instanceof TailCommit commit
                        && commit.parts().size() == own.size()) {
                    for (int part = 0; part < own.size(); part++) {
                        Slice held = own.get(part).keys().slice();
                        Slice stored = commit.parts().get(part).slice();
                        if (held.length() == stored.length()) {
                            step.releases.add(objects.standIn(held, stored));
                        }
                    }
                }
            }
        }
    }

    private final class Step {
        final SnapshotsFollowed change;
        final long bytes;
        final List<Runnable> releases = new ArrayList<>();
        volatile long instant;
        long usedNanos;
        boolean recorded;

        Step(PlainSteps.Recording recording) {
            this.change = recording.change();
            this.bytes = BYTES_PER_FILE * (1 + change.steps().getFirst().added().size())
                    + recording.objects().values().stream()
                            .mapToLong(object -> object.length)
                            .sum();
        }
    }

    /** One state on its way from the recorded one to the head. */
    private final class Extension implements PlainSteps.Destination {
        private final TableState recorded;
        private final EvidenceReader reader;
        private final DeleteRule rule;
        private final long timeMillis;
        private final BooleanSupplier goesOnWaiting;
        private final List<Step> taken = new ArrayList<>();
        private final Set<String> removed = new HashSet<>();
        private TableState state;

        Extension(
                TableState recorded,
                EvidenceReader reader,
                String layout,
                long timeMillis,
                BooleanSupplier goesOnWaiting) {
            this.goesOnWaiting = goesOnWaiting;
            this.timeMillis = timeMillis;
            this.recorded = recorded;
            this.reader = reader;
            this.rule = node.sources().reader(layout, node.store(), scheduler, node.cache());
            this.state = recorded;
        }

        Optional<TableState> through(List<Turn> turns, List<Key> keys, List<Step> known) {
            announce(keys.subList(known.size(), keys.size()));
            known.forEach(this::take);
            while (taken.size() < turns.size()) {
                int first = taken.size();
                int end = Math.min(turns.size(), first + STEPS_READ_AT_ONCE);
                for (Optional<Evidence> read : read(turns.subList(first, end), keys.subList(first, end))) {
                    Turn turn = turns.get(taken.size());
                    Key key = keys.get(taken.size());
                    if (!(heldOf(List.of(key)).stream()
                                    .findFirst()
                                    .or(() -> read.filter(evidence -> isGiven(key, evidence))
                                            .flatMap(evidence -> stepOf(turn, key, evidence)))
                                    .orElse(null)
                            instanceof Step step)) {
                        return Optional.empty();
                    }
                    take(step);
                }
            }
            last = new Applied(recorded, taken, state);
            return Optional.of(state);
        }

        /** Silence is no consent. */
        private boolean isGiven(Key key, Evidence evidence) {
            CompletableFuture<Boolean> claim = claim(recorded.paths(), key, evidence.difference());
            if (!scheduler.awaitDone(claim, USUAL_WAIT_FOR_A_CLAIM) && goesOnWaiting.getAsBoolean()) {
                scheduler.awaitDone(claim, Follower.PATIENCE);
            }
            if (claim.state() == Future.State.FAILED
                    && claim.exceptionNow() instanceof TidemarkException refusal
                    && Reserve.isFull(refusal)) {
                throw refusal;
            }
            return claim.state() == Future.State.SUCCESS && claim.resultNow();
        }

        /** The claims go out beside the reads of the commits' files. */
        private List<Optional<Evidence>> read(List<Turn> next, List<Key> keys) {
            SourceSnapshot position = Objects.requireNonNull(
                    Objects.requireNonNull(state.following()).position());
            return scheduler.map(IntStream.range(0, next.size()).boxed().toList(), STEPS_READ_AT_ONCE, i -> {
                Consumer<Difference> beginClaim = difference -> {
                    var _ = claim(recorded.paths(), keys.get(i), difference);
                };
                Optional<Evidence> read = reader.hurried()
                        .read(
                                i == 0 ? position : next.get(i - 1).snapshot(),
                                next.get(i).snapshot(),
                                beginClaim);
                read.map(Evidence::difference).ifPresent(beginClaim);
                read.ifPresent(evidence -> evidence.newFiles().forEach(onNewFile));
                return read;
            });
        }

        private Optional<Step> stepOf(Turn turn, Key key, Evidence evidence) {
            // Another read's look may have ended at this step, and no read gets a state that stops short of its own.
            return PlainSteps.next(state, List.of(turn.withInterim(false)), List.of(evidence), rule, this)
                    .filter(recording -> !bringsAFileBack(recording.change()))
                    .flatMap(recording -> hold(key, recording));
        }

        /** A follower that {@linkplain PassedSteps passed} both steps would leave it in its old place. */
        private boolean bringsAFileBack(SnapshotsFollowed change) {
            return change.steps().getFirst().added().stream()
                    .anyMatch(file -> removed.contains(file.source().location()));
        }

        private void take(Step step) {
            for (long id : step.change.steps().getFirst().removed()) {
                removed.add(Objects.requireNonNull(state.file(id)).source().location());
            }
            state = StateMachine.apply(state, step.change, timeMillis).withLastSnapshotUnrecorded();
            step.instant = state.instant();
            taken.add(step);
        }

        @Override
        public long pin() {
            return 0;
        }

        @Override
        public String name(String kind) {
            return UnrecordedObjects.newLocation(scheduler, kind);
        }
    }
}
