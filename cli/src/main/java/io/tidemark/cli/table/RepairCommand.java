package io.tidemark.cli.table;

import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.client.RepairOutcome;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "repair",
        description = {
            "Accept imported files again after they were restored or touched, or give up lost ones.",
            "Workers read each such file. It fails, after doing all else, if any stay unreadable."
        },
        footer = {"  tidemark repair parcels", "  tidemark repair parcels --give-up s3://lake/parcels/17.parquet"})
public final class RepairCommand extends TableBoundCommand {
    private static final Pattern OF_DELETES = Pattern.compile("\\.(part|keys|deaths|vectors)$");

    @Option(
            names = "--give-up",
            paramLabel = "FILE",
            description =
                    "Remove this unreadable file for good, with its rows and all instants that held it. If it is a lost record of deletes, those rows may come back. Repeat it for more.")
    private List<String> giveUp = new ArrayList<>();

    @Option(
            names = "--trust",
            description =
                    "Vouch for files that have their old size and footer and no other proof. If their rows have moved, the wrong ones count as deleted.")
    private boolean trust;

    @Option(
            names = "--digest",
            description = "Also read every imported file that has no digest yet, so that a later repair has proof.")
    private boolean digest;

    @Option(
            names = "--rewritten",
            paramLabel = "FILE",
            description =
                    "You wrote this imported file again with its rows in another order, so index it afresh. A rotten copy would be taken too. Repeat it for more.")
    private List<String> rewritten = new ArrayList<>();

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        RepairOutcome done =
                WorkerWatch.await(client, terminal(), () -> table.upkeep().repair(giveUp, trust, digest, rewritten));
        String withdrawn = (done.reindexed() == 0
                        ? ""
                        : ", indexes " + Words.count(done.reindexed(), "file") + " afresh for lack of proof")
                + (giveUp.isEmpty() ? "" : ", gave up " + Words.count(giveUp.size(), "file"));
        report(
                done,
                "Repaired " + table.name() + ": accepted " + Words.count(done.accepted(), "file") + " again" + withdrawn
                        + ". The oldest readable instant is " + done.oldestInstant() + "."
                        + (giveUp.stream().anyMatch(OF_DELETES.asPredicate())
                                ? " Deleted rows may have come back, so repeat those deletes."
                                : ""));
    }
}
