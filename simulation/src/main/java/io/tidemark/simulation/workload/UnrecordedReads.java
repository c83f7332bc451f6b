package io.tidemark.simulation.workload;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.LatestRead;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.simulation.check.Oracle;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.model.ModelQuery;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.model.TableModel;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.Violation;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** An analyst whose reads do not wait for the follower. The instant that such a read names must never give other rows. */
final class UnrecordedReads {
    private static final Duration FOLLOWER_SEES_NOTHING_FOR = Duration.ofSeconds(3);

    private record Page(Reply reply, long snapshot) {}

    private record Asked(BiFunction<TableReader, ReadOptions, Answer> read, BiConsumer<TableModel, Reply> check) {}

    private final Cluster cluster;
    private final Client client;
    private final ModelSource source;
    private final Dice dice;
    private final Oracle oracle;

    UnrecordedReads(Cluster cluster, Client client) {
        this.cluster = cluster;
        this.client = client;
        this.source = cluster.source();
        this.dice = cluster.world().dice();
        this.oracle = cluster.oracle();
    }

    void step() {
        read(() -> client.process().sleep(dice.millis(0, 1500)));
    }

    /** Other servers see a snapshot that the source takes back before the follower can. */
    void readWhatIsTakenBack(SourceWriter writer) {
        source.blind(cluster.sequencer().process(), FOLLOWER_SEES_NOTHING_FOR);
        Runnable takeBack = writer.markForRollback();
        writer.step();
        read(() -> {
            takeBack.run();
            writer.step();
            source.expireAllBut(2);
            client.process().sleep(FOLLOWER_SEES_NOTHING_FOR.multipliedBy(2));
        });
    }

    /** The source expires the snapshots before one that other servers have read, and the follower has not seen. */
    void readWhatLosesItsPast(SourceWriter writer) {
        client.process().sleep(FOLLOWER_SEES_NOTHING_FOR);
        Machine sequencer = cluster.sequencer();
        source.blind(sequencer.process(), FOLLOWER_SEES_NOTHING_FOR.multipliedBy(2));
        client.process().sleep(Duration.ofMillis(500));
        writer.appendForNow();
        writer.step();
        cluster.servers().stream()
                .filter(server -> !server.equals(sequencer))
                .findFirst()
                .ifPresent(client::through);
        read(() -> {
            source.expireAllBut(dice.among(1, 1, 2));
            client.process().sleep(Duration.ofSeconds(dice.among(0, 4, 10, 10)));
        });
    }

    private void read(Runnable beforeReadingAgain) {
        TableState state = oracle.state();
        // The store may have a slot that nobody has been told of yet.
        long floor = oracle.acknowledged();
        List<Index> ready =
                state.indexes().values().stream().filter(Index::ready).toList();
        Index index = ready.isEmpty() || dice.chance(0.2) ? null : dice.oneOf(ready);
        Asked question = randomQuestion(state, index);
        Duration maxLag = Duration.ofMillis(dice.among(0, 0, 0, 300, 2_000));
        int oldest = source.placeInHistory(
                maxLag.isZero() ? maxLag : maxLag.plus(cluster.faults().uncountedTime()));
        ReadOptions options = ReadOptions.LATEST.upToSource();
        options = dice.chance(0.3) ? options.withLimit(dice.between(2, 20)) : options;
        Page first = null;
        try {
            first = ask(question, options.withMaxLag(maxLag));
            long snapshot = first.snapshot;
            List<Long> allowed = source.headsFrom(oldest);
            Violation.unless(
                    allowed.contains(snapshot),
                    () -> "A read gave the source's snapshot " + snapshot + ", and not one of " + allowed);
            cluster.world().reachIf(first.reply.instant() > oracle.state().instant(), RarePath.READ_AHEAD_OF_THE_LOG);
            List<List<@Nullable Object>> rows = checkWithLaterPages(question, options, first, snapshot);
            beforeReadingAgain.run();
            ReadOptions again = options.withAt(first.reply.instant());
            Violation.unless(
                    checkWithLaterPages(question, again, ask(question, again), snapshot)
                                    .equals(rows)
                            && checkWithLaterPages(question, options, first, snapshot)
                                    .equals(rows),
                    () -> "Instant " + again.at() + " gave its rows in two orders");
            cluster.world()
                    .reachIf(
                            SnapshotInstants.isRenumbered(oracle.state(), first.reply.instant()),
                            RarePath.RENUMBERED_INSTANT_READ);
        } catch (TidemarkException e) {
            if (!isTrue(e, Math.min(floor, state.instant()), index, first)) {
                throw e;
            }
        }
    }

    private Asked randomQuestion(TableState state, @Nullable Index index) {
        if (index == null) {
            return new Asked(
                    TableReader::scan,
                    (model, reply) -> model.check("a scan", reply.instant(), _ -> true, reply.rows()));
        }
        if (dice.chance(0.3)) {
            ModelQuery query = ModelQuery.random(dice, oracle.model(), state);
            return new Asked(query::ask, query::check);
        }
        Question question = Question.random(dice, oracle.model(), state.schema(), index);
        return new Asked(question::ask, question::check);
    }

    private Page ask(Asked question, ReadOptions options) {
        return client.ask("read with no follower", (server, _) -> {
            TableReader reader = server.reader(Cluster.TABLE);
            Reply reply = Reply.drain(question.read().apply(reader, options), () -> {});
            try {
                return new Page(
                        reply,
                        server.source(Cluster.TABLE)
                                .history()
                                .snapshotAt(reply.instant())
                                .orElse(SourceSnapshot.NO_ID));
            } catch (TidemarkException e) {
                throw options.namedInstant() == null ? LatestRead.failure(e) : e;
            }
        });
    }

    private List<List<@Nullable Object>> checkWithLaterPages(
            Asked question, ReadOptions options, Page first, long snapshot) {
        long instant = first.reply.instant();
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (Page page = first; page != null; ) {
            long found = page.snapshot;
            Violation.unless(
                    found == snapshot,
                    () -> "Instant " + instant + " gave the snapshots " + snapshot + " and " + found);
            rows.addAll(page.reply.rows());
            page = page.reply
                    .nextPage()
                    .map(next -> ask(question, options.withAfter(next)))
                    .orElse(null);
        }
        TableModel model = oracle.model().with(instant, snapshot, source.rowsOf(snapshot));
        question.check().accept(model, new Reply(instant, rows, first.reply.stats(), Optional.empty()));
        return rows;
    }

    private boolean isTrue(TidemarkException error, long floor, @Nullable Index index, @Nullable Page first) {
        TableState now = oracle.state();
        boolean indexWent = index != null
                && oracle.anyStateSince(
                        floor, state -> !(state.indexes().get(index.id()) instanceof Index same && same.ready()));
        return switch (error.code()) {
            case EXPIRED -> first != null && isGone(first, now);
            // An odd worker may be the only one left, and then its word is all there is.
            case NOT_READY, NOT_FOUND, INVALID -> indexWent || oracle.explains(error);
            default -> oracle.explains(error);
        };
    }

    /** An instant that was read must give its rows again, in their order, for as long as the source itself could. */
    private boolean isGone(Page first, TableState now) {
        long instant = SnapshotInstants.resolveRows(now, first.reply.instant());
        if (instant < now.horizon() || Following.hasLost(now, instant)) {
            return true;
        }
        cluster.world().reach(RarePath.NAMED_INSTANT_NEVER_RECORDED);
        return !now.snapshots().containsKey(instant) && !source.serves(first.snapshot);
    }
}
