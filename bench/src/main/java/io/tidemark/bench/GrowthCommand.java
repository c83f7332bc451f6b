package io.tidemark.bench;

import io.tidemark.bench.scenario.Growth;
import io.tidemark.bench.scenario.Report;
import io.tidemark.bench.scenario.Trial;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "growth",
        description = "Runs upkeep on a tenth of the rows and then on all, and prints how much each cost grew.",
        footer = "%nExample: tidemark bench growth --rows 300000000 --postcodes-per-second 0")
final class GrowthCommand extends ScenarioCommand {
    @Mixin
    UpkeepOptions upkeep;

    @Override
    Function<Trial, Report> scenario() {
        return upkeep.scenario()::run;
    }

    @Override
    Report report() {
        long rows = table.rows;
        table.rows = rows / 10;
        Report small = super.report();
        table.rows = rows;
        return small.summary().ok() ? Growth.between(small, super.report()) : small;
    }
}
