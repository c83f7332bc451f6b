package io.tidemark.bench;

import io.tidemark.bench.operations.Operations;
import io.tidemark.bench.rig.Console;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.core.ErrorCode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "operations",
        description =
                "Times import, write, delete, lookup, scan, verify, compact and start-up through Java, HTTP and this command.",
        footer = "%nExample: tidemark bench operations --rows 1000,1310720")
final class OperationsCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    RigOptions rigOptions;

    @Option(
            names = "--rows",
            split = ",",
            defaultValue = "1000,131072,1310720",
            description = "The sizes. Default: ${DEFAULT-VALUE}.")
    List<Integer> sizes;

    @Option(names = "--repeats", description = "Default: ${DEFAULT-VALUE}.")
    int repeats = 3;

    @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Override
    public Integer call() throws Exception {
        String home = System.getProperty("tidemark.home");
        if (home == null) {
            throw ErrorCode.INVALID.error("Cannot find the launcher. Run this through bin/tidemark.");
        }
        Operations.Result result;
        try (Rig rig = new Rig(rigOptions, new Console(command.commandLine().getErr()))) {
            result = new Operations(rig, Path.of(home, "bin", "tidemark"), repeats, seed).run(sizes);
        }
        command.commandLine().getOut().println(JsonLine.of(result));
        return 0;
    }
}
