package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A scripted run on two servers and two workers. The oracle checks each step as it does in a random run, and at the end
 * compares lookups with scans and the model at every retained instant.
 */
final class Story {
    /** Tables of these two columns, with {@code id} as the key, serve most reports. */
    static final Schema TAGGED = schema(List.of("id"), "id int", "tag string");

    static final Predicate<Call> PUT_OF_A_SLOT =
            call -> isAPut(call) && call.subject().matches(".*(/slots/.*|-slot-\\d+\\.a)");

    /** In a log by terms, that is its twin. */
    static final Predicate<Call> COPY_OF_A_SLOT =
            call -> isAPut(call) && call.subject().matches("witness/.*/copies/.*|.*-slot-\\d+\\.b");

    enum Log {
        NUMBERED,
        BY_TERMS;

        Cluster in(Cluster cluster) {
            cluster.releaseLevelOn(_ -> this == BY_TERMS);
            return cluster;
        }
    }

    private static final int SEEDS = 5;
    private static final Settings NO_BACKGROUND_UPKEEP =
            Settings.DEFAULT.with(Map.of("upkeep_millis", "86400000", "clean_millis", "86400000"));

    final Cluster cluster;
    final Client client;
    private int helpers;

    private Story(Cluster cluster, Client client) {
        this.cluster = cluster;
        this.client = client;
    }

    /** Seeds vary the latencies, the caches and which server is asked. */
    static void tell(Schema schema, Consumer<Story> script) {
        tell(Log.BY_TERMS, schema, script);
    }

    static void tell(Log log, Schema schema, Consumer<Story> script) {
        for (int seed = 1; seed <= SEEDS; seed++) {
            tell(
                    log.in(new Cluster(new World(seed, null), schema, Retention.DEFAULT, NO_BACKGROUND_UPKEEP)),
                    2,
                    script);
        }
    }

    static void tell(long seed, Schema schema, Retention retention, Settings settings, Consumer<Story> script) {
        tell(new Cluster(new World(seed, null), schema, retention, settings), 2, script);
    }

    static void tellOfQuickNodes(long seed, int servers, Consumer<Story> script) {
        tellOfQuickNodes(seed, servers, TAGGED, script);
    }

    static void tellOfQuickNodes(long seed, int servers, Schema schema, Consumer<Story> script) {
        tell(ofQuickNodes(seed, schema), servers, script);
    }

    static Cluster ofQuickNodes(long seed, Schema schema) {
        Cluster cluster = new Cluster(new World(seed, null), schema, Retention.DEFAULT, NO_BACKGROUND_UPKEEP);
        cluster.makeNodesQuick();
        return cluster;
    }

    static void tell(Cluster cluster, int servers, Consumer<Story> script) {
        cluster.run(servers, 2, 1, client -> {
            script.accept(new Story(cluster, client));
            if (cluster.oracle()
                    .state()
                    .retainedFiles()
                    .allMatch(file -> cluster.stores(file.source().location()))) {
                cluster.oracle().auditEverything();
            }
        });
    }

    /** Each column is a name and a type. */
    static Schema schema(List<String> key, String... columns) {
        return Schemas.create(
                Arrays.stream(columns)
                        .map(column -> column.split(" "))
                        .map(words -> new ColumnDefinition(words[0], words[1], false))
                        .toList(),
                key);
    }

    private static boolean isAPut(Call call) {
        return call.verb() == Call.Verb.PUT || call.verb() == Call.Verb.PUT_IF_ABSENT;
    }

    static Object[] row(Object... values) {
        return values;
    }

    static Predicate<Call> workerStores(String extension) {
        return call -> call.from().startsWith("worker")
                && call.writes()
                && call.subject().endsWith(extension);
    }

    static Predicate<Call> workerReads(String location) {
        return call -> call.from().startsWith("worker") && call.subject().equals(location);
    }

    TableState state() {
        return cluster.oracle().state();
    }

    TableSpec spec() {
        return client.table().spec();
    }

    String fileOf(long commit) {
        return state().retainedFiles()
                .filter(file -> file.addedAt() == commit)
                .findFirst()
                .orElseThrow()
                .source()
                .location();
    }

    Cargo upload(TableSpec spec, Object[]... rows) {
        return client.upload(spec, PartKind.ROWS, List.of(rows));
    }

    Write request(Cargo... cargo) {
        return client.newRequest(List.of(cargo), true);
    }

    long commit(Cargo... cargo) {
        return client.commit(request(cargo));
    }

    long write(Object[]... rows) {
        return commit(upload(spec(), rows));
    }

    long delete(Object... ids) {
        return commit(client.upload(
                spec(),
                PartKind.DELETES,
                Arrays.stream(ids).map(id -> new Object[] {id}).toList()));
    }

    void compact() {
        client.execute(new Compact(true));
    }

    void cleanAll() {
        client.execute(new Clean(0L, true));
    }

    /** The index is named after its columns. */
    void plan(Layout layout, String... columns) {
        client.plan(String.join("-", columns), List.of(columns), layout, 0);
    }

    void build(Layout layout, String... columns) {
        plan(layout, columns);
        awaitIndexes();
    }

    void awaitIndexes() {
        await(
                "all indexes ready and out of debt",
                () -> state().indexes().values().stream()
                        .allMatch(index ->
                                index.ready() && index.coverage().debt().isEmpty()));
        client.table();
    }

    /** Commits further rows until every run that now has rows of the table is merged away. Those of compacted files are left to expire. */
    void merge(String index, IntFunction<Object[]> filler) {
        Set<Long> files =
                state().filesAt(state().instant()).map(file -> file.id()).collect(Collectors.toSet());
        List<Long> before = state().index(index).coverage().runs().values().stream()
                .filter(stored -> Arrays.stream(stored.run().fileIds()).anyMatch(files::contains))
                .map(stored -> stored.id())
                .toList();
        assertThat(before).isNotEmpty();
        IntStream.range(before.size(), 8).forEach(i -> write(filler.apply(i)));
        await(
                "a merge",
                () -> Collections.disjoint(
                        before, state().index(index).coverage().runs().keySet()));
    }

    void await(String what, BooleanSupplier condition) {
        client.awaitNone("waiting for", () -> condition.getAsBoolean() ? List.of() : List.of(what));
    }

    Hold hold(Predicate<Call> calls) {
        return cluster.faults().holdNext(calls);
    }

    void reach(Hold hold) {
        hold.awaitCaught(client.process());
    }

    <T> CompletableFuture<T> meanwhile(Function<Client, T> work) {
        Client other = cluster.client("other-" + helpers++);
        return other.process().fork(() -> work.apply(other));
    }

    <T> T outcomeOf(CompletableFuture<T> work) {
        return client.process().await(work);
    }

    Reply read(String index, Condition condition, ReadOptions options) {
        return client.read(Question.of(state().schema(), state().index(index), condition), options, Duration.ZERO);
    }

    /** The first column of each match. The index alone must have found them. */
    List<Object> find(String index, Condition condition, ReadOptions options) {
        Reply reply = read(index, condition, options);
        assertThat(reply.stats().filesScanned())
                .as("files read without the index")
                .isZero();
        if (!reply.rows().isEmpty()) {
            assertThat(reply.stats().indexReads()).as("index reads").isPositive();
        }
        return reply.rows().stream().map(List::getFirst).toList();
    }

    List<Object> find(String index, Condition condition) {
        return find(index, condition, ReadOptions.LATEST);
    }

    List<Object> equalTo(String index, Object... value) {
        return find(index, Condition.equalTo(value));
    }

    List<Object> equalToAt(long instant, String index, Object... value) {
        return find(index, Condition.equalTo(value), ReadOptions.LATEST.withAt(instant));
    }
}
