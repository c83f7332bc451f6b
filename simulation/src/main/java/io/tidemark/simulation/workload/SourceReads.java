package io.tidemark.simulation.workload;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.verify.Verification;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.Violation;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An analyst who knows the source: reads of its latest snapshot must be fresh, and those by id must be of that one. */
final class SourceReads {
    private static final int ROUNDS_OF_REST = 3;
    private static final Duration SLEEP = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Client client;
    private final ModelSource source;
    private final Dice dice;

    SourceReads(Cluster cluster, Client client) {
        this.cluster = cluster;
        this.client = client;
        this.source = cluster.source();
        this.dice = cluster.world().dice();
    }

    void step() {
        List<Long> history = source.history();
        long asked = history.get(Math.max(0, history.size() - dice.between(1, 6)));
        boolean latest = asked == SourceSnapshot.NO_ID || dice.chance(0.7);
        try {
            if (latest) {
                readLatest();
            } else {
                Reply reply = client.ask(
                        "snapshot",
                        (server, _) -> scan(
                                server,
                                ReadOptions.LATEST.withAt(
                                        server.source(Cluster.TABLE).history().instantOf(asked))));
                check(reply, List.of(asked));
            }
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.EXPIRED) {
                Violation.unless(!latest, () -> "A read that named no snapshot was refused. " + e.getMessage());
                Violation.unless(
                        mayHaveExpired(asked),
                        () -> "The source still serves snapshot " + asked + ". " + e.getMessage());
                return;
            }
            // An odd worker may be the only one left, and then its word is all there is.
            if (e.code() != ErrorCode.NOT_READY || !e.getMessage().contains(Violation.PLANNED)) {
                throw e;
            }
        }
    }

    private boolean mayHaveExpired(long snapshotId) {
        List<Long> followed = cluster.oracle().model().mirrored();
        if (!followed.contains(snapshotId)) {
            return mayBeLeftOut(snapshotId);
        }
        return !source.serves(snapshotId)
                || source.history().indexOf(snapshotId)
                        <= source.placeInHistory(cluster.oracle().shortestRetention());
    }

    private boolean mayBeLeftOut(long snapshotId) {
        List<Long> history = source.history();
        return !source.serves(snapshotId)
                || source.hasRolledBack(snapshotId)
                || history.indexOf(snapshotId)
                        < history.indexOf(cluster.oracle().model().mirrored().getFirst());
    }

    /** The sequencer sleeps through a commit and its rollback, so it agrees with the source and its successor does not. */
    void readFromADeposedSequencer(SourceWriter writer) {
        SimulatedProcess process = client.process();
        step();
        Machine old = cluster.sequencer();
        SimulatedProcess sleeper = old.process();
        sleeper.pause();
        cluster.world().after(SLEEP, sleeper::resume);
        Runnable rollBack = writer.appendForNow();
        process.sleep(SLEEP.minusMillis(50));
        rollBack.run();
        client.through(old);
        step();
    }

    /** Ends the faults, after which the table must catch up. */
    void awaitLatest() {
        cluster.faults().heal();
        client.awaitNone("Reads of the latest stay", () -> {
            cluster.machines().forEach(Machine::restart);
            return cluster.oracle().state().header().dropped() || Client.succeeds(this::step) && caughtUp()
                    ? List.of()
                    : List.of("behind");
        });
        List<Long> followed = cluster.oracle().model().mirrored();
        for (long id : source.history()) {
            Violation.unless(
                    followed.contains(id) || cluster.oracle().state().header().dropped() || mayBeLeftOut(id),
                    () -> "The follower passed over snapshot " + id + ", which the source still serves");
        }
    }

    /** For a cluster that closes idle tables, once the faults are healed. Commits come as the table goes to rest, and while it does. */
    void restAndWake(SourceWriter writer) {
        for (int round = 0; round < ROUNDS_OF_REST; round++) {
            client.process().sleep(dice.millis(0, 16_000));
            writer.step();
            if (!awaitRest()) {
                return;
            }
            cluster.world().reach(RarePath.FOLLOWED_TABLE_RESTED);
            if (dice.nextBoolean()) {
                writer.step();
            }
            if (dice.chance(0.2)) {
                dice.oneOf(cluster.servers()).crash();
            }
            if (dice.nextBoolean()) {
                Client.succeeds(this::step);
            }
            client.awaitNone("A table that nobody reads stays", () -> {
                cluster.machines().forEach(Machine::restart);
                return cluster.oracle().state().header().dropped() || caughtUp() ? List.of() : List.of("behind");
            });
        }
    }

    /** False if something keeps it awake, such as a pin whose reader has died. */
    private boolean awaitRest() {
        for (int i = 0; i < 120 && !cluster.oracle().state().leader().resting(); i++) {
            cluster.machines().forEach(Machine::restart);
            client.process().sleep(Duration.ofMillis(250));
        }
        return cluster.oracle().state().leader().resting();
    }

    /** For a table that has caught up. A verification must notice a difference, and the table must then be mended. */
    void awaitMending(SourceWriter writer) {
        awaitEveryTurn();
        TableState before = cluster.oracle().state();
        Optional<Index> index =
                before.indexes().values().stream().filter(Index::ready).findFirst();
        if (before.header().dropped() || index.isEmpty() || source.history().getLast() == SourceSnapshot.NO_ID) {
            return;
        }
        writer.amend();
        long wrong = before.snapshots().lastKey();
        client.awaitNone("A table that differs from its source stays", () -> {
            cluster.machines().forEach(Machine::restart);
            try {
                Client.succeeds(() -> {
                    Verification found = client.ask(
                            "verify",
                            (server, _) -> server.reader(Cluster.TABLE)
                                    .verify(index.get().name(), null));
                    Violation.unless(
                            !found.exact()
                                    || cluster.oracle().state().snapshots().lastKey() > wrong,
                            () -> "A table that differs from its source was called exact");
                });
            } catch (TidemarkException e) {
                if (e.code() == ErrorCode.NOT_FOUND || cluster.oracle().explains(e)) {
                    // With no index to verify, only the sequencer's own comparison is left.
                    Client.succeeds(() -> client.execute(new FollowCommand.DoubtInstant(wrong)));
                } else if (e.code() != ErrorCode.EXPIRED) {
                    throw e;
                }
            }
            TableState now = cluster.oracle().state();
            boolean mended = now.snapshots().lastKey() > wrong;
            Violation.unless(
                    !mended
                            || refusalOf(now, wrong) != null
                            || Objects.requireNonNull(now.following()).comparedAt() == 0,
                    () -> "An instant that differs from the source is still served");
            return now.header().dropped()
                            || (mended
                                    && refusalOf(now, wrong) == ErrorCode.EXPIRED
                                    && Objects.requireNonNull(now.following()).doubtedThrough() == 0)
                    ? List.of()
                    : List.of("wrong");
        });
    }

    /** Of a read at the last instant of a snapshot that has a successor. */
    private static @Nullable ErrorCode refusalOf(TableState state, long snapshot) {
        try {
            state.checkReadable(Objects.requireNonNull(state.snapshots().higherKey(snapshot)) - 1);
            return null;
        } catch (TidemarkException e) {
            return e.code();
        }
    }

    /** After a rollback the table can hold the current snapshot and yet have turns to follow, from a look that came earlier. */
    private void awaitEveryTurn() {
        client.awaitNone("A follower with turns to follow stays", () -> {
            cluster.machines().forEach(Machine::restart);
            try {
                return cluster.oracle().state().header().dropped()
                                || Client.succeeds(() -> client.execute(new FollowCommand.CatchUp()))
                        ? List.of()
                        : List.of("behind");
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.REFUSED && !e.getMessage().contains(Violation.PLANNED)) {
                    throw e;
                }
                return List.of("behind");
            }
        });
    }

    private boolean caughtUp() {
        return cluster.oracle().model().snapshotAt(Long.MAX_VALUE)
                == source.history().getLast();
    }

    private void readLatest() {
        Duration maxLag = Duration.ofMillis(dice.among(0, 0, 0, 300, 2_000));
        int oldest = source.placeInHistory(
                maxLag.isZero() ? maxLag : maxLag.plus(cluster.faults().uncountedTime()));
        Reply reply = client.ask("latest", (server, _) -> {
            server.source(Cluster.TABLE).catchUpWithin(maxLag);
            return scan(server, ReadOptions.LATEST.withMaxLag(maxLag));
        });
        check(reply, source.headsFrom(oldest));
    }

    private static Reply scan(Server server, ReadOptions options) {
        return Reply.drain(server.reader(Cluster.TABLE).scan(options), () -> {});
    }

    private void check(Reply reply, List<Long> allowed) {
        long snapshot = cluster.oracle().model().snapshotAt(reply.instant());
        Violation.unless(
                allowed.contains(snapshot),
                () -> "A read gave the source's snapshot " + snapshot + ", and not one of " + allowed);
        cluster.oracle().model().check("a scan", reply.instant(), _ -> true, reply.rows());
    }
}
