package io.tidemark.engine.cluster.server;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.cleanup.ReadPins;
import io.tidemark.engine.cluster.panel.LogEnd;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.DropTable;
import io.tidemark.engine.command.Guarded;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.command.ReadPin;
import io.tidemark.engine.command.ReportDamagedRun;
import io.tidemark.engine.command.SequencerRequest;
import io.tidemark.engine.command.Settle;
import io.tidemark.engine.command.WithdrawCommit;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.commit.ReportedCommit;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.lookup.ReadWorkers;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.verify.BoardSurveyors;
import io.tidemark.engine.verify.SourceVerdict;
import io.tidemark.engine.verify.Surveyors;
import io.tidemark.format.tail.FreshHashes;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.Standing;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.health.StoreTrouble;
import io.tidemark.timeline.log.Author;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One table on one server: it follows the log, answers reads, and gets commands to the sequencer, wherever that is. */
final class HostedTable implements TableSource {
    private static final Duration WARMING_INTERVAL = Duration.ofSeconds(1);
    private static final Logger LOG = LoggerFactory.getLogger(HostedTable.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(25);
    private static final Duration OUTAGE_PATIENCE = Duration.ofSeconds(10);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    private final Host host;
    private final Scheduler scheduler;
    private final String id;
    private final LogEnd end;
    private final Timeline timeline;
    private final TakeoverPolicy takeovers;
    private final HostedTables tables;
    private final Usage usage;
    private final WakeRequest wakeRequest;
    private final TableWatch watch;
    private final Closing closing;
    private final MigrationGate gate;
    private final AtomicBoolean watching = new AtomicBoolean();
    private volatile boolean released;
    private final TableReader reader;
    private final SourceView source;
    private final FailedReads failedReads;
    private final ReadWorkers readWorkers;
    private final AtomicBoolean started = new AtomicBoolean();

    HostedTable(Host host, HostedTables tables, String id) {
        this.tables = tables;
        this.host = host;
        this.scheduler = host.node().scheduler();
        this.id = id;
        this.end = new LogEnd(
                host.panel(),
                id,
                host.logOf(id),
                changes -> reader().expect(changes),
                () -> takeovers().sequencerIsSilent());
        this.timeline = end.timeline();
        this.takeovers = new TakeoverPolicy(host, end, () -> watch().hasName(), this::reader);
        this.usage = new Usage(scheduler);
        this.wakeRequest = new WakeRequest(host, id, () -> host.lifetime().attempt("Waking table " + id, this::follow));
        this.watch = new TableWatch(host, tables, end, takeovers, wakeRequest);
        this.gate = new MigrationGate(host, this);
        this.closing = new Closing(host, this);
        this.source = new SourceView(host, this);
        this.failedReads = new FailedReads(host, this, wakeRequest);
        this.readWorkers = new BoardReadWorkers(scheduler, host.board(), id);
        this.reader = new TableReader(host.node(), this);
    }

    HostedTable started() {
        if (started.compareAndSet(false, true)) {
            host.lifetime()
                    .timedBy(host.rounds().of(RoundQueues.Kind.CHORE))
                    .repeatWhile(
                            () -> !released && !dropped(),
                            "Warming table " + id,
                            WARMING_INTERVAL,
                            () -> reader().keepWarm());
            followSoon();
        }
        return this;
    }

    void followSoon() {
        if (!watching.get()) {
            scheduler.after(Duration.ZERO, () -> host.lifetime().attempt("Following table " + id, this::follow));
        }
    }

    private void follow() {
        if (!released && host.lifetime().alive() && watching.compareAndSet(false, true)) {
            try {
                watch.step();
            } finally {
                watching.set(false);
                if (released) {
                    takeovers.resign();
                }
            }
        }
    }

    /** Ends the background work of a closed table. Reads that have begun go on. */
    void release() {
        released = true;
        takeovers.resign();
        tables.forget(id, this);
    }

    boolean dropped() {
        return timeline.loaded() && known().header().dropped();
    }

    Usage usage() {
        return usage;
    }

    WakeRequest wakeRequest() {
        return wakeRequest;
    }

    TableWatch watch() {
        return watch;
    }

    Closing closing() {
        return closing;
    }

    LogEnd end() {
        return end;
    }

    Timeline timeline() {
        return timeline;
    }

    TakeoverPolicy takeovers() {
        return takeovers;
    }

    SourceView source() {
        return source;
    }

    @Override
    public void explainLostFile(String location) {
        source.explainLostFile(location);
    }

    @Override
    public SourceVerdict compareWithSource(TableState state, long instant) {
        return source.audit().verify(state, instant);
    }

    @Override
    public LongConsumer checkOfDeletes(TableState state, long instant) {
        return source.audit().doubts().checkOfFiles(state, instant);
    }

    @Override
    public long oldestInstantWithin(Duration lag) {
        return source.oldestInstantWithin(lag);
    }

    @Override
    public OptionalLong headWithin(Duration lag, long through) {
        return source.headWithin(lag, through);
    }

    @Override
    public TableState ofSource(Duration lag, Runnable meanwhile) {
        return source.followed() ? source.latest(lag, meanwhile) : TableSource.super.ofSource(lag, meanwhile);
    }

    @Override
    public TableState knownOfSource() {
        return source.known();
    }

    @Override
    public TableState freshThrough(long instant) {
        return source.freshThrough(instant);
    }

    @Override
    public ObjectStore withUnrecorded(ObjectStore store) {
        return source.withUnrecorded(store);
    }

    TableReader reader() {
        return reader;
    }

    @Override
    public TableState fresh() {
        return served(end.latest().state());
    }

    @Override
    public TableState fresh(Runnable meanwhile) {
        return served(end.latest(meanwhile).state());
    }

    @Override
    public TableState within(Duration lag) {
        TableState recent = served(end.within(lag).state());
        // Or else the lags behind the source and behind the log would add up.
        return recent.instant() < source.reachedInstant() ? fresh() : recent;
    }

    /** As {@link #fresh}, also of a dropped table. */
    TableState latest() {
        return gate.pass(end.latest().state());
    }

    TableState atLevel(int level, TableState seen) {
        return gate.passAt(() -> level, seen);
    }

    void wakeIfBehind(TableState seen) {
        gate.wakeIfBehind(seen);
    }

    private TableState served(TableState seen) {
        TableState state = gate.pass(seen);
        if (state.header().dropped()) {
            throw Server.noSuchTable(state.name());
        }
        return state;
    }

    @Override
    public TableState known() {
        return timeline.known().state();
    }

    @Override
    public boolean loaded() {
        return timeline.loaded();
    }

    @Override
    public TimeUnits timeUnits() {
        return host.migrations().timeUnits(host.node());
    }

    @Override
    public FreshHashes freshHashes() {
        return new SequencersHashes(host, timeline);
    }

    @Override
    public boolean settle(long instant, boolean atAnyCost) {
        try {
            Settle settle = new Settle(instant, atAnyCost);
            return !notWorthAWait(settle) && source.awaitRecordBriefly(instant) && execute(settle) > 0;
        } catch (TidemarkException e) {
            LOG.debug("A read goes on without settling: {}", e.getMessage());
            return false;
        }
    }

    /** Reads must go on while the sequencer is frozen, and most can do without settling. */
    private boolean notWorthAWait(SequencerRequest<?> command) {
        return command instanceof Settle settle && !settle.atAnyCost() && takeovers.sequencerIsSilent();
    }

    @Override
    public void noteFailedRead(TidemarkException failure) {
        failedReads.note(failure);
    }

    @Override
    public void reportDamagedRun(long indexId, String location) {
        execute(new ReportDamagedRun(indexId, location));
    }

    @Override
    public @Nullable Surveyors surveyors(TableState state) {
        return BoardSurveyors.ifWorthwhile(host.node(), host.board(), host.lifetime(), state);
    }

    @Override
    public ReadWorkers readWorkers() {
        return readWorkers;
    }

    @Override
    public <T> T whilePinned(PinnedWork<T> work) {
        long pin = execute(new ReadPin.Take());
        Lifetime holding = new Lifetime(scheduler);
        AtomicReference<Command> renewal = new AtomicReference<>(new ReadPin.Renew(pin));
        holding.repeat(
                "Renewing pin " + pin,
                ReadPins.LEASE.dividedBy(4),
                () -> execute(Objects.requireNonNull(renewal.get())));
        try {
            return work.on(fresh(), last -> {
                if (last.header().level() >= ReadPin.RenewUpTo.FEATURE_LEVEL) {
                    renewal.set(new ReadPin.RenewUpTo(pin, last.instant()));
                }
            });
        } catch (DamagedObjectException damage) {
            // No pin holds the objects of a dropped table, for which this throws.
            fresh();
            throw damage;
        } finally {
            holding.end();
            host.lifetime().attempt("Ending pin " + pin, () -> scheduler.forAll(() -> execute(new ReadPin.End(pin))));
        }
    }

    <R> R execute(SequencerRequest<R> command) {
        return execute(command, null, Caller.PRESENT);
    }

    <R> R execute(SequencerRequest<R> command, @Nullable TableState atArrival, Caller caller) {
        if (!usage.beginCommand()) {
            return tables.hosted(id).execute(command, atArrival, caller);
        }
        try {
            timeline.log()
                    .checkWritable(gate.passAt(() -> FeatureLevel.neededBy(command), gate.pass(known())), command);
            R reply = repeat(command, atArrival, caller);
            if ((command instanceof Guarded guarded ? guarded.alteration() : command) instanceof DropTable) {
                unlist();
            }
            return reply;
        } finally {
            usage.endCommand();
        }
    }

    /** Repeats the command through changes of sequencer, until it has an outcome or its time is up. */
    private <R> R repeat(SequencerRequest<R> command, @Nullable TableState atArrival, Caller caller) {
        CommandAttempts<R> copies = new CommandAttempts<>(host.node(), command, atArrival, timeline, caller);
        long startNanos = scheduler.nanoTime();
        BooleanSupplier inTime = () -> scheduler.since(startNanos).compareTo(command.timeout()) < 0
                && host.lifetime().alive()
                && !notWorthAWait(command)
                && outage(command, startNanos).isEmpty();
        String heard = "";
        for (int tries = 1; ; tries++) {
            CompletableFuture<Boolean> ownTerm = takeovers.nextTerm();
            String earlier = heard;
            try {
                return copies.next(new CommandAttempts.ToSequencer() {
                    @Override
                    public <T> T send(SequencerRequest<T> copy) {
                        return attempt(copy, caller, inTime, earlier);
                    }
                });
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.UNAVAILABLE
                        || !copies.worthRepeating()
                        || !inTime.getAsBoolean()
                        || scheduler.deadline().hasPassed()) {
                    throw outage(command, startNanos)
                            .filter(_ -> e.code() == ErrorCode.UNAVAILABLE)
                            .map(found ->
                                    ErrorCode.UNAVAILABLE.error("The outcome is unknown. " + found.withoutObjects(), e))
                            .orElse(e);
                }
                heard = ". The attempt before got: " + e.getMessage();
            }
            // The first command of a sleeping table waits only for the fence.
            scheduler.awaitDone(ownTerm, RETRY_PAUSE.multipliedBy(Math.min(tries, 4)));
        }
    }

    /** A command that may take hours does not wait that long for a store that is full or gone. */
    private Optional<StoreTrouble> outage(SequencerRequest<?> command, long startNanos) {
        StoreHealth stores = host.node().store().health();
        boolean needsAll = (command instanceof Guarded guarded ? guarded.alteration() : command) instanceof Compact;
        return scheduler.since(startNanos).compareTo(OUTAGE_PATIENCE) < 0
                ? Optional.empty()
                : stores.troubles().stream()
                        .filter(trouble -> trouble.crippling()
                                || (needsAll && stores.standings().get(trouble.store()) == Standing.AWAY))
                        .findFirst();
    }

    /** Returns once the table is dropped, whether by this call, a lost attempt of it, or another. */
    void drop(boolean keepFiles) {
        drop(new DropTable(keepFiles), null, Caller.PRESENT);
    }

    /** @param drop a {@link DropTable}, which may be bound to an instant */
    void drop(Command drop, @Nullable TableState atArrival, Caller caller) {
        try {
            execute(drop, atArrival, caller);
        } catch (TidemarkException e) {
            if (!timeline.fresh().state().header().dropped()) {
                throw e;
            }
            unlist();
        }
    }

    private void unlist() {
        // Another server may have recorded the drop, whose instant is needed.
        host.lifetime()
                .attempt(
                        "Unlisting a dropped table",
                        () -> host.liveNames()
                                .unlist(dropped() ? known() : timeline.fresh().state()));
    }

    <R> R executeHere(SequencerRequest<R> command, @Nullable String author) {
        Leadership leadership = takeovers.leadership().orElseThrow(TakeoverPolicy::notLeading);
        if (!usage.beginCommand()) {
            throw TakeoverPolicy.notLeading();
        }
        try {
            return Author.actingAs(author, () -> command.answer(leadership));
        } catch (DamagedObjectException damage) {
            // A fence ends this term's pins, so the object may just have been cleaned up by a successor.
            leadership.term().confirmedState();
            throw damage;
        } finally {
            usage.endCommand();
        }
    }

    private static Optional<WithdrawCommit> withdrawalOf(SequencerRequest<?> command, TableState table) {
        return (command instanceof ReportedCommit reported ? reported.commit() : command) instanceof Commit commit
                        && table.header().level() >= WithdrawCommit.FEATURE_LEVEL
                        && commit.isLarge()
                ? Optional.of(new WithdrawCommit(commit.requestId()))
                : Optional.empty();
    }

    /** @param earlier what the last attempt heard, which may be why this one gets no answer */
    private <R> R attempt(SequencerRequest<R> command, Caller caller, BooleanSupplier inTime, String earlier) {
        TableState known = timeline.known().state();
        if (known.header().dropped()) {
            throw Server.noSuchTable(known.name());
        }
        Leader leader = known.leader();
        if (leader.asleep()) {
            wakeRequest.callHome();
            // Another server may have woken it, or be about to.
            timeline.fresh();
            throw TakeoverPolicy.notLeading();
        }
        boolean here = leader.url().isEmpty() || leader.url().equals(host.url());
        String author = Author.current();
        // As one that is forwarded, it may outlive its caller.
        CompletableFuture<R> outcome = scheduler.forAll(() -> scheduler.fork(() -> here
                ? executeHere(command, author)
                : new Message.Forward(id, Smile.write(command), author)
                        .send(host.node().transport(), leader.url(), command.timeout(), command.replyType())));
        // A frozen sequencer never replies, so its successor's fence ends the wait.
        Optional<WithdrawCommit> withdrawal = withdrawalOf(command, known);
        while (!scheduler.awaitWhileWanted(outcome, CHECK_INTERVAL)) {
            // A caller that has only half closed its connection still gets the outcome.
            if (withdrawal.isPresent() && !caller.waiting()) {
                WithdrawCommit once = withdrawal.get();
                scheduler.startForAll(() -> host.lifetime().attempt("Withdrawing a commit", () -> execute(once)));
                withdrawal = Optional.empty();
            }
            if (!inTime.getAsBoolean() || !timeline.known().state().leader().equals(leader)) {
                throw ErrorCode.UNAVAILABLE.error(
                        "The table's sequencer did not answer in time, so the outcome is unknown" + earlier);
            }
        }
        return scheduler.await(outcome);
    }
}
