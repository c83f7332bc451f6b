package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Moment;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.FollowCommand.GoOnCatchingUp;
import io.tidemark.engine.follow.Follower;
import io.tidemark.engine.follow.NameClaims;
import io.tidemark.engine.follow.Overlay;
import io.tidemark.engine.source.Sources;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Reserve;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceHeads;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Brings the reads of a followed table up to its source, on any server. On other tables it costs nothing. */
public final class SourceView {
    /**
     * Reads are held back here, where those that come meanwhile can still join. Held at the catalog's client they would wait
     * for two turns, so this leaves that some room for the follower's own looks.
     */
    private static final Duration GAP_OF_CATCH_UPS = Sources.GAP_OF_LOOKS.plusMillis(2);

    private static final Duration USUAL_CATCH_UP = Duration.ofMillis(200);

    /** A read that has not found the latest state by then asks the follower too, whose way to the source may be better. */
    private static final Duration HEAD_START_OF_A_LOOK = Duration.ofSeconds(2);

    /** The follower's record may go to another store, which has room. */
    private static final Duration WAIT_ON_A_FULL_STORE = Duration.ofMillis(500);

    /** Each holds a few threads, for as long as a silent catalog takes to time out. */
    private static final int MOST_SEARCHES_AT_FULL_PACE = 16;

    private static final int IDLE_TIMES_AFTER_A_READ = 60;
    private static final int MOST_INSTANTS_REMEMBERED = 1024;

    /** A state had all that the source had acknowledged at that moment. */
    private record Reached(long snapshot, Moment began) {}

    private final Host host;
    private final HostedTable table;
    private final Scheduler scheduler;
    private final SharedRuns<Long> catchUps;
    private final SourceLooks looks;

    /** A run only begins the search, so that one which reads a commit's files does not hold up the next look. */
    private final SharedRuns<CompletableFuture<TableState>> latest;
    /** Those that may still be under way. Only the one run at a time uses it. */
    private final List<CompletableFuture<TableState>> searches = new ArrayList<>();
    /** When the last catching up that succeeded here began. */
    private volatile @Nullable Moment caughtUp;

    private volatile long reachedInstant;

    /** By instant, the last states that catching up or a look has reached. */
    private final NavigableMap<Long, Reached> reachedAt = new ConcurrentSkipListMap<>();

    /** By former name, the checksum that its claim has. */
    private final NavigableMap<Long, Long> givenNames = new ConcurrentSkipListMap<>();

    private final AtomicReference<@Nullable Reached> lastReached = new AtomicReference<>();

    private final SourceAudit audit;
    private final SourceHistory history;

    SourceView(Host host, HostedTable table) {
        this.host = host;
        this.table = table;
        this.scheduler = host.node().scheduler();
        this.audit = new SourceAudit(host, table);
        this.history = new SourceHistory(host.node().sources(), table, this, audit);
        this.catchUps = new SharedRuns<>(scheduler, GAP_OF_CATCH_UPS, this::askToCatchUp);
        this.looks = new SourceLooks(host.node(), table, this::beginCatchUp);
        this.latest = new SharedRuns<>(scheduler, GAP_OF_CATCH_UPS, this::beginInTurn);
    }

    public SourceHistory history() {
        return history;
    }

    SourceAudit audit() {
        return audit;
    }

    boolean hasCaughtUp() {
        return caughtUp != null;
    }

    /** See {@link TableSource#ofSource}. */
    TableState latest(Duration maxLag, Runnable meanwhile) {
        if (maxLag.isPositive() && lastReached.get() instanceof Reached last) {
            Duration lag = last.began.age(scheduler);
            if (lag.compareTo(maxLag) < 0
                    && having(last.snapshot, table.within(maxLag)).orElse(null) instanceof TableState recent) {
                if (lag.multipliedBy(2).compareTo(maxLag) > 0) {
                    // If it fails, a later read waits for one of its own, and gets the error.
                    var unused = latest.next();
                }
                return recent;
            }
        }
        CompletableFuture<TableState> found = beginLatest();
        meanwhile.run();
        return awaitIdly(found);
    }

    private Optional<TableState> having(long snapshot, TableState recorded) {
        // A later instant alone proves nothing, since the follower may have put an earlier snapshot there.
        long own = SnapshotInstants.resolveRows(recorded, snapshot);
        return recorded.snapshots().containsKey(own) && own <= SourceHeads.latest(recorded)
                ? Optional.of(SourceHeads.knownThrough(recorded, own))
                : looks.withNamed(recorded, snapshot);
    }

    TableState known() {
        return looks.known();
    }

    /** See {@link TableSource#freshThrough}. */
    TableState freshThrough(long instant) {
        return ifGiven(instant, findThrough(instant));
    }

    /** Throws {@code expired} if the state would take the instant for a snapshot that reads have not given it to. */
    private TableState ifGiven(long instant, TableState state) {
        if (SnapshotInstants.bearerOf(state, instant) instanceof Snapshot bearer
                && bearer.checksum() != 0
                && !Objects.equals(givenNames.get(instant), bearer.checksum())) {
            new NameClaims(host.node().store(), state.paths()).requireGivenTo(bearer, instant);
            givenNames.put(instant, bearer.checksum());
            if (givenNames.size() > MOST_INSTANTS_REMEMBERED) {
                givenNames.pollFirstEntry();
            }
        }
        return state;
    }

    private TableState findThrough(long instant) {
        TableState recorded = table.fresh();
        if (!SnapshotInstants.mayAwaitItsSnapshot(recorded, instant)) {
            return recorded;
        }
        return looks.withNamed(recorded, instant)
                .or(() -> Optional.of(latest(Duration.ZERO, () -> {}))
                        .filter(state -> state.snapshots().containsKey(SnapshotInstants.resolve(state, instant))))
                .orElseGet(() -> {
                    catchUp();
                    return table.fresh();
                });
    }

    /** For work that needs the log to have an instant which a read may have named. */
    public void awaitRecord(long instant) {
        if (SnapshotInstants.mayAwaitItsSnapshot(table.known(), instant)
                && SnapshotInstants.mayAwaitItsSnapshot(table.fresh(), instant)) {
            catchUp();
        }
    }

    /** The same, for work that then reads the log's state at that instant. */
    public void awaitRecordToRead(long instant) {
        awaitRecord(instant);
        var unused = freshThrough(instant);
    }

    /** Whether the log has the instant, or gets it in a moment. */
    boolean awaitRecordBriefly(long instant) {
        return awaitRecord(instant, HEAD_START_OF_A_LOOK);
    }

    private boolean awaitRecord(long instant, Duration patience) {
        if (!SnapshotInstants.mayAwaitItsSnapshot(table.known(), instant)) {
            return true;
        }
        scheduler.awaitWhileWanted(catchUps.next(), patience);
        return reachedInstant >= instant;
    }

    /** Returns whether the log lacked a snapshot that this server's reads have had, and has it now. */
    public boolean awaitRecordsOfReads() {
        long read = looks.known().instant();
        return read > table.known().instant() && awaitRecord(read, Follower.PATIENCE);
    }

    ObjectStore withUnrecorded(ObjectStore store) {
        return looks.withUnrecorded(store);
    }

    /** For an instant that has just been read. */
    TableState stateWith(long instant) {
        TableState recorded = table.known();
        return ifGiven(
                instant,
                SnapshotInstants.mayAwaitItsSnapshot(recorded, instant)
                        ? looks.withNamed(recorded, instant).orElseGet(() -> findThrough(instant))
                        : recorded);
    }

    private CompletableFuture<TableState> beginInTurn() {
        searches.removeIf(CompletableFuture::isDone);
        if (searches.size() >= MOST_SEARCHES_AT_FULL_PACE) {
            scheduler.awaitDone(
                    CompletableFuture.anyOf(searches.toArray(CompletableFuture[]::new)), HEAD_START_OF_A_LOOK);
        }
        searches.add(beginToFindLatest());
        return searches.getLast();
    }

    private CompletableFuture<TableState> beginToFindLatest() {
        Moment start = Moment.now(scheduler);
        TableState known = table.known();
        if (!Overlay.mayServe(known) || !audit.doubts().areRight(known, known.instant())) {
            return scheduler.fork(() -> afterFollower(catchUps.next()));
        }
        CompletableFuture<Boolean> slow = new CompletableFuture<>();
        CompletableFuture<TidemarkException> full = new CompletableFuture<>();
        CompletableFuture<Optional<TableState>> own = scheduler.fork(() -> SourceLooks.attempt(() -> {
            try {
                return lookUnlessWrong(known, () -> slow.complete(true));
            } catch (TidemarkException e) {
                if (Reserve.isFull(e)) {
                    full.complete(e);
                }
                throw e;
            }
        }));
        return scheduler.fork(() -> ownOrFollowers(own, slow, full, start));
    }

    private Optional<TableState> lookUnlessWrong(TableState known, Runnable ifSlow) {
        Optional<OverwriteChecks> checks = audit.overwriteChecksOf(known);
        Optional<CompletableFuture<?>> begun = checks.map(each -> each.beginIfDue(known));
        Optional<TableState> found = looks.fresh(ifSlow);
        checks.ifPresent(each -> each.awaitCheck(begun.orElseThrow()));
        // The look may have gone to a name that the table has given up since.
        return found.filter(state -> sourceOf(state).equals(sourceOf(known)))
                .filter(_ -> checks.filter(each -> each.isKnownWrong(known)).isEmpty());
    }

    private static SourceName sourceOf(TableState state) {
        return Objects.requireNonNull(state.following()).source();
    }

    private TableState ownOrFollowers(
            CompletableFuture<Optional<TableState>> own,
            CompletableFuture<Boolean> slow,
            CompletableFuture<TidemarkException> full,
            Moment start) {
        CompletableFuture<TableState> succeeded = new CompletableFuture<>();
        var unused = own.thenAccept(found -> found.ifPresent(succeeded::complete));
        scheduler.awaitDone(CompletableFuture.anyOf(own, slow), HEAD_START_OF_A_LOOK);
        if (own.isDone() && scheduler.await(own).orElse(null) instanceof TableState state) {
            return reached(state, start);
        }
        CompletableFuture<Long> followed = catchUps.next();
        scheduler.await(CompletableFuture.anyOf(succeeded, followed, full).handle((_, _) -> true));
        if (full.isDone() && !scheduler.awaitDone(followed, WAIT_ON_A_FULL_STORE)) {
            throw ErrorCode.UNAVAILABLE.error(
                    "Table '" + table.known().name() + "' cannot catch up with " + sourceOf(table.known())
                            + ": Tidemark's store is full. Make room there, or read with max_lag_ms or at an instant.",
                    full.resultNow());
        }
        if (followed.isCompletedExceptionally() && !slow.isDone()) {
            scheduler.awaitDone(own, Follower.PATIENCE.minus(start.age(scheduler)));
        }
        return succeeded.isDone() ? reached(succeeded.resultNow(), start) : afterFollower(followed);
    }

    private TableState afterFollower(CompletableFuture<Long> followed) {
        long reached = scheduler.await(followed);
        return SourceHeads.knownThrough(table.fresh(), reached);
    }

    private TableState reached(TableState state, Moment start) {
        noteReached(state.instant(), state.snapshots().lastKey(), start);
        if (state.recordedThrough() == state.instant()) {
            noteCaughtUp(state.instant(), start);
        }
        return state;
    }

    private void noteReached(long instant, long snapshot, Moment start) {
        Reached reached = new Reached(snapshot, start);
        reachedAt.put(instant, reached);
        if (reachedAt.size() > MOST_INSTANTS_REMEMBERED) {
            reachedAt.pollFirstEntry();
        }
        lastReached.updateAndGet(other -> other != null && other.began.nanos() - start.nanos() > 0 ? other : reached);
    }

    private synchronized void noteCaughtUp(long instant, Moment start) {
        reachedInstant = Math.max(reachedInstant, instant);
        if (!(caughtUp instanceof Moment other) || start.nanos() - other.nanos() >= 0) {
            caughtUp = start;
        }
    }

    public boolean followed() {
        TableState known = table.known();
        // A table learns of its source before it has any file, and this server may have seen only its first records.
        return (known.following() == null && known.files().nextId() == 0
                                ? table.timeline().fresh().state()
                                : known)
                        .following()
                != null;
    }

    /** After this, a read of the latest instant has every commit that the source acknowledged before the call. */
    public void catchUp() {
        if (followed()) {
            awaitIdly(catchUps.next());
        }
    }

    /** For a caller that does not wait. Others share the result, so it must not be cancelled. */
    public CompletableFuture<?> beginCatchUp() {
        return catchUps.next();
    }

    /** A state with every commit that the source acknowledged before the call, for a caller that may not wait until the end. */
    public CompletableFuture<TableState> beginLatest() {
        return latest.next().thenCompose(state -> state);
    }

    /** After this, such a read has every commit that was acknowledged that long before the call. Steady reads never wait. */
    public void catchUpWithin(Duration maxLag) {
        Duration lag = caughtUp instanceof Moment last ? last.age(scheduler) : maxLag;
        if (lag.compareTo(maxLag) >= 0) {
            if (followed()) {
                awaitIdly(catchUps.next());
            }
        } else if (lag.multipliedBy(2).compareTo(maxLag) > 0) {
            // If it fails, a later read waits for one of its own, and gets the error.
            var unused = catchUps.next();
        }
    }

    /** Reads of a table that is far behind would take the places and the memory of all others. */
    <T> T awaitIdly(CompletableFuture<T> run) {
        if (!scheduler.awaitDone(run, USUAL_CATCH_UP)) {
            scheduler.idle(() -> scheduler.awaitWhileWanted(run));
        }
        return scheduler.await(run);
    }

    /** By the last catching up here, or 0. */
    long reachedInstant() {
        return reachedInstant;
    }

    long oldestInstantWithin(Duration lag) {
        TableState known = table.known();
        return reachedAt.entrySet().stream()
                .filter(reached -> reached.getValue().began.age(scheduler).compareTo(lag) < 0)
                // The log may have passed the instant of a snapshot that it never got.
                .filter(reached -> reached.getKey() > known.instant()
                        || known.snapshots().ceilingKey(reached.getValue().snapshot) instanceof Long recorded
                                && recorded <= reached.getKey())
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** See {@link TableSource#headWithin}. */
    OptionalLong headWithin(Duration lag, long through) {
        return reachedAt.floorEntry(through) instanceof Map.Entry<Long, Reached> last
                        && last.getKey() >= oldestInstantWithin(lag)
                ? OptionalLong.of(last.getValue().snapshot)
                : OptionalLong.empty();
    }

    /** Whether that is known of all files, at an instant that this server knows. It does not wait. See {@link SourceDoubts}. */
    public boolean hasRightDeletes(long instant) {
        return audit.doubts().areRight(table.known(), instant);
    }

    /** Empty while the sequencer does not answer. */
    public Optional<Duration> lag() {
        if (table.known().leader().sourceMark() != null) {
            if (sinceCatchingUp(Sources.GAP_WHILE_IDLE).isEmpty()) {
                scheduler.awaitDone(catchUps.next(), new FollowCommand.MeasureLag().timeout());
            }
            return sinceCatchingUp(Sources.GAP_WHILE_IDLE);
        }
        try {
            return Optional.of(Duration.ofMillis(
                    table.execute(new FollowCommand.MeasureLag()).millis()));
        } catch (TidemarkException silent) {
            return Optional.empty();
        }
    }

    /** The next read should then not have to load the table. */
    boolean wasReadLately() {
        return lastReached.get() instanceof Reached last
                && last.began.age(scheduler).toMillis() < host.node().settings().idleMillis() * IDLE_TIMES_AFTER_A_READ;
    }

    private Optional<Duration> sinceCatchingUp(Duration longest) {
        return Optional.ofNullable(caughtUp).map(last -> last.age(scheduler)).filter(age -> age.compareTo(longest) < 0);
    }

    void explainLostFile(String location) {
        if (followed() && Locations.isUri(location)) {
            try {
                // The follower can expire only what it has recorded.
                if (looks.forget()) {
                    awaitIdly(catchUps.next());
                }
                ask(new FollowCommand.ExplainLostFile(location));
            } catch (TidemarkException e) {
                throw e.code() == ErrorCode.NOT_READY
                        ? ErrorCode.UNAVAILABLE.error("Cannot read " + location + ". " + e.getMessage(), e)
                        : e;
            }
        }
    }

    private long askToCatchUp() {
        Moment start = Moment.now(scheduler);
        long reached = instantIfRestingAndCurrent().orElseGet(this::awaitFollower);
        long instant = audit.doubts().awaitLatest(table.known(), reached, table::fresh);
        audit.requireNoOverwrite(instant);
        TableState known = table.known();
        TableState state = known.instant() < instant ? table.fresh() : known;
        // The follower's next run may have begun before it answered.
        long head = SourceHeads.lastInstantThrough(state, instant);
        noteReached(head, Objects.requireNonNullElse(state.snapshots().floorKey(head), 0L), start);
        noteCaughtUp(instant, start);
        return instant;
    }

    private long awaitFollower() {

        GoOnCatchingUp wait = new GoOnCatchingUp(scheduler.uniqueName());
        long instant;
        do {
            instant = ask(wait);
        } while (instant == GoOnCatchingUp.NOT_YET);
        return instant;
    }

    /** A read of a resting table makes its own look, and needs no sequencer if the source is as the table left it. */
    private OptionalLong instantIfRestingAndCurrent() {
        TableState known = table.known();
        if (known.leader().sourceMark() == null || !(known.following() instanceof Following following)) {
            return OptionalLong.empty();
        }
        String behind = "Table '" + known.name() + "' cannot catch up with " + following.source() + ": ";
        CompletableFuture<String> look = scheduler.fork(
                () -> host.node().sources().look(following.source()).mark());
        if (!scheduler.awaitDone(look, Follower.PATIENCE)) {
            throw ErrorCode.UNAVAILABLE.error(behind + "it is still waiting for the catalog");
        }
        if (look.isCompletedExceptionally()) {
            if (look.exceptionNow() instanceof TidemarkException away && away.code() == ErrorCode.UNAVAILABLE) {
                throw ErrorCode.UNAVAILABLE.error(behind + away.getMessage(), away);
            }
            return OptionalLong.empty();
        }
        // After the look, since the table may have woken for a commit that the source has taken back.
        TableState after = table.fresh();
        return look.resultNow().equals(after.leader().sourceMark())
                ? OptionalLong.of(after.instant())
                : OptionalLong.empty();
    }

    private long ask(FollowCommand command) {
        try {
            return table.execute(command);
        } catch (TidemarkException e) {
            throw e.code() == ErrorCode.REFUSED ? ErrorCode.UNAVAILABLE.error(e.getMessage(), e) : e;
        }
    }
}
