package io.tidemark.cli.table;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.UpkeepOutcome;
import io.tidemark.client.http.Json;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "compact",
        description =
                "Run a round of compaction now, and wait for it. Unlike the rounds that run by themselves, it also joins small imported files.",
        footer = "  tidemark compact parcels")
public final class CompactCommand extends TableBoundCommand {
    @Option(names = "--purge", description = "Rewrite every file that has a deleted or replaced row.")
    private boolean purge;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        long before = table.info().files();
        UpkeepOutcome outcome =
                WorkerWatch.await(client, terminal(), () -> table.upkeep().compact(purge));
        long after = table.info().files();
        ObjectNode result = Json.object()
                .put("instant", outcome.instant())
                .put("files_before", before)
                .put("files", after);
        report(
                purge ? UnerasedCommand.withLeft(result, outcome) : result,
                "Compacted " + table.name() + " from " + Words.count(before, "file") + " to " + Words.number(after)
                        + ", at instant " + outcome.instant() + "."
                        + (outcome.left().isEmpty()
                                ? ""
                                : " Erased rows remain on the store: see 'tidemark unerased " + table.name() + "'."));
    }
}
