package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Moment;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.command.FollowCommand.GoOnCatchingUp;
import io.tidemark.engine.follow.Findings;
import io.tidemark.engine.follow.Follower;
import io.tidemark.engine.follow.Overlay;
import io.tidemark.engine.follow.SourceComparison;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.Sources;
import io.tidemark.engine.verify.SourceVerdict;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.time.Instant;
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
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a read of a followed table needs to know about the source, on any server. On other tables it costs nothing. */
public final class SourceView {
    /**
     * Reads are held back here, where those that come meanwhile can still join. Held at the catalog's client they would wait
     * for two turns, so this leaves that some room for the follower's own looks.
     */
    private static final Duration GAP_OF_CATCH_UPS = Sources.GAP_OF_LOOKS.plusMillis(2);

    private static final Duration USUAL_CATCH_UP = Duration.ofMillis(200);

    /** A read that has not found the latest state by then asks the follower too, whose way to the source may be better. */
    private static final Duration HEAD_START_OF_A_LOOK = Duration.ofSeconds(2);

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

    private final AtomicReference<@Nullable Reached> lastReached = new AtomicReference<>();

    private volatile boolean foundUnguessed;

    private final SourceDoubts doubts;
    private @Nullable OverwriteChecks overwrites;

    SourceView(Host host, HostedTable table) {
        this.host = host;
        this.table = table;
        this.scheduler = host.node().scheduler();
        this.doubts = host.migrations().doubts(host.node(), new Means());
        this.catchUps = new SharedRuns<>(scheduler, GAP_OF_CATCH_UPS, this::askToCatchUp);
        this.looks = new SourceLooks(host.node(), table, this::beginCatchUp);
        this.latest = new SharedRuns<>(scheduler, GAP_OF_CATCH_UPS, this::beginInTurn);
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
        return recorded.snapshots().ceilingKey(snapshot) != null
                ? Optional.of(recorded)
                : looks.withNamed(recorded, snapshot);
    }

    TableState known() {
        return looks.known();
    }

    /** See {@link TableSource#freshThrough}. */
    TableState freshThrough(long instant) {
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

    /** Whether the log has the instant, or gets it in a moment. */
    boolean awaitRecordBriefly(long instant) {
        return awaitRecord(instant, HEAD_START_OF_A_LOOK);
    }

    private boolean awaitRecord(long instant, Duration patience) {
        if (!SnapshotInstants.mayAwaitItsSnapshot(table.known(), instant)) {
            return true;
        }
        scheduler.awaitDone(catchUps.next(), patience);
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
    private TableState stateWith(long instant) {
        TableState recorded = table.known();
        return SnapshotInstants.mayAwaitItsSnapshot(recorded, instant)
                ? looks.withNamed(recorded, instant).orElseGet(() -> freshThrough(instant))
                : recorded;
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
        if (!Overlay.mayServe(known) || !doubts.areRight(known, known.instant())) {
            return scheduler.fork(() -> afterFollower(catchUps.next()));
        }
        CompletableFuture<Optional<TableState>> own =
                scheduler.fork(() -> SourceLooks.attempt(() -> lookUnlessWrong(known)));
        return scheduler.fork(() -> ownOrFollowers(own, start));
    }

    private Optional<TableState> lookUnlessWrong(TableState known) {
        Optional<OverwriteChecks> checks = overwriteChecksOf(known);
        Optional<CompletableFuture<?>> begun = checks.map(each -> each.beginIfDue(known));
        Optional<TableState> found = looks.fresh();
        checks.ifPresent(each -> each.awaitCheck(begun.orElseThrow()));
        // The look may have gone to a name that the table has given up since.
        return found.filter(state -> sourceOf(state).equals(sourceOf(known)))
                .filter(_ -> checks.filter(each -> each.isKnownWrong(known)).isEmpty());
    }

    private static SourceName sourceOf(TableState state) {
        return Objects.requireNonNull(state.following()).source();
    }

    private TableState ownOrFollowers(CompletableFuture<Optional<TableState>> own, Moment start) {
        CompletableFuture<TableState> succeeded = new CompletableFuture<>();
        var unused = own.thenAccept(found -> found.ifPresent(succeeded::complete));
        if (scheduler.awaitDone(own, HEAD_START_OF_A_LOOK)
                && scheduler.await(own).orElse(null) instanceof TableState state) {
            return reached(state, start);
        }
        CompletableFuture<Long> followed = catchUps.next();
        scheduler.await(CompletableFuture.anyOf(succeeded, followed).handle((_, _) -> true));
        if (followed.isCompletedExceptionally()) {
            scheduler.awaitDone(own, Follower.PATIENCE.minus(start.age(scheduler)));
        }
        return succeeded.isDone() ? reached(succeeded.resultNow(), start) : afterFollower(followed);
    }

    private TableState afterFollower(CompletableFuture<Long> followed) {
        scheduler.await(followed);
        return table.fresh();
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

    /** For a read that has just begun. Throws {@code not_found} if the table has been dropped since, and so no longer tells. */
    public boolean wasFollowedWhenRead() {
        boolean followed = followed();
        TableState known = table.known();
        if (!followed && known.header().dropped()) {
            throw ErrorCode.NOT_FOUND.error("Table '" + known.name() + "' has been dropped");
        }
        return followed;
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
    private <T> T awaitIdly(CompletableFuture<T> run) {
        if (!scheduler.awaitDone(run, USUAL_CATCH_UP)) {
            scheduler.idle(() -> scheduler.await(run));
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

    /** A retained instant that holds the rows of one of the source's snapshots. */
    public long instantOf(long snapshotId) {
        return instantOf(snapshotId, false);
    }

    /** The same for a lookup or a scan, which need not wait until the log has it. */
    public long instantToRead(long snapshotId) {
        return instantOf(snapshotId, true);
    }

    private long instantOf(long snapshotId, boolean mayBeUnrecorded) {
        if (!followed()) {
            throw ErrorCode.INVALID.error(
                    "Invalid snapshot_id: table '" + table.fresh().name() + "' follows no other table. Give at.");
        }
        long instant = findInstant(snapshotId, mayBeUnrecorded)
                .orElseThrow(
                        () -> ErrorCode.EXPIRED.error(
                                "Table '" + table.known().name() + "' has no snapshot " + snapshotId
                                        + ". It has expired, is from before the table was followed, or was never on the main branch."));
        doubts.requireNoDifference(table.known(), instant);
        return instant;
    }

    LongConsumer checkOfDeletes(TableState state, long instant) {
        return doubts.checkOfFiles(state, instant);
    }

    /** Whether that is known of all files, at an instant that this server knows. It does not wait. See {@link SourceDoubts}. */
    public boolean hasRightDeletes(long instant) {
        return doubts.areRight(table.known(), instant);
    }

    /** Only a look at the source outdates what an earlier release has guessed, and a read of the past makes none. */
    private void awaitLookIfMisread() {
        if (caughtUp == null && !foundUnguessed) {
            if (host.node().sources().mayHaveMisread(table.known())) {
                catchUp();
            }
            foundUnguessed = true;
        }
    }

    private Optional<Long> findInstant(long snapshotId, boolean mayBeUnrecorded) {
        awaitLookIfMisread();
        Predicate<Snapshot> wanted = snapshot -> snapshot.id() == snapshotId && snapshotId != SourceSnapshot.NO_ID;
        return lastInstant(table.fresh(), wanted)
                .filter(_ -> !Following.lacksDeletes(table.known()))
                .or(() -> {
                    if (mayBeUnrecorded) {
                        return lastInstant(awaitIdly(beginLatest()), wanted);
                    }
                    catchUp();
                    return lastInstant(table.fresh(), wanted);
                });
    }

    /** A retained instant that holds what was current at a time, by the source's clocks. */
    public OptionalLong instantAt(long timeMillis) {
        catchUp();
        TableState state = table.fresh();
        Snapshot next = null;
        for (Snapshot snapshot : state.snapshots().descendingMap().values()) {
            if (snapshot.timeMillis() <= timeMillis) {
                if (next != null && next.parentId() != snapshot.id() && snapshot.timeMillis() < timeMillis) {
                    throw ErrorCode.EXPIRED.error(
                            "Table '" + state.name() + "' cannot tell which snapshot its source had at "
                                    + Instant.ofEpochMilli(timeMillis) + ": those before "
                                    + Instant.ofEpochMilli(next.timeMillis())
                                    + " had expired, or could not be read, when it came to them. Give a later time, or a snapshot_id.");
                }
                return OptionalLong.of(next == null ? state.instant() : next.instant() - 1);
            }
            next = snapshot;
        }
        return OptionalLong.empty();
    }

    /** The source's snapshot at an instant that has just been read. Empty while the source has none. */
    public Optional<Long> snapshotAt(long instant) {
        if (!wasFollowedWhenRead()) {
            return Optional.empty();
        }
        TableState state = stateWith(instant);
        state.checkReadable(instant);
        doubts.requireNoDifference(state, instant);
        return Optional.ofNullable(state.snapshots().floorEntry(SnapshotInstants.resolve(state, instant)))
                .map(entry -> entry.getValue().id())
                .filter(id -> id != SourceSnapshot.NO_ID);
    }

    /** See {@link Following.Notes#requireReadable}. */
    public void requireReadable(@Nullable List<String> columns) {
        awaitLookIfMisread();
        if (table.known().following() instanceof Following following) {
            following.noted().requireReadable(columns);
        }
    }

    /**
     * Throws {@code invalid} if a read that has begun would give today's column where its snapshot had another of that name.
     *
     * @param bySnapshot it named a snapshot or a time, and not an instant
     * @param columns null for all
     * @param index null for a scan
     */
    public void requireSameColumns(
            long instant, boolean bySnapshot, @Nullable List<String> columns, @Nullable String index) {
        TableState state = stateWith(instant);
        if (!(state.following() instanceof Following following)
                || following.reuses().isEmpty()) {
            return;
        }
        List<Column> searched =
                index == null ? List.of() : state.index(index).spec().terms().sources();
        long snapshot =
                Objects.requireNonNullElse(state.snapshots().floorKey(SnapshotInstants.resolve(state, instant)), 0L);
        if (following.reuses().get(Following.OTHER_VALUES) instanceof Following.Reuse outdated
                && snapshot <= outdated.lastSnapshot()) {
            throw ErrorCode.EXPIRED.error("Instant " + instant + " has expired: the source of table '" + state.name()
                    + "' has since changed the type or the mapping of a column");
        }
        for (Column column : state.schema().columns()) {
            boolean used = columns == null
                    || columns.stream()
                            .anyMatch(name -> name.equals(column.name()) || name.startsWith(column.name() + "."))
                    || searched.stream().anyMatch(source -> source.rootId() == column.id());
            if (used
                    && following.reuseOf(column) instanceof Following.Reuse reuse
                    && snapshot <= reuse.lastSnapshot()
                    && (bySnapshot || instant < reuse.noticedAt())) {
                throw ErrorCode.INVALID.error(
                        "Cannot read the column '" + column.name()
                                + "' at that snapshot: its name, or that of a field in it, meant another one then. Name only other columns, or read the snapshot through /iceberg.");
            }
        }
    }

    /** Whether the table's columns may be of a later commit of the source than its files at this instant. */
    public boolean hasNewerColumnsThan(long instant) {
        return table.known().following() instanceof Following following
                && Stream.of(Following.NEW_COLUMNS, Following.OTHER_VALUES)
                        .map(following.reuses()::get)
                        .anyMatch(change -> change != null && instant < change.noticedAt());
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

    /** Compares an instant with the source, and gives what that adds to the verification of an index. */
    SourceVerdict verify(TableState state, long instant) {
        if (state.following() == null) {
            return SourceVerdict.NONE;
        }
        Optional<Findings> found = comparisonOf(state).compare(headFor(state), instant, SourceComparison.Depth.FOOTERS);
        if (found.isEmpty()) {
            return new SourceVerdict(null, Findings.unproven()::addTo);
        }
        return new SourceVerdict(found.get().liveRows(), ofIndex -> {
            if (!found.get().same()) {
                askToMend(instant);
            }
            return found.get().addTo(ofIndex);
        });
    }

    /** Whether the table has other rows at a snapshot than the source has now, and will be mended. Empty if either lacks it. */
    public Optional<Boolean> differsFrom(long snapshotId) {
        catchUp();
        return lastInstant(table.fresh(), snapshot -> snapshot.id() == snapshotId)
                .flatMap(this::differsAt);
    }

    private Optional<Boolean> differsAt(long instant) {
        return compareAndMend(
                        instant,
                        state -> comparisonOf(state).compare(headFor(state), instant, SourceComparison.Depth.DELETES))
                .map(found -> !found.same());
    }

    private final class Means implements SourceDoubts.Means {
        @Override
        public Optional<Findings> compare(long instant, Predicate<DataFile> suspects) {
            return compareAndMend(
                    instant, state -> comparisonOf(state).compareAtLeast(headFor(state), instant, suspects));
        }

        @Override
        public SourceHead look() {
            return headFor(table.known());
        }

        @Override
        public Sources sources() {
            return host.node().sources();
        }

        @Override
        public void wakeTable() {
            if (table.known().leader().asleep()) {
                table.wakeRequest().callHome();
            }
        }
    }

    private void requireNoOverwrite(long reached) {
        TableState known = table.known();
        overwriteChecksOf(known)
                .ifPresent(checks ->
                        checks.awaitNoDifference(known.instant() < reached ? table.fresh() : known, table::fresh));
    }

    private synchronized Optional<OverwriteChecks> overwriteChecksOf(TableState known) {
        if (!(known.following() instanceof Following following)
                || following.position() == null
                || Following.lacksDeletes(known)) {
            return Optional.empty();
        }
        if (overwrites == null) {
            overwrites = host.node()
                    .sources()
                    .watch(following.source())
                    .map(watch -> new OverwriteChecks(scheduler, watch, state -> differsAt(state.instant())))
                    .orElse(null);
        }
        return Optional.ofNullable(overwrites);
    }

    private Optional<Findings> compareAndMend(long instant, Function<TableState, Optional<Findings>> compare) {
        TableState known = table.known();
        Optional<Findings> found = SourceComparison.needsPin(known, host.node().settings())
                ? table.whilePinned(state -> instant < state.horizon() ? Optional.empty() : compare.apply(state))
                : compare.apply(known);
        if (found.isPresent() && !found.get().same()) {
            askToMend(instant);
        }
        return found;
    }

    private SourceHead headFor(TableState state) {
        return host.node()
                .sources()
                .look(Objects.requireNonNull(state.following()).source())
                .seenBy(state);
    }

    private SourceComparison comparisonOf(TableState state) {
        return new SourceComparison(host.node(), host.board(), host.lifetime(), state);
    }

    private void askToMend(long instant) {
        host.lifetime()
                .attempt(
                        "Asking to mend table " + table.known().name(),
                        () -> table.execute(new FollowCommand.DoubtInstant(instant)));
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

    private static Optional<Long> lastInstant(TableState state, Predicate<Snapshot> wanted) {
        return state.snapshots().descendingMap().values().stream()
                .filter(wanted)
                .filter(snapshot -> !Following.hasLost(state, snapshot.instant()))
                .findFirst()
                .map(snapshot -> SnapshotInstants.toRead(state, snapshot.instant()));
    }

    private long askToCatchUp() {
        Moment start = Moment.now(scheduler);
        long reached = instantIfRestingAndCurrent().orElseGet(this::awaitFollower);
        long instant = doubts.awaitLatest(table.known(), reached, table::fresh);
        requireNoOverwrite(instant);
        TableState known = table.known();
        TableState state = known.instant() < instant ? table.fresh() : known;
        noteReached(instant, Objects.requireNonNullElse(state.snapshots().floorKey(instant), 0L), start);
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
