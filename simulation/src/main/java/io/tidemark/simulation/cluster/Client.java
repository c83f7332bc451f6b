package io.tidemark.simulation.cluster;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.AbortIndex;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.DeleteWhere;
import io.tidemark.engine.command.SequencerRequest;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Count;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.check.Oracle;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Cells;
import io.tidemark.simulation.model.ModelQuery;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.SimulatedProcess;
import io.tidemark.simulation.world.Violation;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A user's process, and the table that it works on. Everything that it is told goes past the oracle. */
public final class Client {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(15);

    private final Cluster cluster;
    private final Oracle oracle;
    private final SimulatedProcess process;
    private final ObjectStore store;
    private @Nullable Machine onlyServer;
    private final AtomicInteger names;

    Client(Cluster cluster, SimulatedProcess process) {
        this(cluster, process, cluster.oracle(), new AtomicInteger());
    }

    private Client(Cluster cluster, SimulatedProcess process, Oracle oracle, AtomicInteger names) {
        this.cluster = cluster;
        this.oracle = oracle;
        this.names = names;
        this.process = process;
        this.store = cluster.storeOf(process);
    }

    /** Returns false if the step met {@code unavailable}. */
    public static boolean succeeds(Runnable step) {
        try {
            step.run();
            return true;
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return false;
        }
    }

    public SimulatedProcess process() {
        return process;
    }

    public ObjectStore store() {
        return store;
    }

    public Oracle oracle() {
        return oracle;
    }

    /** One try to create the table. Returns this process as a client of whichever table then has the name. */
    public Client create(TableDefinition definition) {
        TableState table = ask("create", (server, host) -> {
            try {
                return server.createTable(definition);
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.EXISTS) {
                    throw e;
                }
                return server.table(definition.name());
            }
        });
        Oracle ofTable = cluster.oracleOf(table.id());
        ofTable.acknowledge(table.instant());
        return new Client(cluster, process, ofTable, names);
    }

    /** Otherwise each request goes to a random server. */
    public Client through(Machine server) {
        onlyServer = server;
        return this;
    }

    /** The request gets the server, and the scheduler of the server's process. */
    public <T> T ask(String what, BiFunction<Server, Scheduler, T> request) {
        Machine server =
                onlyServer != null ? onlyServer : cluster.world().dice().oneOf(cluster.servers());
        cluster.world().note(() -> process.name() + " asks " + server.name() + ": " + what);
        try {
            return cluster.send(process, server, what, TIMEOUT, request);
        } catch (TidemarkException e) {
            // Once the table is dropped, users carry on as they would through an outage.
            boolean gone =
                    e.code() == ErrorCode.NOT_FOUND && oracle.state().header().dropped();
            throw gone ? ErrorCode.UNAVAILABLE.error(e.getMessage(), e) : e;
        }
    }

    public TableState table() {
        long floor = oracle.acknowledged();
        TableState state =
                ask("table", (server, host) -> server.table(oracle.state().name()));
        if (!state.id().equals(oracle.state().id())) {
            Violation.unless(oracle.state().header().dropped(), () -> "Two tables have the name " + state.name());
            throw ErrorCode.UNAVAILABLE.error("The table has been made again");
        }
        checkReaches(floor, state.instant());
        return state;
    }

    public long execute(Command command) {
        if (command instanceof AbortIndex abort) {
            oracle.allowToFail(abort.index());
        } else if (command instanceof Clean clean && clean.retainSeconds() instanceof Long seconds) {
            oracle.allowRetention(seconds);
        }
        long instant = send(command);
        oracle.acknowledge(instant);
        return instant;
    }

    private <R> R send(SequencerRequest<R> command) {
        return ask(
                command.getClass().getSimpleName(),
                (server, host) -> isOfMainTable()
                        ? server.execute(Cluster.TABLE, command)
                        : server.execute(oracle.state(), command));
    }

    /** Returns the index's id. */
    /** @param condition its index is the name of a column */
    public long deleteWhere(String requestId, Question condition) {
        oracle.expectDeletion(requestId, condition);
        DeleteWhere.Done done = send(DeleteWhere.of(table(), requestId, condition.index(), _ -> condition.condition()));
        if (done.repeated()) {
            throw new AssertionError("Deletion " + requestId + " was taken for another condition's");
        }
        oracle.acknowledge(done.instant());
        oracle.judgeDeleted(requestId, done.instant());
        return done.instant();
    }

    public long plan(String name, List<String> columns, @Nullable Layout layout, long rowsPerSecond) {
        return execute(new CreateIndex(new IndexPlanned(process.uniqueName(), name, columns, layout, rowsPerSecond)));
    }

    public Cargo upload(TableSpec spec, PartKind kind, List<Object[]> rows) {
        long basis = Math.min(spec.instant(), oracle.acknowledged());
        Omissions omissions = new Omissions();
        if (kind == PartKind.RANKED_DELETES) {
            for (Object[] key : rows) {
                BitSet leftOut = new BitSet();
                leftOut.set(spec.schema().latestBy(), key[key.length - 1] == null);
                omissions.addRow(leftOut);
            }
        }
        return cargo(
                write(spec, kind, rows, omissions),
                kind == PartKind.ROWS ? Cargo.Kind.ROWS : Cargo.Kind.DELETES,
                rows,
                basis,
                List.of());
    }

    /** @param named the positions of the columns that the rows set. The others must be null. */
    public Cargo uploadUpdates(TableSpec spec, List<Integer> named, List<Object[]> rows) {
        long basis = Math.min(spec.instant(), oracle.acknowledged());
        List<Column> columns = spec.schema().columns();
        Omissions omissions = new Omissions();
        omissions.addToAllRows(columns.stream()
                .filter(column -> !named.contains(columns.indexOf(column)))
                .toList());
        return cargo(write(spec, PartKind.UPDATES, rows, omissions), Cargo.Kind.UPDATES, rows, basis, named);
    }

    private String write(TableSpec spec, PartKind kind, List<Object[]> rows, Omissions omissions) {
        return new PartWriter(store, process)
                .write(spec.schema(), CompletableFuture.completedFuture(spec), kind, rows.iterator(), omissions);
    }

    /** Writes plain Parquet outside the table, as a program that knows nothing of indexes would. */
    public Cargo writeFile(Schema schema, List<Object[]> rows) {
        return writeFile(newName(), schema, rows, store::put);
    }

    /** Replaces any file of that name. */
    public Cargo writeFile(String name, Schema schema, List<Object[]> rows) {
        return writeFile(name, schema, rows, cluster::putInLake);
    }

    private static Cargo writeFile(String name, Schema schema, List<Object[]> rows, BiConsumer<String, byte[]> put) {
        String location = Cluster.LAKE + name + ".parquet";
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(schema.columns(), bytes);
        rows.forEach(writer::write);
        writer.finish(location);
        put.accept(location, bytes.toByteArray());
        return cargo(location, Cargo.Kind.FILE, rows, 0, List.of());
    }

    public Write newRequest(List<Cargo> cargo, boolean upsert) {
        Write write = new Write(newName(), cargo, upsert);
        oracle.expect(write);
        return write;
    }

    /** One try. Returns the instant, or throws the error once the oracle has found it true. */
    public long commit(Write write) {
        Map<Boolean, List<String>> byIsFile = write.cargo().stream()
                .collect(Collectors.partitioningBy(
                        cargo -> cargo.kind() == Cargo.Kind.FILE,
                        Collectors.mapping(Cargo::name, Collectors.toList())));
        boolean repeat = oracle.model().instantOf(write).isPresent();
        try {
            long instant = execute(new Commit(
                    write.requestId(),
                    byIsFile.getOrDefault(false, List.of()),
                    byIsFile.getOrDefault(true, List.of()),
                    write.upsert()));
            oracle.judgeCommitted(write, instant);
            cluster.world().reachIf(repeat, RarePath.REPEAT_GOT_THE_FIRST_INSTANT);
            return instant;
        } catch (TidemarkException e) {
            oracle.judgeNotCommitted(write, e);
            throw e;
        }
    }

    /**
     * A lookup, or with no question a scan, through all its pages.
     *
     * @param dawdling how long the reader takes over each row
     */
    public Reply read(@Nullable Question question, ReadOptions options, Duration dawdling) {
        long floor = oracle.acknowledged();
        Reply whole = readPages(
                (reader, asked) -> question == null ? reader.scan(asked) : question.ask(reader, asked),
                options,
                dawdling);
        if (question == null) {
            oracle.model().check("a scan", whole.instant(), row -> true, whole.rows());
        } else {
            Violation.unless(
                    oracle.anyStateSince(
                            floor,
                            state -> state.findIndex(question.index())
                                    .filter(Index::ready)
                                    .isPresent()),
                    () -> "Index " + question.index() + " answered, and was not ready");
            question.check(oracle.model(), whole);
        }
        return whole;
    }

    public Reply query(ModelQuery query, ReadOptions options, Duration dawdling) {
        Reply whole = readPages(query::ask, options, dawdling);
        query.check(oracle.model(), whole);
        return whole;
    }

    public void count(ModelQuery query, ReadOptions options) {
        long floor = oracle.acknowledged();
        Count count = ask("count", (server, _) -> query.count(readerOn(server), options));
        if (options.at() == null) {
            checkFresh(floor, count.instant());
        }
        query.check(oracle.model(), count);
    }

    private Reply readPages(BiFunction<TableReader, ReadOptions, Answer> read, ReadOptions options, Duration dawdling) {
        long floor = oracle.acknowledged();
        Reply page = readPage(read, options, dawdling);
        long instant = page.instant();
        List<List<@Nullable Object>> rows = new ArrayList<>(page.rows());
        while (page.nextPage().isPresent()) {
            cluster.world().reach(RarePath.READ_IN_PAGES);
            page = readPage(read, options.withAfter(page.nextPage().get()), dawdling);
            rows.addAll(page.rows());
        }
        if (options.at() instanceof Long at) {
            Violation.unless(at == instant, () -> "A read of instant " + at + " answered for " + instant);
        } else {
            checkFresh(floor, instant);
        }
        return new Reply(instant, rows, page.stats(), Optional.empty());
    }

    /** A count needs no values, so it has its own ways of telling which rows are live. */
    public Count count(Question question, ReadOptions options) {
        long floor = oracle.acknowledged();
        Count count = ask(
                "count",
                (server, host) ->
                        readerOn(server).count(question.index(), _ -> question.condition(), options.withExplain()));
        if (options.at() == null) {
            checkFresh(floor, count.instant());
        }
        long expected = oracle.model().rowsAt(count.instant()).stream()
                .filter(question::matches)
                .count();
        Violation.unless(
                count.count() == expected,
                () -> "Counted " + count.count() + " rows in " + question + " at " + count.instant() + ", not "
                        + expected);
        return count;
    }

    public void verify(String index) {
        Oracle.checkVerification(
                oracle.model(),
                index,
                ask("verify", (server, host) -> readerOn(server).verify(index, null)));
    }

    /** Waits until nothing is left, and fails the run if that takes a quarter of an hour. */
    public void awaitNone(String what, Supplier<Collection<?>> left) {
        long startNanos = process.nanoTime();
        while (!left.get().isEmpty()) {
            Duration waited = process.since(startNanos);
            Violation.unless(waited.compareTo(LONGEST_WAIT) < 0, () -> "No progress: " + what + " " + left.get());
            process.sleep(POLL.plus(waited.dividedBy(10)));
        }
    }

    private Reply readPage(BiFunction<TableReader, ReadOptions, Answer> read, ReadOptions options, Duration dawdling) {
        return ask("read", (server, host) -> {
            return Reply.drain(read.apply(readerOn(server), options), () -> {
                if (dawdling.isPositive()) {
                    host.sleep(dawdling);
                }
            });
        });
    }

    /** The others go by id, since a late request would reach the next table of their name. */
    private boolean isOfMainTable() {
        return oracle.equals(cluster.oracle());
    }

    private TableReader readerOn(Server server) {
        return isOfMainTable() ? server.reader(Cluster.TABLE) : server.reader(oracle.state());
    }

    private void checkFresh(long acknowledged, long instant) {
        // A record may end in the middle of a source's commit, whose rows no such read may give.
        long floor =
                oracle.stateAt(acknowledged).snapshots().headMap(acknowledged, true).descendingMap().values().stream()
                        .takeWhile(Snapshot::interim)
                        .mapToLong(snapshot -> snapshot.instant() - 1)
                        .min()
                        .orElse(acknowledged);
        checkReaches(floor, instant);
    }

    private void checkReaches(long floor, long instant) {
        Violation.unless(
                instant >= floor,
                () -> "A read of the latest instant gave " + instant + ", after " + floor + " was acknowledged");
        oracle.acknowledge(instant);
    }

    private String newName() {
        return process.name() + "-" + names.getAndIncrement();
    }

    private static Cargo cargo(String name, Cargo.Kind kind, List<Object[]> rows, long basis, List<Integer> named) {
        return new Cargo(
                name,
                kind,
                rows.stream().map(Cells::row).toList(),
                rows.isEmpty() ? 0 : rows.getFirst().length,
                basis,
                named);
    }
}
