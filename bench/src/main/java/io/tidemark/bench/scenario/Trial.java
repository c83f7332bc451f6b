package io.tidemark.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.model.Judge;
import io.tidemark.bench.model.Ledger;
import io.tidemark.bench.model.Question;
import io.tidemark.bench.rig.Dataset;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.traffic.Destination;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.bench.traffic.Ingest;
import io.tidemark.bench.traffic.Instants;
import io.tidemark.bench.traffic.Lookups;
import io.tidemark.bench.traffic.OwnTable;
import io.tidemark.bench.traffic.QuestionMix;
import io.tidemark.bench.workload.Rows;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.NewTable;
import io.tidemark.client.Table;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A freshly imported benchmark table, with its writers, its upkeep and the judge of its answers. */
public final class Trial implements AutoCloseable {
    private static final int PARALLEL_CHECKS = 8;
    private static final int PARALLEL_PROBES = 32;
    private static final int MOST_PROBES = 10_000;
    private static final Duration DEBT_PATIENCE = Duration.ofMinutes(2);

    /**
     * @param upkeep how often compaction and cleanup are requested, on top of their own schedule; zero for never
     * @param limit the most rows that an analyst's lookup asks for
     */
    public record Settings(Duration retention, Duration upkeep, int limit) {}

    /** What every report ends with. */
    public record Summary(
            boolean ok,
            TableShape table,
            Traffic ingest,
            double importSeconds,
            int commits,
            int writerRetries,
            int upkeepRounds,
            Judge.Verdict checked,
            JsonNode tableAtEnd,
            Map<String, Object> rig) {}

    private static final int ROWS_PER_RANKED_IMPORT = 2_000_000;

    private final Rig rig;
    private final Workload workload;
    private final Settings settings;
    private final Dataset dataset;
    private final String name;
    private final Table table;
    private final Instants instants;
    private final Ledger ledger;
    private final Ingest ingest;
    private final QuestionMix questions;
    private final Judge judge;
    private final double importSeconds;
    private final CompletableFuture<Boolean> stopping = new CompletableFuture<>();
    private final AtomicInteger upkeepRounds = new AtomicInteger();

    /** A table that has just been taken in, with those who write to it and judge it. */
    record Opening(Table table, double seconds, Instants instants, Ledger ledger, Ingest ingest, Judge judge) {}

    public Trial(Rig rig, Workload workload, Settings settings) {
        Dataset dataset = new Dataset(rig.files(), rig.incoming(), rig.scheduler(), workload);
        rig.console()
                .say(
                        "Generating %,d rows in %,d files",
                        workload.shape().rows(), workload.shape().files());
        dataset.generate(0, 1);
        this(rig, workload, settings, dataset, imported(rig, workload, settings, dataset::uris, dataset::writeBatch));
    }

    /** For a table whose files come from elsewhere. */
    Trial(Rig rig, Workload workload, Settings settings, Opening opening) {
        this(rig, workload, settings, new Dataset(List.of(), rig.scheduler(), workload), opening);
    }

    private Trial(Rig rig, Workload workload, Settings settings, Dataset dataset, Opening opening) {
        this.rig = rig;
        this.workload = workload;
        this.settings = settings;
        this.dataset = dataset;
        this.table = opening.table();
        this.name = table.name();
        this.importSeconds = opening.seconds();
        this.instants = opening.instants();
        this.ledger = opening.ledger();
        this.ingest = opening.ingest();
        this.judge = opening.judge();
        this.questions = new QuestionMix(
                workload, ledger, settings.retention().multipliedBy(4).dividedBy(5));
    }

    /** @param writeBatch writes a batch's rows as a plain file, and returns its URI */
    static Opening imported(
            Rig rig,
            Workload workload,
            Settings settings,
            Supplier<List<String>> uris,
            IntFunction<String> writeBatch) {
        String name = "shipments_" + rig.scheduler().uniqueName().substring(0, 8);
        NewTable plain = new NewTable(
                        name, workload.rows().columns(), workload.shape().keyColumns())
                .withRetention(settings.retention());
        boolean latestBy = workload.traffic().latestBy();
        Table table = rig.client().createTable(latestBy ? plain.withLatestBy(Rows.EVENT_TIME) : plain);
        long start = System.nanoTime();
        List<String> files = uris.get();
        // Such a table holds the keys of each import in memory.
        int atOnce =
                latestBy ? Math.max(1, ROWS_PER_RANKED_IMPORT / workload.shape().rowsPerFile()) : files.size();
        long instant = 0;
        for (int from = 0; from < files.size(); from += atOnce) {
            instant = table.importFiles("import-" + from, files.subList(from, Math.min(files.size(), from + atOnce)))
                    .instantOrThrow();
        }
        return opening(rig, workload, table, instant, start, writeBatch);
    }

    /** As the command {@code import} does it: one request makes the table and begins the builds. */
    static Opening importedWhole(
            Rig rig,
            Workload workload,
            Settings settings,
            List<String> folders,
            List<IndexDefinition> indexes,
            IntFunction<String> writeBatch) {
        String name = "shipments_" + rig.scheduler().uniqueName().substring(0, 8);
        ObjectNode request =
                Json.object().put("table", name).putPOJO("source", folders).put("format", "parquet");
        request.putObject("properties")
                .put("tidemark.key", String.join(",", workload.shape().keyColumns()))
                .put(
                        "tidemark.retain-seconds",
                        String.valueOf(settings.retention().toSeconds()));
        long start = System.nanoTime();
        JsonNode reply = rig.client().post("/v1/imports", IndexDefinition.listIn(request, indexes));
        return opening(
                rig,
                workload,
                rig.client().table(name),
                reply.required("instant").asLong(),
                start,
                writeBatch);
    }

    private static Opening opening(
            Rig rig, Workload workload, Table table, long instant, long startNanos, IntFunction<String> writeBatch) {
        Ledger ledger = new Ledger(instant);
        double seconds = Window.since(startNanos).seconds();
        rig.console().say("Imported the files into %s in %.1f s", table.name(), seconds);
        Destination destination = new OwnTable(rig.scheduler(), table, workload, writeBatch);
        Ingest ingest = new Ingest(rig.scheduler(), destination, workload, ledger);
        return new Opening(table, seconds, Instants.of(table), ledger, ingest, judgeFor(rig));
    }

    static Judge judgeFor(Rig rig) {
        return new Judge(fault -> rig.console().say("FAULT: %s", fault));
    }

    /** Another table with the same traffic and settings. */
    Trial withOneRow() {
        TableShape shape = workload.shape();
        TableShape oneRow = new TableShape(shape.seed(), 1, 1, shape.width(), shape.key(), shape.ids());
        return new Trial(rig, new Workload(oneRow, workload.traffic()), settings);
    }

    /** The name of the local node that sequences the table. */
    String sequencer() {
        return rig.faults().nodeAt(get("").required("sequencer").asText());
    }

    Rig rig() {
        return rig;
    }

    Table table() {
        return table;
    }

    Workload workload() {
        return workload;
    }

    Ingest ingest() {
        return ingest;
    }

    Ledger ledger() {
        return ledger;
    }

    Dataset dataset() {
        return dataset;
    }

    Judge judge() {
        return judge;
    }

    QuestionMix questions() {
        return questions;
    }

    boolean ingesting() {
        return workload.traffic().writers() > 0;
    }

    /** The reply to a GET of the table, or of a route below it. */
    JsonNode get(String route) {
        return rig.client().get("/v1/tables/" + name + route);
    }

    JsonNode post(String route) {
        return rig.client().post("/v1/tables/" + name + route, Map.of());
    }

    Lookups lookups(IndexKind kind) {
        return lookups(table, kind);
    }

    Lookups lookups(Table through, IndexKind kind) {
        return new Lookups(through, instants, kind, workload, ledger, judge, settings.limit());
    }

    void startTraffic() {
        startTraffic(workload.traffic()::due);
    }

    void startTraffic(IntFunction<Duration> due) {
        ingest.start(judge, due);
        if (ingesting() && settings.upkeep().isPositive()) {
            var unused = rig.scheduler().start(this::keepUp);
        }
    }

    /** Lets traffic run undisturbed. */
    Window idle(Duration duration) {
        long start = System.nanoTime();
        rig.scheduler().sleep(duration);
        return Window.since(start);
    }

    void drop(List<IndexKind> kinds) {
        kinds.forEach(kind -> table.index(kind.indexName()).drop());
    }

    /** Frees the store before the next build, and not during it. */
    void dropAndClean(List<IndexKind> kinds) {
        if (!kinds.isEmpty()) {
            drop(kinds);
            post("/clean");
        }
    }

    /** Asks a ready index some of the usual questions. */
    Lookups.Totals spotCheck(IndexKind kind, int count) {
        Lookups lookups = lookups(kind);
        rig.scheduler()
                .map(
                        Stream.generate(() -> questions.next(kind)).limit(count).toList(),
                        PARALLEL_CHECKS,
                        question -> lookups.ask(question, questions.nextInstant(), System.nanoTime()));
        requireIndexAnswered(kind, lookups.totals());
        return lookups.totals();
    }

    /** A straggler's file is read directly until it is covered, but there can be only so many of those. */
    void requireIndexAnswered(IndexKind kind, Lookups.Totals totals) {
        long stragglers = ledger.entries().stream()
                .filter(commit -> workload.traffic().unaware(commit.batch())
                        || workload.traffic().heldBack(commit.batch()))
                .count();
        long allowed = ingesting() ? stragglers + workload.traffic().writers() : 0;
        if (totals.mostFilesScanned() > allowed || (totals.rows() > 0 && totals.indexReads() == 0)) {
            judge.fault("The " + kind.indexName() + " index did not answer by itself: " + totals);
        }
    }

    /** Stops the writers, and checks through the ready indexes that the commits are there and no file is uncovered. */
    void drain(List<IndexKind> ready) {
        stopping.complete(true);
        ingest.stop();
        for (IndexKind kind : ready) {
            long start = System.nanoTime();
            // A followed table may not yet know of the last files.
            lookups(kind).ask(questions.next(kind), OptionalLong.empty(), start);
            while (get("/indexes/" + kind.indexName()).required("debt_files").asLong() > 0
                    && rig.scheduler().since(start).compareTo(DEBT_PATIENCE) < 0) {
                rig.scheduler().sleep(Duration.ofMillis(100));
            }
            Lookups lookups = probing(kind);
            List<Question> probes = new ArrayList<>(List.of(questions.next(kind)));
            if (kind == IndexKind.KEY) {
                int stride = Math.ceilDiv(ledger.size() + 1, MOST_PROBES);
                ledger.entries().stream()
                        .filter(commit -> commit.batch() % stride == 0)
                        .forEach(commit -> probes.add(questions.keyOfBatch(commit.batch())));
            }
            rig.scheduler()
                    .map(probes, PARALLEL_PROBES, probe -> lookups.ask(probe, OptionalLong.empty(), System.nanoTime()));
            if (lookups.totals().scanning() > 0) {
                judge.fault("The " + kind.indexName() + " index still lacks files after ingest: " + lookups.totals());
            }
        }
    }

    /** Judges questions beyond those that were timed, with no limit on their rows. */
    void probe(IndexKind kind, List<Question> probes) {
        Lookups lookups =
                new Lookups(table, instants, kind, workload, ledger, judge, Integer.MAX_VALUE).withFewColumns();
        rig.scheduler()
                .map(probes, PARALLEL_PROBES, probe -> lookups.ask(probe, OptionalLong.empty(), System.nanoTime()));
    }

    private Lookups probing(IndexKind kind) {
        return workload.shape().width() == TableShape.Width.CUSTOMER
                ? lookups(kind).withFewColumns()
                : lookups(kind);
    }

    /** Has the service compare an index with a scan. */
    JsonNode verify(IndexKind kind) {
        long start = System.nanoTime();
        JsonNode result = post("/indexes/" + kind.indexName() + "/verify");
        rig.console()
                .say(
                        "Verified %s in %.1f s: %s",
                        kind.indexName(), Window.since(start).seconds(), result);
        if (!result.required("exact").asBoolean()) {
            judge.fault("The " + kind.indexName() + " index differs from a scan: " + result);
        }
        return result;
    }

    /** Call once, after {@link #drain}. */
    Judge.Verdict verdict() {
        return verdict(List.of());
    }

    /** @param finalRowCounts what full scans found after the last commit */
    Judge.Verdict verdict(List<Long> finalRowCounts) {
        rig.console().say("Checking every answer against the model");
        return judge.judge(workload, ledger, finalRowCounts);
    }

    Summary summary(Judge.Verdict verdict) {
        return new Summary(
                verdict.faults() == 0,
                workload.shape(),
                workload.traffic(),
                importSeconds,
                ledger.size(),
                ingest.retries(),
                upkeepRounds.get(),
                verdict,
                ((ObjectNode) get("")).without(List.of("columns", "key", "id")),
                rig.describe());
    }

    @Override
    public void close() {
        stopping.complete(true);
        ingest.stop();
        if (rig.mustTidy()) {
            table.drop();
        }
        if (!rig.keeps()) {
            dataset.deleteBatches();
        }
    }

    private void keepUp() {
        while (!rig.scheduler().awaitDone(stopping, settings.upkeep())) {
            try {
                post("/compact");
                post("/clean");
                upkeepRounds.incrementAndGet();
            } catch (TidemarkException e) {
                if (e.code() != ErrorCode.UNAVAILABLE && !stopping.isDone()) {
                    judge.fault("Upkeep failed: " + e);
                }
            }
        }
    }
}
