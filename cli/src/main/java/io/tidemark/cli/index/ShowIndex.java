package io.tidemark.cli.index;

import io.tidemark.cli.common.TextTable;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Index;
import io.tidemark.client.IndexStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show an index, and how far its build has come.",
        footer = {"  tidemark index status parcels postcode", "  tidemark index status parcels postcode --wait"})
final class ShowIndex extends IndexBoundCommand {
    @Option(names = "--wait", description = "Watch the build until the index is ready. Fails if the build does.")
    private boolean waitForReady;

    @Override
    void run(Index index) throws IOException {
        IndexStatus status = waitForReady ? ProgressBar.watch(index, terminal()) : index.status();
        report(status, () -> {
            TextTable table = new TextTable(terminal()::println, List.of("Index", status.name()));
            BiConsumer<String, @Nullable Object> line = (label, value) -> {
                if (value != null) {
                    table.add(List.of(label, value.toString()));
                }
            };
            line.accept("Columns", String.join(", ", status.columns()));
            line.accept("Includes", status.include().isEmpty() ? null : String.join(", ", status.include()));
            line.accept("Layout", status.layout().name().toLowerCase(Locale.ROOT));
            line.accept("State", ListIndexes.state(status));
            line.accept("Reason", status.reason());
            line.accept("Phase", status.state() == IndexStatus.State.BUILDING ? status.phase() : null);
            line.accept("Backfill", Words.number(status.rowsDone()) + " of " + Words.count(status.rowsTotal(), "row"));
            line.accept("Limit (rows/s)", status.maxRowsPerSecond());
            line.accept("Planned at", status.planInstant());
            line.accept("Ready at", status.readyInstant());
            line.accept("Plan lock (ms)", status.lockMs().plan());
            line.accept("Final lock (ms)", status.lockMs().finalCheck());
            line.accept("Size", Words.bytes(status.bytes()) + " in " + Words.count(status.runs(), "run"));
            line.accept("Debt", Words.count(status.debtFiles(), "file"));
            line.accept("Duplicate keys", status.duplicateKeys());
            table.flush();
        });
    }
}
