package io.tidemark.bench;

import io.tidemark.bench.scenario.TailScenario;
import io.tidemark.core.ErrorCode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "tail",
        description = "Times probes of the unsettled tail in this process, beside two simpler designs.",
        footer = "%nExample: tidemark bench tail --commits 2000")
final class TailCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Option(names = "--commits", description = "Of 9,000 keys each. Default: ${DEFAULT-VALUE}, which is five minutes.")
    int commits = 2_000;

    @Option(names = "--alternatives", description = "Also time one index a commit, and a hash map of the real keys.")
    boolean alternatives;

    @Override
    public void run() {
        if (commits < 1) {
            throw ErrorCode.INVALID.error("Invalid --commits " + commits + ": it must be at least 1");
        }
        command.commandLine().getOut().println(JsonLine.of(TailScenario.run(commits, alternatives)));
    }
}
