package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.cluster.panel.LogEnd;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.job.Term;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.repair.NewDeletes;
import io.tidemark.timeline.change.LevelRaised;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.Sequencer;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this server tries to become a table's sequencer. That only affects speed: the fence decides who is one.
 */
final class TakeoverPolicy {

    private static final Logger LOG = LoggerFactory.getLogger(TakeoverPolicy.class);

    private static final Duration SILENCE = Duration.ofMillis(1250);

    /** A sequencer that misses pings but still writes is most likely busy, so it gets this much more to reply, however late. */
    private static final Duration GRACE_WHILE_WRITING = Duration.ofMillis(750);

    /** No silence is borne for longer. That of a numbered log's sequencer always is, since it must be asked to pause. */
    private static final Duration LONGEST_SILENCE = Duration.ofMillis(5300);

    /** A log that has not grown for this long has stopped. */
    private static final Duration STILL_LOG = Duration.ofMillis(800);

    /** By then a server that is able to has taken over. */
    private static final Duration LONGEST_SUCCESSION = Duration.ofSeconds(2);
    /** Far too short for a takeover, but a read that can do without the sequencer waits no longer for it. */
    private static final Duration SLOW_REPLY = Duration.ofMillis(300);

    private static final Duration LONGEST_LEAVING = Duration.ofSeconds(1);
    /** A single miss may be this server's own pause. */
    private static final int MISSES = 2;

    private static final int FENCE_TRIES = 4;
    private static final int HAND_OVER_TRIES = 3;
    private static final int MOST_DOUBLINGS = 3;
    private static final Duration LONGEST_STALL = Duration.ofSeconds(5);

    private record Unanswered(long epoch, long sinceNanos) {}

    private final Host host;
    private final LogEnd logEnd;
    private final Timeline timeline;
    private final BooleanSupplier hasName;
    private final Supplier<TableReader> reader;

    /** An instant that the sequencer has named and this server has yet to reach, or zero. */
    private final AtomicLong toReach = new AtomicLong();

    private volatile @Nullable Leadership leadership;
    private volatile CompletableFuture<Boolean> nextTerm = new CompletableFuture<>();
    private volatile long ownEpoch = -1;
    private volatile long deposedEpoch = -1;
    private volatile long relievedEpoch = -1;
    private long watchedEpoch = -1;
    private long heardNanos;
    private volatile long repliedNanos;
    private volatile @Nullable Long vouchedNanos;
    private volatile @Nullable Unanswered unanswered;
    private int misses;
    private @Nullable Long offeredNanos;
    private volatile long slotLastSeen;
    private long grewNanos;
    // Two servers that cannot reach each other would take turns, so each turn waits twice as long.
    private int unansweredTakeovers;

    TakeoverPolicy(Host host, LogEnd logEnd, BooleanSupplier hasName, Supplier<TableReader> reader) {
        this.hasName = hasName;
        this.reader = reader;
        this.host = host;
        this.logEnd = logEnd;
        this.grewNanos = host.node().scheduler().nanoTime();
        this.timeline = logEnd.timeline();
    }

    Optional<Leadership> leadership() {
        return Optional.ofNullable(leadership)
                .filter(own -> own.term().lifetime().alive());
    }

    /** Completes when this server next becomes the sequencer. */
    CompletableFuture<Boolean> nextTerm() {
        return nextTerm;
    }

    /** The reply to a ping. A sequencer that cannot write is as good as none. One that misses its own commits keeps its place. */
    Optional<Long> vouch() {
        OptionalLong lost = timeline.lostInstant();
        if (lost.isPresent()) {
            return Optional.of(lost.getAsLong());
        }
        return leadership()
                .map(own -> own.term().sequencer())
                .filter(sequencer -> sequencer.stalledFor().compareTo(LONGEST_STALL) < 0)
                .map(sequencer -> sequencer.state().instant());
    }

    /** Whether another server has lately answered as the sequencer. */
    boolean ledElsewhere() {
        return vouchedNanos instanceof Long nanos
                && host.node().scheduler().since(nanos).compareTo(LONGEST_SUCCESSION) < 0;
    }

    /** Whether the sequencer is another server, which has left the last ping unanswered for a while. */
    boolean sequencerIsSilent() {
        return unanswered instanceof Unanswered ping
                && ping.epoch() == timeline.known().state().leader().epoch()
                && host.node().scheduler().since(ping.sinceNanos()).compareTo(SLOW_REPLY) >= 0;
    }

    static TidemarkException notLeading() {
        return ErrorCode.UNAVAILABLE.error("The table is changing its sequencer");
    }

    /** The next {@link #watch} takes the table from this sequencer, unless it has been migrated by then. */
    void depose(Leader leader) {
        deposedEpoch = leader.epoch();
    }

    /** The next {@link #watch} takes the table from the sequencer of this term, which has asked for that. */
    void relieve(long epoch) {
        relievedEpoch = epoch;
    }

    private boolean isDeposed(TableState state) {
        return state.leader().epoch() == relievedEpoch
                || (state.leader().epoch() == deposedEpoch && !MigrationGate.admits(host, state));
    }

    void resign() {
        leadership().ifPresent(own -> own.term().sequencer().close());
    }

    /** Says in the log that the table has no sequencer, so that the next need not wait for this one's silence. */
    void handOver() {
        leadership()
                .ifPresent(own ->
                        host.node().scheduler().awaitDone(own.term().sequencer().leave(), LONGEST_LEAVING));
        resign();
        // That record may have failed, or still be on its way.
        for (int tries = 0; tries < HAND_OVER_TRIES && ownEpoch >= 0 && namesThisTerm(timeline.known()); tries++) {
            host.lifetime().attempt("Handing over a table", () -> {
                Head end = timeline.freshAndWhole();
                if (namesThisTerm(end)) {
                    Sequencer.takeOver(timeline, host.node().scheduler(), end, "")
                            .close();
                }
            });
        }
    }

    private boolean namesThisTerm(Head head) {
        return head.state().leader().epoch() == ownEpoch
                && !head.state().header().dropped();
    }

    /** The one to ping. */
    Optional<Leader> otherSequencer() {
        if (!timeline.loaded()) {
            return Optional.empty();
        }
        TableState state = timeline.known().state();
        return Optional.of(state.leader())
                .filter(leader -> !isVacant(leader) && !state.header().dropped());
    }

    /** Whether {@link #watch} has nothing to do until a ping says so. */
    boolean isCalm() {
        Leader leader = timeline.known().state().leader();
        return leadsAs(leader) || (leadership().isEmpty() && !isVacant(leader));
    }

    synchronized void notePing(Leader leader) {
        if (watches(leader) && !(unanswered instanceof Unanswered earlier && earlier.epoch() == leader.epoch())) {
            unanswered = new Unanswered(leader.epoch(), host.node().scheduler().nanoTime());
        }
    }

    /** A sequencer that stands down asks another server to wake its tables. Missed pings then show that it meant that. */
    synchronized void noteOffer(Leader leader) {
        if (watches(leader) && ledElsewhere()) {
            offeredNanos = host.node().scheduler().nanoTime();
        }
    }

    /** However late. */
    void noteReply() {
        repliedNanos = host.node().scheduler().nanoTime();
        unanswered = null;
    }

    /** Returns whether the log has grown. */
    boolean noteVouched(Leader leader, long instant) {
        synchronized (this) {
            if (watches(leader)) {
                heardNanos = host.node().scheduler().nanoTime();
                vouchedNanos = heardNanos;
                misses = 0;
                unansweredTakeovers = 0;
            }
        }
        if (timeline.known().state().instant() >= instant) {
            slotLastSeen = timeline.known().slot();
            logEnd.reach(instant);
            return false;
        }
        toReach.set(instant);
        return true;
    }

    /** Returns whether a takeover has been due for that long. */
    synchronized boolean noteMiss(Leader leader, Duration delay) {
        if (watches(leader)) {
            misses++;
        }
        return isOutOfPatience(delay);
    }

    /** For one thread at a time. */
    void watch() {
        boolean again = true;
        while (again) {
            again = look() && host.lifetime().alive();
        }
    }

    /** Returns true if only the log's growth has put off a takeover. */
    private boolean look() {
        Leader leader = timeline.known().state().leader();
        boolean deposed = isDeposed(timeline.known().state());
        if (leadsAs(leader) && !deposed) {
            return false;
        }
        resign();
        boolean vacant = isVacant(leader);
        long vouched = toReach.getAndSet(0);
        if (vouched > 0) {
            logEnd.reach(vouched);
        }
        if (!vacant && !deposed && !hasMissed(leader)) {
            return false;
        }
        Scheduler scheduler = host.node().scheduler();
        boolean overdue = !vacant && isOutOfPatience(Duration.ZERO);
        boolean givesWay = overdue && (isOffered() || letTheLogStop(leader));
        Head end = timeline.freshAndWhole();
        boolean busy = end.slot() > slotLastSeen;
        if (busy) {
            grewNanos = scheduler.nanoTime();
        }
        slotLastSeen = end.slot();
        boolean silent = givesWay || (isOutOfPatience(Duration.ZERO) && !busy);
        boolean handedOver =
                end.state().leader().url().isEmpty() && !end.state().leader().resting();
        boolean due = handedOver
                || isDeposed(end.state())
                || ((vacant || silent) && end.state().leader().equals(leader));
        if (due && host.candidacy().stands() && !end.state().header().dropped()) {
            lead(fence(end));
            synchronized (this) {
                unansweredTakeovers += vacant || handedOver ? 0 : 1;
            }
            return false;
        }
        if (overdue
                && busy
                && end.state().leader().equals(leader)
                && host.candidacy().stands()) {
            host.panel().callTruce();
        }
        return busy
                && !vacant
                && isOutOfPatience(Duration.ZERO)
                && host.candidacy().stands();
    }

    /** Waits for as long as shows that a log has stopped. Once its sequencer's time is up, returns true. */
    private boolean letTheLogStop(Leader leader) {
        Scheduler scheduler = host.node().scheduler();
        boolean growing = scheduler.since(grewNanos).compareTo(LONGEST_SUCCESSION) < 0;
        Duration wait = Collections.min(List.of(
                STILL_LOG.minus(scheduler.since(grewNanos)),
                silenceWhileWriting().minus(scheduler.since(repliedNanos))));
        if (wait.isPositive()) {
            scheduler.sleep(wait);
        }
        boolean asks = growing && !mayBeBusy() && host.candidacy().stands();
        if (asks && !timeline.known().byTerms()) {
            timeline.log().numbered().askToPause(scheduler, leader.epoch());
        }
        return asks;
    }

    private boolean mayBeBusy() {
        return host.node().scheduler().since(repliedNanos).compareTo(silenceWhileWriting()) < 0;
    }

    private Duration silenceWhileWriting() {
        return timeline.known().byTerms()
                ? Collections.min(List.of(silence().plus(GRACE_WHILE_WRITING), LONGEST_SILENCE))
                : LONGEST_SILENCE;
    }

    private synchronized Duration silence() {
        return Collections.min(
                List.of(SILENCE.multipliedBy(1L << Math.min(unansweredTakeovers, MOST_DOUBLINGS)), LONGEST_SILENCE));
    }

    private boolean leadsAs(Leader leader) {
        return leader.epoch() == ownEpoch
                && leadership().isPresent()
                && host.candidacy().unfitness().isEmpty();
    }

    private boolean isVacant(Leader leader) {
        return leader.url().isEmpty() || leader.url().equals(host.url());
    }

    /** Starts the count anew for a later sequencer, and returns false for an earlier one. */
    private synchronized boolean watches(Leader leader) {
        if (leader.epoch() > watchedEpoch) {
            watchedEpoch = leader.epoch();
            heardNanos = host.node().scheduler().nanoTime();
            repliedNanos = heardNanos;
            offeredNanos = null;
            misses = 0;
        }
        return leader.epoch() == watchedEpoch;
    }

    private synchronized boolean hasMissed(Leader leader) {
        return watches(leader) && misses > 0;
    }

    private synchronized boolean isOffered() {
        return offeredNanos instanceof Long nanos
                && host.node().scheduler().since(nanos).compareTo(LONGEST_SILENCE) < 0;
    }

    private synchronized boolean isOutOfPatience(Duration delay) {
        Duration patience = isOffered() ? Duration.ZERO : silence();
        return misses >= MISSES && host.node().scheduler().since(heardNanos).compareTo(patience.plus(delay)) >= 0;
    }

    /** A rival may have been lost on its way, and in a numbered log a sequencer that still writes wins most races. */
    private Sequencer fence(Head first) {
        Head end = first;
        for (int tries = 1; ; tries++) {
            try {
                return Sequencer.takeOver(
                        timeline,
                        host.node().scheduler(),
                        end,
                        host.url(),
                        host.memory().firstInstant());
            } catch (TidemarkException lost) {
                end = timeline.freshAndWhole();
                if (tries == FENCE_TRIES
                        || !end.state().leader().equals(first.state().leader())) {
                    throw lost;
                }
            }
        }
    }

    /** No job or command looks at the levels below the least. */
    private void migrate(Term term) {
        try {
            if (term.state().header().level() < FeatureLevel.LEAST) {
                term.record(new LevelRaised(FeatureLevel.LEAST));
            }
            host.migrations().beforeServing(term);
        } catch (RuntimeException e) {
            term.sequencer().close();
            throw e;
        }
    }

    /** Makes the table, with this server as its sequencer. Nothing may {@link #watch} meanwhile. */
    void create(TableCreated created) {
        lead(Sequencer.create(timeline, host.node().scheduler(), created, host.url()));
    }

    private void lead(Sequencer sequencer) {
        Scheduler scheduler = host.node().scheduler();
        ownEpoch = sequencer.state().leader().epoch();
        NewDeletes newDeletes = new NewDeletes(host.node());
        Term term = new Term(
                host.node(),
                sequencer,
                host.board(),
                new Lifetime(scheduler, sequencer.ended()),
                host.rounds(),
                newDeletes::readBack,
                () -> host.migrations().timeUnits(host.node()));
        migrate(term);
        leadership = Leadership.begin(
                term,
                newDeletes,
                timeline,
                host.writes(),
                host.imports(),
                host.hashes(),
                host.entries(),
                host.fileRoom(),
                hasName,
                new SourceHandOver(host, term, timeline),
                reader);
        LOG.info("Sequencing table {} from instant {}", sequencer.state().name(), ownEpoch);
        if (!host.lifetime().alive()) {
            resign();
        }
        CompletableFuture<Boolean> begun = nextTerm;
        nextTerm = new CompletableFuture<>();
        begun.complete(true);
    }
}
