package io.tidemark.cli.index;

import io.tidemark.cli.common.ListedName;
import io.tidemark.cli.common.Terminal;
import io.tidemark.cli.common.Words;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.IndexStatus;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The indexes that a command builds on the table that it takes in. */
public final class NewIndexOptions {
    @Option(
            names = "--index",
            paramLabel = "COLUMN[,COLUMN]",
            description =
                    "Build an index on these columns too, named as by 'index create'. Give it once for each index.")
    private List<String> indexes = new ArrayList<>();

    public List<IndexDefinition> definitions() {
        return indexes.stream()
                .map(listed -> Stream.of(listed.split(","))
                        .map(new ListedName()::convert)
                        .toList())
                .map(columns -> new IndexDefinition(CreateIndex.nameFor(columns), columns, null, null))
                .toList();
    }

    /** Begins those that the table lacks, so that a command can be run again. */
    public void createMissing(Table table, TableInfo info) {
        List<IndexDefinition> missing = definitions().stream()
                .filter(wanted -> info.indexes().stream()
                        .noneMatch(index -> index.name().equals(wanted.name())
                                && index.columns().equals(wanted.columns())))
                .toList();
        if (!missing.isEmpty()) {
            table.createIndexes(missing);
        }
    }

    /** Shows the builds until all are ready. Ctrl-C stops only the watching. */
    public void awaitReady(Table table, Terminal terminal) {
        for (IndexDefinition definition : definitions()) {
            IndexStatus ready = ProgressBar.watch(table.index(definition.name()), terminal);
            terminal.err()
                    .println("Index " + ready.name() + " is ready: " + Words.count(ready.rowsTotal(), "row") + ", "
                            + Words.bytes(ready.bytes()) + ". Try: tidemark lookup " + table.name() + " " + ready.name()
                            + " VALUE");
        }
    }
}
