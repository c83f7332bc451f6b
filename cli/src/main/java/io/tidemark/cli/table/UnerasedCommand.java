package io.tidemark.cli.table;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Terminal;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.UpkeepOutcome;
import io.tidemark.iceberg.metadata.Json;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "unerased",
        description = "List what still holds deleted or overwritten rows, and how to be rid of each.",
        footer = {"  tidemark unerased parcels", "  tidemark unerased parcels --imported --json"})
public final class UnerasedCommand extends TableBoundCommand {
    @Option(names = "--imported", description = "Only the files outside the store, which Tidemark never deletes.")
    private boolean imported;

    @Option(names = "--limit", paramLabel = "N", description = "Default: 1000.")
    private int limit = 1000;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        UpkeepOutcome outcome = table.upkeep().unerased(imported, limit);
        report(withLeft(Json.object().put("instant", outcome.instant()), outcome), () -> print(terminal(), outcome));
    }

    static ObjectNode withLeft(ObjectNode result, UpkeepOutcome outcome) {
        return result.putPOJO("left", outcome.left()).put("more", outcome.more());
    }

    static void print(Terminal terminal, UpkeepOutcome outcome) {
        terminal.println(
                outcome.left().isEmpty() && !outcome.more()
                        ? "Found nothing that holds erased rows."
                        : "These may still hold erased rows:");
        for (UpkeepOutcome.Holder holder : outcome.left()) {
            String rows = holder.rows() == 0 ? "" : " (" + Words.count(holder.rows(), "row") + ")";
            terminal.println(Words.printable("  " + holder.location() + rows + ": " + holder.advice()));
        }
        if (outcome.more()) {
            terminal.println("There are more. List them with 'tidemark unerased TABLE --limit N'.");
        }
    }
}
