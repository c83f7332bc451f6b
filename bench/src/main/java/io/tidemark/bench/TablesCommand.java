package io.tidemark.bench;

import io.tidemark.bench.rig.Console;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.bench.scenario.ManyTables;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "tables",
        description =
                "Follows very many tables, and measures them idle, under skewed commits, and after a server's death.",
        footer = "%nExample: tidemark bench tables --tables 5000 --servers 2")
final class TablesCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    RigOptions rigOptions;

    @Option(names = "--tables", description = "Default: ${DEFAULT-VALUE}.")
    int tables = 5000;

    @Option(names = "--commits-per-second", description = "Among all tables. Default: ${DEFAULT-VALUE}.")
    double commitsPerSecond = 50;

    @Option(names = "--seconds", description = "Of each phase. Default: ${DEFAULT-VALUE}.")
    int seconds = 60;

    @Override
    public Integer call() {
        try (Rig rig = new Rig(
                rigOptions.withCatalog(), new Console(command.commandLine().getErr()))) {
            ManyTables.Figures figures = new ManyTables(rig, tables, commitsPerSecond).run(Duration.ofSeconds(seconds));
            command.commandLine().getOut().println(JsonLine.of(figures));
            return figures.wrong().isEmpty() ? 0 : 1;
        }
    }
}
