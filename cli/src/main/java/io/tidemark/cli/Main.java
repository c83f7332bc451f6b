package io.tidemark.cli;

import io.tidemark.core.TidemarkException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. A command reports a failure by throwing {@link TidemarkException}. */
@Command(
        name = "tidemark",
        description = "Exact indexes for live Parquet tables on object storage.",
        version = "tidemark 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            CommandLine.HelpCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(commandLine().execute(arguments));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((failure, command, parsed) -> {
                    if (!(failure instanceof TidemarkException)) {
                        throw failure;
                    }
                    command.getErr().println("tidemark: " + failure.getMessage());
                    return 1;
                });
    }
}
