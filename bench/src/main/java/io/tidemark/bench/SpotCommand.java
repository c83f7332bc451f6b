package io.tidemark.bench;

import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.SpotScenario;
import io.tidemark.bench.scenario.Trial;
import io.tidemark.bench.scenario.WorkerLoss;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.core.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "spot",
        description = "Times builds by turns with and without the loss of workers."
                + " A third of the workers are spares, which are down until they replace one.",
        footer = "%nExample: tidemark bench spot --quiet --store-delay --rows 1000000000 --workers 24 --slots 2")
final class SpotCommand extends ScenarioCommand {
    @Option(
            names = "--index",
            split = ",",
            description = "As for build. They are built at once. Default: key,postcode.")
    List<IndexKind> indexes = List.of(IndexKind.KEY, IndexKind.POSTCODE);

    @Option(
            names = "--loss",
            split = ",",
            description =
                    "half (fall silent at a random moment), kills (SIGKILL, one after another) or stops (SIGTERM)."
                            + " Default: half,kills.")
    List<WorkerLoss.Kind> losses = List.of(WorkerLoss.Kind.HALF, WorkerLoss.Kind.KILLS);

    @Option(names = "--every-seconds", description = "Between kills or stops. Default: ${DEFAULT-VALUE}.")
    int everySeconds = 5;

    @Option(
            names = "--replace-seconds",
            description = "From a loss until the spare's process begins. Default: ${DEFAULT-VALUE}.")
    int replaceSeconds = 7;

    @Option(names = "--repeats", description = "Timed builds of each kind. Default: ${DEFAULT-VALUE}.")
    int repeats = 1;

    @Override
    Function<Trial, Report> scenario() {
        if (repeats < 1 || everySeconds < 1 || replaceSeconds < 0) {
            throw ErrorCode.INVALID.error(
                    "Invalid counts: --repeats and --every-seconds must be at least 1, --replace-seconds at least 0");
        }
        return new SpotScenario(
                indexes.stream().distinct().toList(),
                losses,
                Duration.ofSeconds(everySeconds),
                Duration.ofSeconds(replaceSeconds),
                repeats)::run;
    }
}
