package io.tidemark.cli.cluster;

import io.tidemark.cli.common.ClientCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.cli.index.ProgressBar;
import io.tidemark.client.BackupOutcome;
import io.tidemark.client.BackupOutcome.HeldTable;
import io.tidemark.client.BackupOutcome.OutsideFiles;
import io.tidemark.client.BackupOutcome.Progress;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.store.Locations;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = {
            "Copy the running cluster into a folder or bucket. A later run copies only what is new.",
            "Ctrl-C stops it, and the same command goes on from there. Imported and followed files are not copied."
        },
        footer = {"  tidemark backup /backups/tidemark", "  tidemark backup s3://backups/tidemark"})
public final class BackupCommand extends ClientCommand {
    @Parameters(paramLabel = "URI", description = "Empty at first, and inside a place that the nodes' --allow names.")
    private String place;

    @Override
    protected void run(TidemarkClient client) throws IOException {
        if (place.isBlank()) {
            throw ErrorCode.INVALID.error("Invalid place '': give a folder or s3://bucket/prefix");
        }
        String uri = Locations.hasScheme(place)
                ? place
                : Locations.withoutDots(terminal().folder().resolve(place)).toString();
        ProgressBar bar = new ProgressBar(terminal());
        BackupOutcome outcome;
        try {
            outcome = client.backUp(uri, progress -> show(bar, progress));
        } finally {
            bar.clear();
        }
        report(outcome, () -> print(outcome));
    }

    private static void show(ProgressBar bar, Progress now) {
        // Tables that have not been looked at have no bytes to count yet.
        double ofBytes = now.bytesToCopy() == 0 ? 1 : (double) now.copiedBytes() / now.bytesToCopy();
        double ofTables = now.tables() == 0 ? 0 : (double) now.tablesBegun() / now.tables();
        bar.show(
                (int) Math.min(99, 100 * ofTables * (now.bytesToCopy() == 0 && now.tablesDone() == 0 ? 0 : ofBytes)),
                "copying",
                ", " + Words.bytes(now.copiedBytes()) + " of " + Words.bytes(now.bytesToCopy()) + ", "
                        + Words.number(now.tablesDone()) + " of " + Words.count(now.tables(), "table") + " done",
                System.nanoTime());
    }

    private void print(BackupOutcome outcome) {
        if (!outcome.tables().isEmpty()) {
            printTable(
                    List.of("TABLE", "INSTANT", "SIZE"),
                    outcome.tables(),
                    table -> List.of(table.name(), Long.toString(table.instant()), Words.bytes(table.bytes())));
        }
        for (HeldTable table : outcome.tables()) {
            if (table.outside() instanceof OutsideFiles outside) {
                say("Not in the backup: " + Words.count(outside.files(), "file") + " (" + Words.bytes(outside.bytes())
                        + ") that " + table.name() + " reads in place"
                        + (outside.folder().isEmpty() ? "" : ", under " + outside.folder()) + ". The list is "
                        + outside.list());
            }
        }
        say("Backed up " + Words.count(outcome.tables().size(), "table") + " into " + outcome.uri() + ". Copied "
                + Words.count(outcome.copiedObjects(), "object") + " (" + Words.bytes(outcome.copiedBytes())
                + "), and removed " + Words.number(outcome.removedObjects()) + ".");
    }

    private void say(String line) {
        terminal().println(Words.printable(line));
    }
}
