package io.tidemark.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.bench.lake.LinkedLake;
import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.rig.Faults;
import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.traffic.OpenLoop;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.client.TableWriter;
import io.tidemark.client.Verification;
import io.tidemark.core.ErrorCode;
import io.tidemark.store.Locations;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** What the number of a table's files costs. Every lookup, plan and count is checked. */
public final class ManyFiles {
    private static final String NAME = "linked";
    private static final int FILES_PER_IMPORT = 250_000;
    private static final int REPEATS = 9;
    private static final Duration BETWEEN_COMMITS = Duration.ofMillis(50);
    private static final Duration WRITING_ALONE = Duration.ofSeconds(5);

    /**
     * @param emptyHeapBytes the largest server's after a full collection, as {@code heapBytes} is
     * @param planMs for one row. Like the other lists it has the first time, and then the median and the worst of the rest.
     * @param cleanMs includes a checkpoint
     * @param takeoverSeconds from the sequencer's kill until another has answered
     * @param restartSeconds from the start of all servers' processes until one has answered
     * @param commitMs of a small writer, alone and then beside an import. A followed table has none.
     */
    public record Figures(
            int files,
            double takeInSeconds,
            double buildSeconds,
            long emptyHeapBytes,
            long heapBytes,
            List<Double> lookupMs,
            List<Double> planMs,
            List<Double> connectorPlanMs,
            List<Double> cleanMs,
            double takeoverSeconds,
            double restartSeconds,
            double verifySeconds,
            double repairSeconds,
            List<Latency> commitMs,
            int checked,
            List<String> wrong) {}

    private final Rig rig;
    private final Faults faults;
    private final LinkedLake lake;
    private final Table table;
    private final List<String> wrong = new CopyOnWriteArrayList<>();
    private int checked;

    public ManyFiles(Rig rig, int files) {
        this.rig = rig;
        this.faults = rig.faults();
        String folder = rig.files().getFirst().uriOf(NAME + "/");
        if (faults.servers().size() < 2 || !Locations.isFileUri(folder) || files < 1) {
            throw ErrorCode.INVALID.error(
                    "Cannot run this benchmark: it takes some files, a folder for them and 2 servers");
        }
        this.lake = new LinkedLake(Path.of(URI.create(folder)), files);
        this.table = rig.client().table(NAME);
    }

    public Figures run(boolean own, boolean crash) {
        timed("Linked the files", () -> lake.write(rig.scheduler()));
        String source =
                own ? "" : lake.register(ImitatedS3.CATALOG, rig.catalog().uri());
        long emptyHeap = rig.largestLiveServerHeap();
        double takeIn = timed(
                "Took them in",
                () -> takeIn(
                        own ? this::importInParts : () -> rig.client().follow(NAME, ImitatedS3.CATALOG, source, null),
                        own ? "/v1/imports/" : "/v1/follows/",
                        crash));
        double build = timed(
                "Built an index",
                () -> table.createIndex(IndexDefinition.of("id", "id")).awaitReady());
        List<Double> lookups = repeated(this::lookUp);
        List<Double> connectorPlans = own ? List.of() : plansForAConnector();
        List<Double> plans = repeated(this::plan);
        List<Double> cleanups = repeated(() -> table.clean(null));
        long heap = rig.largestLiveServerHeap();
        rig.console()
                .say(
                        "Heap %,d bytes, lookups %s, plans %s and %s, cleanups %s ms",
                        heap, lookups, plans, connectorPlans, cleanups);

        List<String> sequencer = List.of(faults.nodeAt(
                rig.client().get("/v1/tables/" + NAME).required("sequencer").asText()));
        faults.kill(sequencer);
        double takeover = timed("Took over", () -> useTheSequencer(own));
        faults.restart(sequencer);
        faults.kill(faults.servers());
        double restart = timed("Restarted", () -> {
            faults.restart(faults.servers());
            useTheSequencer(own);
        });
        repeated(this::lookUp);
        expect("files", (long) table.info().files(), (long) lake.files());
        expect(
                "rows with an id",
                table.index("id").count(Match.atLeast(0L), Read.latest()).count(),
                (long) Math.ceilDiv(lake.files(), LinkedLake.FILES_PER_ID));
        double verify = timed("Verified the index", () -> {
            Verification found = table.index("id").verify();
            expect("exact rows", found.exact() ? found.rows() : -1, (long) lake.files());
        });
        double repair = timed("Repaired", () -> rig.client().post("/v1/tables/" + NAME + "/repair", Map.of()));
        List<Latency> commits = own ? commitsBesideAnImport() : List.of();
        return new Figures(
                lake.files(),
                takeIn,
                build,
                emptyHeap,
                heap,
                lookups,
                plans,
                connectorPlans,
                cleanups,
                takeover,
                restart,
                verify,
                repair,
                commits,
                checked,
                wrong);
    }

    private void importInParts() {
        rig.client().post("/v1/tables", Map.of("name", NAME, "columns", LinkedLake.COLUMNS));
        for (int first : lake.startsOf(FILES_PER_IMPORT)) {
            importPart(table, first);
        }
    }

    private void importPart(Table into, int first) {
        into.importFiles(
                        "from " + first,
                        lake.numbers(first, FILES_PER_IMPORT)
                                .mapToObj(lake::uriOf)
                                .toList())
                .instantOrThrow();
    }

    /** In a second table, with negative ids. */
    private List<Latency> commitsBesideAnImport() {
        Table written = rig.client().table("written");
        rig.client().post("/v1/tables", Map.of("name", written.name(), "columns", LinkedLake.COLUMNS));
        written.createIndex(IndexDefinition.of("id", "id")).awaitReady();
        TableWriter writer = written.writer();
        Samples commits = new Samples();
        AtomicLong rows = new AtomicLong();
        OpenLoop writing = new OpenLoop(
                rig.scheduler(),
                BETWEEN_COMMITS::multipliedBy,
                (number, _) -> {
                    String part = writer.prepare(List.<Object[]>of(new Object[] {-rows.incrementAndGet()}));
                    long start = System.nanoTime();
                    written.commit("row " + number, List.of(part)).instantOrThrow();
                    commits.add(start);
                },
                failure -> wrong.add(failure.toString()));
        rig.scheduler().sleep(WRITING_ALONE);
        Window alone = windowOf(() -> rig.scheduler().sleep(WRITING_ALONE));
        rig.console().say("Importing beside a writer");
        Window beside = windowOf(() -> importPart(written, 0));
        writing.stop();
        expect(
                "the writer's rows",
                written.index("id").count(Match.below(0L), Read.latest()).count(),
                rows.get());
        return List.of(commits.within(alone), commits.within(beside));
    }

    private void takeIn(Runnable request, String progressRoute, boolean crash) {
        CompletableFuture<?> made = rig.scheduler().start(request);
        while (crash && !rig.scheduler().awaitDone(made, Duration.ofMillis(200))) {
            JsonNode progress = rig.client().get(progressRoute + NAME);
            if (progress.path("taken_files").asLong()
                    > 0.9 * progress.path("expected_files").asLong()) {
                faults.kill(faults.servers());
                timed("Finished after the crash", () -> {
                    faults.restart(faults.servers());
                    rig.scheduler().await(made);
                });
            }
        }
        rig.scheduler().await(made);
    }

    /** A read of a followed table needs it. */
    private void useTheSequencer(boolean own) {
        if (own) {
            table.addColumn("added_" + checked, "long");
        }
        lookUp();
    }

    private void lookUp() {
        long id = anyId();
        try (Rows rows = table.index("id").lookup(Match.equalTo(id))) {
            expect("the rows of " + id, rows.stream().map(row -> row[0]).toList(), List.of(id));
        }
    }

    private void plan() {
        int id = anyId();
        JsonNode plan = rig.client()
                .post(
                        "/iceberg/v1/namespaces/default/tables/" + NAME + "/plan",
                        Map.of("filter", Map.of("type", "eq", "term", "id", "value", id)));
        expect(
                "the plan of " + id,
                plan.findValuesAsText("file-path").stream()
                        .map(ManyFiles::nameIn)
                        .toList(),
                List.of(nameIn(lake.uriOf(id))));
    }

    private List<Double> plansForAConnector() {
        JsonNode served = rig.client()
                .get("/iceberg/v1/namespaces/default/tables/" + NAME)
                .required("metadata");
        Map<String, Object> source =
                Map.of("format", "iceberg", "id", served.required("table-uuid"), "location", lake.tableLocation());
        return repeated(() -> {
            int id = anyId();
            JsonNode plan = rig.client()
                    .post(
                            "/v1/plans",
                            Map.of(
                                    "source",
                                    source,
                                    "snapshot_id",
                                    served.required("current-snapshot-id"),
                                    "filter",
                                    Map.of("field", 1, "type", "long", "in", List.of(id))));
            expect("the files of " + id, plan.findValuesAsText("location"), List.of(lake.uriOf(id)));
        });
    }

    private static String nameIn(String path) {
        return path.substring(path.lastIndexOf('/'));
    }

    private int anyId() {
        return rig.scheduler().random().nextInt(lake.files()) / LinkedLake.FILES_PER_ID * LinkedLake.FILES_PER_ID;
    }

    private void expect(String what, Object found, Object right) {
        checked++;
        if (!found.equals(right)) {
            wrong.add("Expected " + right + " as " + what + ", and got " + found);
            rig.console().say("%s", wrong.getLast());
        }
    }

    private static List<Double> repeated(Runnable step) {
        double first = secondsOf(step);
        double[] rest = IntStream.range(0, REPEATS)
                .mapToDouble(_ -> secondsOf(step))
                .sorted()
                .toArray();
        return List.of(1000 * first, 1000 * rest[REPEATS / 2], 1000 * rest[REPEATS - 1]);
    }

    private double timed(String what, Runnable step) {
        double seconds = secondsOf(step);
        rig.console().say("%s in %.1f s", what, seconds);
        return seconds;
    }

    private static double secondsOf(Runnable step) {
        return windowOf(step).seconds();
    }

    private static Window windowOf(Runnable step) {
        long start = System.nanoTime();
        step.run();
        return Window.since(start);
    }
}
