package io.tidemark.simulation.workload;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.check.Oracle;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.model.ModelQuery;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.model.RandomInstant;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An analyst: scans, lookups, queries and verification, at any instant, in pages, and sometimes slowly. */
final class Reader {
    private static final Pattern EXPIRED_INSTANT = Pattern.compile("Instant ([0-9]+) has expired");

    private final Client client;
    private final World world;
    private final Dice dice;
    private final Oracle oracle;

    Reader(Cluster cluster, Client client) {
        this.client = client;
        this.world = cluster.world();
        this.dice = world.dice();
        this.oracle = client.oracle();
    }

    void step() {
        TableState state = oracle.state();
        long floor = oracle.acknowledged();
        Index index = state.indexes().isEmpty() || dice.chance(0.2)
                ? null
                : dice.oneOf(List.copyOf(state.indexes().values()));
        long oldest = Math.max(1, state.horizon() - 3);
        ReadOptions options = oldest < floor && dice.nextBoolean()
                ? ReadOptions.LATEST.withAt(RandomInstant.between(dice, state, oldest, floor))
                : ReadOptions.LATEST;
        try {
            if (index != null && dice.chance(0.1)) {
                options = ReadOptions.LATEST;
                client.verify(index.name());
                world.reach(RarePath.INDEX_VERIFIED);
            } else if (dice.chance(0.3)) {
                Index suited = index;
                index = null;
                if (suited != null && suited.ready() && dice.nextBoolean()) {
                    querySuiting(state.schema(), suited.spec(), options);
                } else {
                    query(state, options);
                }
            } else if (index != null && index.spec().layout() == Layout.SORTED && dice.chance(0.3)) {
                count(Question.random(dice, oracle.model(), state.schema(), index), options);
            } else {
                read(state, index, dice.chance(0.15) ? options.withLimit(dice.between(2, 20)) : options);
            }
        } catch (TidemarkException e) {
            if (!isTrue(e, floor, index, options.at() instanceof Long at ? at : instantOfLatest(e, floor))) {
                throw e;
            }
        }
    }

    /** Counts most rows while there are keys to settle and an index to probe for them, which other reads seldom meet. */
    void countBesideTheTail() {
        TableState state = oracle.state();
        long floor = oracle.acknowledged();
        List<Index> ready =
                state.indexes().values().stream().filter(Index::ready).toList();
        List<Index> sorted = ready.stream()
                .filter(index -> index.spec().layout() == Layout.SORTED
                        && index.spec().columns().size() == 1)
                .toList();
        if (sorted.isEmpty()
                || !state.tail().unsettledBy(floor)
                || ready.stream().noneMatch(index -> index.spec().encodesKeyOf(state.schema()))) {
            return;
        }
        Index index = dice.oneOf(sorted);
        try {
            count(Question.of(state.schema(), index, new Condition.Range(null, null)), ReadOptions.LATEST);
        } catch (TidemarkException e) {
            if (!isTrue(e, floor, index, instantOfLatest(e, floor))) {
                throw e;
            }
        }
    }

    private void query(TableState state, ReadOptions options) {
        ModelQuery query = ModelQuery.random(dice, oracle.model(), state);
        if (dice.chance(0.2)) {
            client.count(query, options);
            return;
        }
        Reply reply = client.query(
                query,
                dice.nextBoolean() ? options.withLimit(dice.between(3, 20)) : options,
                dice.chance(0.2) ? dice.millis(20, 3000) : Duration.ZERO);
        world.reachIf(Objects.requireNonNull(reply.stats().indexes()).size() > 1, RarePath.QUERY_OF_SEVERAL_INDEXES);
    }

    private void querySuiting(Schema schema, IndexSpec index, ReadOptions options) {
        boolean hasOrder = index.layout() == Layout.SORTED && !index.terms().ofElements();
        boolean hasFunction = index.terms().texts().getFirst().endsWith(")");
        ModelQuery query = hasOrder && (!hasFunction || dice.chance(0.3))
                ? ModelQuery.inOrderOf(dice, schema, index)
                : ModelQuery.underFunctionsOf(dice, oracle.model(), schema, index);
        client.query(query, options.withLimit(dice.between(3, 10)), Duration.ZERO);
    }

    private void count(Question question, ReadOptions options) {
        world.reachIf(
                client.count(question, options).explain().stream().anyMatch(line -> line.startsWith("Workers probe")),
                RarePath.COUNT_PROBED_THE_TAIL);
    }

    private void read(TableState state, @Nullable Index index, ReadOptions options) {
        Question question = index == null ? null : Question.random(dice, oracle.model(), state.schema(), index);
        Reply reply = client.read(question, options, dice.chance(0.2) ? dice.millis(20, 3000) : Duration.ZERO);
        if (index != null) {
            world.reachIf(reply.instant() < index.id(), RarePath.LOOKUP_BEFORE_THE_PLAN);
            world.reachIf(
                    question != null
                            && question.manner().covered()
                            && !reply.rows().isEmpty(),
                    RarePath.LOOKUP_COVERED);
            world.reachIf(reply.stats().filesScanned() > 0, RarePath.LOOKUP_READ_DEBT);
        }
    }

    /** Such a read may have begun after its floor, at a snapshot that is lost while those before it stay. */
    private static long instantOfLatest(TidemarkException error, long floor) {
        Matcher expired = EXPIRED_INSTANT.matcher(error.getMessage());
        return expired.lookingAt() ? Math.max(floor, Long.parseLong(expired.group(1))) : floor;
    }

    private boolean isTrue(TidemarkException error, long floor, @Nullable Index index, long at) {
        return switch (error.code()) {
            case EXPIRED -> {
                world.reach(RarePath.READ_EXPIRED);
                yield at < oracle.state().horizon() || Following.hasLost(oracle.state(), at);
            }
            case NOT_READY, NOT_FOUND, INVALID -> {
                world.reach(RarePath.LOOKUP_OF_AN_UNREADY_INDEX);
                // A page token is invalid once its index has given way to another of the same name.
                yield index != null
                        && oracle.anyStateSince(
                                floor,
                                state -> state.findIndex(index.name())
                                        .filter(Index::ready)
                                        .isEmpty());
            }
            default -> oracle.explains(error);
        };
    }
}
