package io.tidemark.bench;

import io.tidemark.bench.rig.Console;
import io.tidemark.bench.rig.Rig;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.bench.scenario.HotKeyScenario;
import io.tidemark.core.ErrorCode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "hot-key",
        description = "Times the lookup of a key with many dead versions.",
        footer = "%nExample: tidemark bench hot-key --node-arg=--set=upkeep_millis=3600000")
final class HotKeyCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Mixin
    RigOptions rigOptions;

    @Option(names = "--commits", description = "Default: ${DEFAULT-VALUE}.")
    int commits = 1_000;

    @Option(names = "--versions-per-commit", description = "Default: ${DEFAULT-VALUE}.")
    int versionsPerCommit = 100;

    @Override
    public void run() {
        if (commits < 1 || versionsPerCommit < 1) {
            throw ErrorCode.INVALID.error("Invalid counts: --commits and --versions-per-commit must be at least 1");
        }
        try (Rig rig = new Rig(rigOptions, new Console(command.commandLine().getErr()))) {
            command.commandLine()
                    .getOut()
                    .println(JsonLine.of(new HotKeyScenario(commits, versionsPerCommit).run(rig)));
        }
    }
}
