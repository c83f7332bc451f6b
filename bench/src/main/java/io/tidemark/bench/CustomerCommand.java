package io.tidemark.bench;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tidemark.bench.lake.Lake;
import io.tidemark.bench.lake.Shares;
import io.tidemark.bench.rig.Console;
import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.bench.scenario.CustomerJob;
import io.tidemark.bench.scenario.CustomerJob.Way;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "customer",
        description = "Takes in a table of large, wide Spark files on an imitation of S3, and builds both indexes"
                + " beside wide writers.",
        footer = "%nExample: tidemark bench customer --cpus 0-19 --minio-cpus 20-25 --workers 2")
final class CustomerCommand implements Callable<Integer> {
    private static final int CUSTOMER_CORES = 200;
    private static final int CUSTOMER_WRITERS = 200;
    private static final Duration HOLD = Duration.ofMinutes(2);

    enum Load {
        QUIET,
        INGEST
    }

    /** @param error what ended the run early */
    record Run(
            Way way,
            Load load,
            boolean ok,
            @Nullable String error,
            @JsonUnwrapped CustomerJob.@Nullable Result result,
            Traffic ingest,
            Map<String, Object> rig) {}

    record Report(boolean ok, TableShape table, int files, long bytes, List<Run> runs) {}

    @Spec
    CommandSpec command;

    @Mixin
    CustomerTable table;

    @Option(
            names = "--share",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "With --url and --listen, every machine that runs 'bench share'.")
    List<String> shareStores = List.of();

    @Option(names = "--no-verify", description = "Check the answers, but do not compare the indexes with a scan.")
    boolean noVerify;

    @Option(names = "--covered", description = "Build covering indexes, and ask only for their columns.")
    boolean covered;

    @Option(
            names = "--no-worker",
            description = "Kill all workers for the time of the lookups, and go on for a minute after their return.")
    boolean noWorker;

    @Option(names = "--way", split = ",", description = "follow or import. Default: both.")
    List<Way> ways = List.of(Way.values());

    @Option(names = "--load", split = ",", description = "quiet or ingest. Default: both.")
    List<Load> loads = List.of(Load.values());

    @Option(names = "--writers", description = "Default: ${DEFAULT-VALUE}.")
    int writers = CUSTOMER_WRITERS;

    @Option(names = "--rows-per-commit", description = "Default: ${DEFAULT-VALUE}.")
    int rowsPerCommit = 9_000;

    @Option(names = "--rate", description = "At 1, the default, each writer commits every 30 s; at 10, every 3 s.")
    double rate = 1;

    @Option(
            names = "--library-percent",
            description = "Writers of the imported table that use the Java client. The others name files."
                    + " Default: ${DEFAULT-VALUE}.")
    int libraryPercent = 20;

    @Option(
            names = "--prefix-reads",
            description = "The reads that a folder takes in a second. Default: S3's 5,500 for each 200 cores of nodes.")
    @Nullable
    Integer prefixReads;

    @Option(names = "--retain-seconds", description = "The table's retention. Default: ${DEFAULT-VALUE}.")
    int retainSeconds = 60;

    @Option(names = "--source-retain-seconds", description = "The source's retention. Default: ${DEFAULT-VALUE}.")
    int sourceRetainSeconds = 600;

    @Option(
            names = "--upkeep-seconds",
            description = "The pause between the source's rounds of expiry and compaction. Default: ${DEFAULT-VALUE}.")
    int upkeepSeconds = 10;

    @Option(
            names = "--warm-seconds",
            description = "How long the source's writers run before it is followed. Default: ${DEFAULT-VALUE}.")
    int warmSeconds = 10;

    @Option(names = "--lookup-seconds", description = "Lookups after the builds. Default: ${DEFAULT-VALUE}.")
    int lookupSeconds = 20;

    @Option(names = "--lookup-rate", description = "At 1, the default, ten keys and one postcode a second.")
    double lookupRate = 1;

    @Option(
            names = "--most-ingest-seconds",
            description = "Writers stop then, even if the job has not ended. Default: ${DEFAULT-VALUE}.")
    int mostIngestSeconds = 180;

    @Option(
            names = "--idle-window",
            description = "After the lookups, time the writers alone for as long as the job took.")
    boolean idleWindow;

    @Mixin
    RigOptions rigOptions;

    @Override
    public Integer call() {
        if (!(rate > 0) || !(lookupRate > 0) || upkeepSeconds < 1 || (prefixReads != null && prefixReads < 1)) {
            throw ErrorCode.INVALID.error(
                    "Invalid --rate, --lookup-rate, --upkeep-seconds or --prefix-reads: each must be above 0");
        }
        if (shareStores.isEmpty() == rigOptions.servesOtherMachines()) {
            throw ErrorCode.INVALID.error("A run on several machines needs --share, --listen and --url together");
        }
        TableShape shape = table.shape();
        int files = table.files;
        // Bad options are refused before the table is made.
        traffic(Way.IMPORT, Load.INGEST);
        // Iceberg's library would log every commit.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org", "warn");
        Console console = new Console(command.commandLine().getErr());
        try (SystemScheduler scheduler = new SystemScheduler();
                ImitatedS3 s3 = new ImitatedS3(rigOptions, scheduler)) {
            console.say("Writing %,d rows in %,d files", shape.rows(), files);
            Shares shares = new Shares(scheduler, shareStores);
            Lake lake = shareStores.isEmpty() ? new Lake(s3, scheduler, shape) : new Lake(s3, shares, shape);
            List<Run> runs = new ArrayList<>();
            for (Load load : loads) {
                for (Way way : ways) {
                    console.say("Next: %s", title(way, load));
                    runs.add(run(console, s3, shares, lake, new Workload(shape, traffic(way, load)), way, load));
                    lake.deleteLaterFiles();
                }
            }
            Report report = new Report(runs.stream().allMatch(Run::ok), shape, files, lake.firstBytes(), runs);
            summarize(console, report);
            command.commandLine().getOut().println(JsonLine.of(report));
            return report.ok() ? 0 : 1;
        }
    }

    private Run run(Console console, ImitatedS3 s3, Shares shares, Lake lake, Workload workload, Way way, Load load) {
        CustomerJob.Times times = new CustomerJob.Times(
                Duration.ofSeconds(retainSeconds),
                Duration.ofSeconds(sourceRetainSeconds),
                Duration.ofSeconds(upkeepSeconds),
                Duration.ofSeconds(warmSeconds),
                Duration.ofSeconds(lookupSeconds),
                Duration.ofSeconds(mostIngestSeconds),
                idleWindow);
        try (Rig rig = new Rig(rigOptions, console, s3);
                CustomerJob job = new CustomerJob(
                        rig, s3, shares, lake, workload, times, new CustomerJob.Reads(covered, noWorker, lookupRate))) {
            int reads = prefixReads != null ? prefixReads : ImitatedS3.READS_PER_PREFIX * rig.cores() / CUSTOMER_CORES;
            // What writers add is read in proportion to their commits, and not to the cluster's size.
            int laterReads = Math.max(
                    reads, (int) (ImitatedS3.READS_PER_PREFIX * Math.min(1, rate * writers / CUSTOMER_WRITERS)));
            s3.limitPrefixes(path -> switch (Lake.Part.of(path)) {
                case FIRST_FILES, CLUSTER_STORE -> reads;
                case LATER_FILES, SOURCE_METADATA -> laterReads;
            });
            Map<String, Object> facts = rig.describe();
            facts.putAll(Map.of(
                    "store", "minio", "store_delay", true, "prefix_reads", reads, "later_prefix_reads", laterReads));
            try {
                CustomerJob.Result result = job.run(way, !noVerify);
                return new Run(way, load, result.ok(), null, result, workload.traffic(), facts);
            } catch (TidemarkException e) {
                console.say("FAULT: %s", e.getMessage());
                return new Run(way, load, false, e.getMessage(), null, workload.traffic(), facts);
            }
        }
    }

    private Traffic traffic(Way way, Load load) {
        return new Traffic(
                load == Load.QUIET ? 0 : writers,
                rowsPerCommit,
                Duration.ofNanos((long) (30e9 / rate)),
                false,
                // Iceberg's writers can delete.
                way == Way.FOLLOW ? 0 : 100 - libraryPercent,
                HOLD);
    }

    private static void summarize(Console console, Report report) {
        console.say(
                "%,d files, %,.1f GB, %,d rows",
                report.files(), report.bytes() / 1e9, report.table().rows());
        for (Run run : report.runs()) {
            console.say(
                    "%s, on %s cores of %s",
                    title(run.way(), run.load()),
                    String.valueOf(run.rig().get("cores")),
                    String.valueOf(run.rig().get("processor")));
            List<String> lines = run.result() == null
                    ? List.of("failed: " + run.error())
                    : run.result().describe();
            lines.forEach(line -> console.say("  %s", line));
        }
    }

    private static String title(Way way, Load load) {
        return way.name().toLowerCase(Locale.ROOT) + (load == Load.QUIET ? " with no ingest" : " under ingest");
    }
}
