package io.tidemark.bench.scenario;

import io.tidemark.bench.lake.SmallTables;
import io.tidemark.bench.measure.Latency;
import io.tidemark.bench.measure.Samples;
import io.tidemark.bench.measure.Usage;
import io.tidemark.bench.measure.UsageMeter;
import io.tidemark.bench.measure.Window;
import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.traffic.OpenLoop;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.core.ErrorCode;
import io.tidemark.store.Locations;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Many followed tables: idle, under commits with a Zipf skew, and under those after a server's death. Every read is checked. */
public final class ManyTables {
    private static final int CALLERS = 8;
    private static final int COMMITS_PER_READ = 25;

    /** A table is busy if it gets a commit this often on average. */
    private static final int BUSY_GAP_SECONDS = 30;

    /**
     * @param cores of all nodes
     * @param serverThreads the most that one had, looked at each second, or every third while one is dead
     * @param busyIndexedMs from a commit to a busy table until the index has its file
     * @param readMs a default read that follows a commit at once
     */
    public record Phase(
            double cores,
            long serverThreads,
            double catalogRequestsPerSecond,
            double storeRequestsPerSecond,
            long peakRequestsPerSecond,
            Latency busyIndexedMs,
            Latency anyIndexedMs,
            Latency readMs) {}

    /** @param starting while the tables are still found to be busy */
    public record Figures(
            int tables,
            int busyTables,
            Phase idle,
            Phase starting,
            Phase busy,
            Phase afterKill,
            int checked,
            List<String> wrong) {}

    private final Rig rig;
    private final int tables;
    private final double commitsPerSecond;
    private final double[] zipfSums;
    private final Samples busyIndexed = new Samples();
    private final Samples anyIndexed = new Samples();
    private final Samples reads = new Samples();
    private final AtomicInteger checked = new AtomicInteger();
    private final List<String> wrong = new CopyOnWriteArrayList<>();

    public ManyTables(Rig rig, int tables, double commitsPerSecond) {
        if (rig.faults().servers().size() < 2
                || !Locations.isFileUri(folderOf(rig))
                || tables < 1
                || commitsPerSecond <= 0) {
            throw ErrorCode.INVALID.error(
                    "Cannot run this benchmark: it takes some tables and commits, a folder and 2 servers");
        }
        this.rig = rig;
        this.tables = tables;
        this.commitsPerSecond = commitsPerSecond;
        this.zipfSums =
                IntStream.rangeClosed(1, tables).mapToDouble(rank -> 1.0 / rank).toArray();
        Arrays.parallelPrefix(zipfSums, Double::sum);
    }

    /** @param phase how long each is measured, and how long the new tables get to come to rest */
    public Figures run(Duration phase) {
        try (SmallTables lake = new SmallTables(
                        Path.of(URI.create(folderOf(rig))),
                        ImitatedS3.CATALOG,
                        rig.catalog().uri(),
                        tables);
                IndexingDelays delays = new IndexingDelays(rig)) {
            List<String> ids = forEachTable("Followed and indexed", number -> follow(lake, number));
            rig.scheduler().sleep(phase);
            Supplier<Phase> idle = measure("Idle", phase);

            OpenLoop writers = new OpenLoop(
                    rig.scheduler(),
                    commit -> Duration.ofNanos((long) (commit * 1e9 / commitsPerSecond)),
                    (commit, _) -> commit(lake, ids, delays, commit % COMMITS_PER_READ == 0),
                    failure -> wrong.add(failure.toString()));
            Supplier<Phase> starting = measure("Starting to commit", phase.multipliedBy(2));
            Supplier<Phase> busy = measure("Busy", phase);
            rig.faults().kill(rig.faults().servers().subList(0, 1));
            Supplier<Phase> afterKill = measure("Busy, with a server killed", phase);
            writers.stop();

            expect("the commits that were never indexed", delays.awaitAll(Duration.ofMinutes(2)), 0);
            forEachTable("Checked", number -> read(lake, number));
            return new Figures(
                    tables,
                    busyTables(),
                    idle.get(),
                    starting.get(),
                    busy.get(),
                    afterKill.get(),
                    checked.get(),
                    wrong);
        }
    }

    private static String folderOf(Rig rig) {
        return rig.files().getFirst().uriOf("tables/");
    }

    private <T> List<T> forEachTable(String done, Function<Integer, T> step) {
        long start = System.nanoTime();
        List<T> results = rig.scheduler().map(IntStream.range(0, tables).boxed().toList(), CALLERS, step);
        rig.console()
                .say(
                        "%s %,d tables in %.0f s",
                        done, tables, Window.since(start).seconds());
        return results;
    }

    private String follow(SmallTables lake, int number) {
        Table table = rig.client().follow("t" + number, ImitatedS3.CATALOG, lake.create(number), null);
        table.createIndex(IndexDefinition.of("id", "id")).awaitReady();
        return table.info().id();
    }

    private int busyTables() {
        return (int) Math.min(tables, BUSY_GAP_SECONDS * commitsPerSecond / zipfSums[tables - 1]);
    }

    /** A read makes the table catch up, so the delay of its commit is not counted. */
    private void commit(SmallTables lake, List<String> ids, IndexingDelays delays, boolean thenRead) {
        int found = Arrays.binarySearch(zipfSums, rig.scheduler().random().nextDouble(zipfSums[tables - 1]));
        int number = found < 0 ? -found - 1 : found;
        int commits = lake.append(number);
        if (thenRead) {
            read(lake, number);
        } else {
            delays.expect(
                    ids.get(number),
                    commits,
                    number < busyTables() ? List.of(busyIndexed, anyIndexed) : List.of(anyIndexed));
        }
    }

    private int read(SmallTables lake, int number) {
        int least = lake.commitsOf(number);
        long start = System.nanoTime();
        try (Rows rows = rig.client().table("t" + number).index("id").lookup(Match.atLeast(0L))) {
            List<Long> ids = rows.stream().map(row -> (Long) row[0]).sorted().toList();
            reads.add(start);
            expect(
                    "the rows of table " + number,
                    ids,
                    SmallTables.idsAfter(number, Math.clamp(ids.size(), least, lake.commitsOf(number) + 1)));
            return ids.size();
        }
    }

    private void expect(String what, Object found, Object right) {
        checked.incrementAndGet();
        if (!found.equals(right)) {
            wrong.add("Expected " + right + " as " + what + ", and got " + found);
        }
    }

    /** The delays are known only once the phase's last commit is indexed. */
    private Supplier<Phase> measure(String name, Duration length) {
        rig.console().say("%s for %d s", name, length.toSeconds());
        UsageMeter meter = rig.meter();
        long start = System.nanoTime();
        LongSummaryStatistics threads = new LongSummaryStatistics();
        long requests = 0;
        double peak = 0;
        do {
            long sampleStart = System.nanoTime();
            rig.scheduler().sleep(Duration.ofSeconds(1));
            long total = meter.read().storeRequests() + meter.catalogLoads();
            peak = Math.max(peak, (total - requests) / Window.since(sampleStart).seconds());
            requests = total;
            threads.accept(meter.mostServerThreads());
        } while (rig.scheduler().since(start).compareTo(length) < 0);
        long peakPerSecond = Math.round(peak);
        Usage usage = meter.read();
        Window window = Window.since(start);
        return () -> new Phase(
                usage.coreSeconds() / window.seconds(),
                threads.getMax(),
                meter.catalogLoads() / window.seconds(),
                usage.storeRequests() / window.seconds(),
                peakPerSecond,
                busyIndexed.within(window),
                anyIndexed.within(window),
                reads.within(window));
    }
}
