package io.tidemark.cli.table;

import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "compact",
        description = "Run a round of compaction now, and wait for it. It also runs by itself.",
        footer = "  tidemark compact parcels")
public final class CompactCommand extends TableBoundCommand {
    @Option(names = "--purge", description = "Rewrite every file that has a deleted or replaced row.")
    private boolean purge;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        long before = table.info().files();
        long instant = WorkerWatch.await(client, terminal(), () -> table.compact(purge));
        long after = table.info().files();
        report(
                Json.object()
                        .put("instant", instant)
                        .put("files_before", before)
                        .put("files", after),
                "Compacted " + table.name() + " from " + Words.count(before, "file") + " to " + Words.number(after)
                        + ", at instant " + instant + ".");
    }
}
