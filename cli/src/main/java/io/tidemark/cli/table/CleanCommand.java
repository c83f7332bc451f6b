package io.tidemark.cli.table;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.common.Durations;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.UpkeepOutcome;
import io.tidemark.iceberg.metadata.Json;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "clean",
        description = "Delete what no retained instant needs, and wait for it. It also runs by itself.",
        footer = {"  tidemark clean parcels", "  tidemark clean parcels --retain 0s"})
public final class CleanCommand extends TableBoundCommand {
    @Option(
            names = "--retain",
            paramLabel = "TIME",
            converter = Durations.class,
            description = "Keep only this much history. Default: the table's retention.")
    private @Nullable Duration retention;

    @Option(names = "--purge", description = "Also rewrite every index run that has an entry of an expired file.")
    private boolean purge;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        UpkeepOutcome outcome =
                WorkerWatch.await(client, terminal(), () -> table.upkeep().clean(retention, purge));
        ObjectNode result = Json.object().put("oldest_instant", outcome.oldestInstant());
        report(purge ? UnerasedCommand.withLeft(result, outcome) : result, () -> {
            terminal()
                    .println("Cleaned " + table.name() + ". The oldest readable instant is " + outcome.oldestInstant()
                            + ".");
            if (purge) {
                UnerasedCommand.print(terminal(), outcome);
            }
        });
    }
}
