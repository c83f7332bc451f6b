package io.tidemark.bench;

import io.tidemark.bench.scenario.MainJob;
import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "job",
        description = "The main job: builds both indexes on a live table while nodes are killed, then checks them.",
        footer = "%nExample: tidemark bench job --minio --servers 3 --workers 4 --build-seconds 120"
                + " --kill sequencer,workers")
final class JobCommand extends ScenarioCommand {
    @Mixin
    LookupOptions lookups;

    @Option(names = "--warm-seconds", description = "Untimed ingest first. Default: ${DEFAULT-VALUE}.")
    int warmSeconds = 15;

    @Option(names = "--idle-seconds", description = "How long commits are timed first. Default: ${DEFAULT-VALUE}.")
    int idleSeconds = 60;

    @Option(names = "--build-seconds", description = "Throttles the build to about this long. Default: full speed.")
    int buildSeconds;

    @Option(
            names = "--kill",
            split = ",",
            description = "worker (at 30%% of the build), sequencer (40%%), rolling (restarts of the servers, 50%%),"
                    + " workers or all (near 90%%).")
    List<MainJob.Kill> kills = List.of();

    @Option(names = "--no-verify", description = "Skip the comparison of both indexes with a full scan.")
    boolean skipVerify;

    @Option(names = "--list-commits", description = "Add the start and length of every commit to the report.")
    boolean listCommits;

    @Override
    Function<Trial, Report> scenario() {
        return new MainJob(
                Duration.ofSeconds(warmSeconds),
                Duration.ofSeconds(idleSeconds),
                Duration.ofSeconds(buildSeconds),
                kills,
                lookups.load(),
                Duration.ofSeconds(lookups.seconds),
                !skipVerify,
                listCommits)::run;
    }
}
