package io.tidemark.bench;

import io.tidemark.bench.scenario.BuildScenario;
import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "build",
        description = "Times index builds, and the commits before, during and after them.",
        footer = "%nExample: tidemark bench build --quiet --rows 300000000 --cpus 0-7 --data /var/tmp/shipments")
final class BuildCommand extends ScenarioCommand {
    @Option(
            names = "--index",
            split = ",",
            description =
                    "key, sorted_key, postcode, status, covering_key or covering_postcode. Default: key,postcode.")
    List<IndexKind> indexes = List.of(IndexKind.KEY, IndexKind.POSTCODE);

    @Option(names = "--together", description = "Build the indexes at once, and not one after the other.")
    boolean together;

    @Option(names = "--warmups", description = "Untimed builds of each index first. Default: ${DEFAULT-VALUE}.")
    int warmups;

    @Option(names = "--repeats", description = "Timed builds of each index. Default: ${DEFAULT-VALUE}.")
    int repeats = 1;

    @Option(
            names = "--min-commits",
            description = "Repeat until idle and build windows each hold this many commits. A p99 needs 2000.")
    int minCommits;

    @Option(names = "--max-rows-per-second", description = "Throttles each build.")
    long maxRowsPerSecond;

    @Option(
            names = "--checks",
            description = "Key lookups after each build; other indexes get a twentieth. Default: ${DEFAULT-VALUE}.")
    int checks = 200;

    @Option(
            names = "--ready-seconds",
            description =
                    "Also time commits with every index ready: after each build of them all, and for at least this long in sum.")
    int readySeconds;

    @Option(
            names = "--idle-seconds",
            description = "The first idle window. Later ones are as long as the last build. Default: ${DEFAULT-VALUE}.")
    int idleSeconds = 10;

    @Option(names = "--warm-seconds", description = "Untimed ingest first. Default: ${DEFAULT-VALUE}.")
    int warmSeconds = 10;

    @Option(names = "--list-commits", description = "Add the start and length of every commit to the report.")
    boolean listCommits;

    @Override
    Function<Trial, Report> scenario() {
        if (repeats < 1 || warmups < 0 || checks < 0) {
            throw ErrorCode.INVALID.error(
                    "Invalid counts: --repeats must be at least 1, --warmups and --checks at least 0");
        }
        List<IndexKind> kinds = indexes.stream().distinct().toList();
        List<List<IndexKind>> rounds =
                together ? List.of(kinds) : kinds.stream().map(List::of).toList();
        return new BuildScenario(
                rounds,
                warmups,
                repeats,
                minCommits,
                maxRowsPerSecond,
                checks,
                Duration.ofSeconds(warmSeconds),
                Duration.ofSeconds(idleSeconds),
                Duration.ofSeconds(readySeconds),
                listCommits)::run;
    }
}
