package io.tidemark.cli.table;

import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "map",
        description =
                "Map the pages of all of other writers' files, so that even first lookups read little. It reads each file once.",
        footer = "  tidemark map parcels")
public final class MapCommand extends TableBoundCommand {
    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        long files = WorkerWatch.await(client, terminal(), () -> table.upkeep().mapFiles());
        report(
                Json.object().put("files", files),
                "Mapped " + table.name() + ": " + Words.count(files, "file") + " can be read in small parts.");
    }
}
