package io.tidemark.cli.table;

import io.tidemark.cli.common.Durations;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "alter",
        description = "Change a table's retention, or its source's name. Its indexes stay.",
        footer = {
            "  tidemark table alter parcels --retain 7d",
            "  tidemark table alter parcels --source archive.parcels"
        })
final class AlterTable extends TableBoundCommand {
    static final class Change {
        @Option(
                names = "--retain",
                paramLabel = "TIME",
                converter = Durations.class,
                description = "How long older instants stay readable. None that has expired comes back.")
        private @Nullable Duration retention;

        @Option(
                names = "--source",
                paramLabel = "NAMESPACE.NAME",
                description = "The new name of the Iceberg table that it follows, without its catalog.")
        private @Nullable String source;
    }

    @ArgGroup(multiplicity = "1")
    private Change change = new Change();

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        if (change.source instanceof String source) {
            report(table.setSource(source), "Table " + table.name() + " now follows " + source + ".");
        } else {
            Duration retention = Objects.requireNonNull(change.retention);
            TableInfo info = table.setRetention(retention);
            report(
                    info,
                    "Table " + table.name() + " now keeps instants for " + Durations.text(retention)
                            + ". The oldest is " + info.oldestInstant() + ".");
        }
    }
}
