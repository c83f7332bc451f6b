package io.tidemark.cli.table;

import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TimelineEvent;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "timeline",
        description = "Show a table's latest commits and other events.",
        footer = "  tidemark timeline parcels --limit 5")
public final class TimelineCommand extends TableBoundCommand {
    @Option(names = "--limit", paramLabel = "N", description = "How many events. Default: 20.")
    private int limit = 20;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        List<TimelineEvent> events = table.timeline(limit);
        report(
                Map.of("events", events),
                () -> printTable(
                        List.of("INSTANT", "TIME", "KIND", "CALLER", "DETAIL"),
                        events,
                        event -> List.of(
                                Long.toString(event.instant()),
                                event.time(),
                                event.kind(),
                                Objects.requireNonNullElse(event.caller(), "-"),
                                event.detail()
                                        + (event.ignored() == 0
                                                ? ""
                                                : " (" + Words.number(event.ignored()) + " ignored as older)"))));
    }
}
