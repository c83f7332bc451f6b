package io.tidemark.bench;

import io.tidemark.bench.rig.Console;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.bench.scenario.ManyFiles;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "files",
        description =
                "Takes in very many linked files, then times a plan, a cleanup, a takeover and a restart of all servers.",
        footer = "%nExample: tidemark bench files --files 1000000 --servers 2")
final class FilesCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    RigOptions rigOptions;

    @Option(names = "--files", description = "Default: ${DEFAULT-VALUE}.")
    int files = 100_000;

    @Option(names = "--own", description = "Import the files, in place of following an Iceberg table of them.")
    boolean own;

    @Option(names = "--crash", description = "Kill all servers when 90%% of the first take-in's files are in.")
    boolean crash;

    @Override
    public Integer call() {
        try (Rig rig = new Rig(
                rigOptions.withCatalog(), new Console(command.commandLine().getErr()))) {
            ManyFiles.Figures figures = new ManyFiles(rig, files).run(own, crash);
            command.commandLine().getOut().println(JsonLine.of(figures));
            return figures.wrong().isEmpty() ? 0 : 1;
        }
    }
}
