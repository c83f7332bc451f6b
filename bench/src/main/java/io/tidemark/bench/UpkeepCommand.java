package io.tidemark.bench;

import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upkeep",
        description = "Measures what each written key costs the store and the nodes, and then lookups and counts.",
        footer = "%nExample: tidemark bench upkeep --rows 300000000 --postcodes-per-second 0")
final class UpkeepCommand extends ScenarioCommand {
    @Mixin
    UpkeepOptions upkeep;

    @Override
    Function<Trial, Report> scenario() {
        return upkeep.scenario()::run;
    }
}
