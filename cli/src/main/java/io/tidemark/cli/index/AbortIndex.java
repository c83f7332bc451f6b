package io.tidemark.cli.index;

import io.tidemark.client.Index;
import io.tidemark.client.IndexStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "abort",
        description = "Stop a build and mark it failed. The table's data stays as it is.",
        footer = "  tidemark index abort parcels postcode")
final class AbortIndex extends IndexBoundCommand {
    @Override
    void run(Index index) throws IOException {
        IndexStatus status = index.abort();
        report(
                status,
                status.state() == IndexStatus.State.READY
                        ? "Index " + name() + " is already ready, so nothing changed. 'tidemark index drop' removes it."
                        : "Index " + name() + " has failed: " + status.reason());
    }
}
