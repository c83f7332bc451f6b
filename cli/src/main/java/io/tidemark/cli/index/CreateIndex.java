package io.tidemark.cli.index;

import io.tidemark.cli.common.Durations;
import io.tidemark.cli.common.ListedName;
import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.cli.common.Words;
import io.tidemark.client.Estimate;
import io.tidemark.client.Index;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.IndexStatus;
import io.tidemark.client.Table;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.run.Layout;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "create",
        description = "Build an index while writers go on. Ctrl-C stops only the watching, not the build.",
        footer = {
            "  tidemark index create parcels postcode",
            "  tidemark index create parcels postcode --name covering --include status,event_time",
            "  tidemark index create parcels depot,day --name by_depot --detach",
            "  tidemark index create parcels id --max-rows-per-second 100000"
        })
final class CreateIndex extends TableBoundCommand {
    private static final Duration COUNTING_PATIENCE = Duration.ofSeconds(2);

    @Parameters(
            index = "1",
            arity = "1",
            split = ",",
            converter = ListedName.class,
            paramLabel = "COLUMN",
            description =
                    "The columns to index, or terms such as a.b, a[].b and upper(no_spaces(a)). On the table's key it is the record-key index.")
    private List<String> columns;

    @Option(names = "--name", paramLabel = "INDEX", description = "Default: the columns' names, joined by _.")
    private @Nullable String name;

    @Option(
            names = "--include",
            paramLabel = "COLUMN",
            split = ",",
            converter = ListedName.class,
            description = "Keep these columns in the index too, so that a lookup of them reads no data file.")
    private List<String> include = new ArrayList<>();

    @Option(
            names = "--layout",
            paramLabel = "sorted|hash",
            description =
                    "hash is smaller but finds only equal values. Default: hash on a record key of one column, or else sorted.")
    private @Nullable Layout layout;

    @Option(
            names = "--max-rows-per-second",
            paramLabel = "N",
            description = "Limit the build's pace. 'index limit' changes it later.")
    private @Nullable Long maxRowsPerSecond;

    @Option(names = "--detach", description = "Return once the build has started.")
    private boolean detach;

    @Option(names = "--estimate", description = "Only say how large it would be, and how long it would take.")
    private boolean estimates;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        String chosen = name == null ? nameFor(columns) : name;
        IndexDefinition definition = new IndexDefinition(chosen, columns, layout, maxRowsPerSecond, include);
        if (estimates) {
            Estimate guess = table.estimate(definition);
            report(
                    guess,
                    "Index " + chosen + " of " + Words.count(guess.rows(), "row") + " would have about "
                            + Words.bytes(guess.bytes()) + ", and take about "
                            + Durations.text(Duration.ofSeconds((long) Math.ceil(guess.seconds()))) + " and "
                            + Words.count(guess.requests(), "request") + " to the store. Nothing was built.");
            return;
        }
        long start = System.nanoTime();
        Index index = table.createIndex(definition);
        String names = table.name() + " " + chosen;
        if (detach) {
            report(
                    index.status(),
                    "Building index " + chosen + ". Watch it with: tidemark index status " + names + " --wait");
            return;
        }
        IndexStatus ready = ProgressBar.watch(index, terminal());
        double seconds = (System.nanoTime() - start) / 1e9;
        TableInfo info = table.info();
        boolean onKey = info.storedRows() > 0 && Set.copyOf(columns).equals(Set.copyOf(info.key()));
        IndexStatus counted = onKey ? index.awaitDuplicateKeys(COUNTING_PATIENCE) : ready;
        report(
                counted,
                String.format(
                        Locale.ROOT,
                        "Index %s is ready after %.1f s: %s, %s. Try: tidemark lookup %s VALUE",
                        chosen,
                        seconds,
                        Words.count(ready.rowsTotal(), "row"),
                        Words.bytes(ready.bytes()),
                        names));
        if (onKey) {
            tellDuplicates(counted.duplicateKeys(), names);
        }
    }

    static String nameFor(List<String> terms) {
        return terms.stream().map(CreateIndex::inName).collect(Collectors.joining("_"));
    }

    private static String inName(String term) {
        return term.replaceFirst("^((?:upper|lower|no_spaces|words|trigrams)\\(.*?)\\)+$", "$1")
                .replace("[]", "")
                .replaceAll("\\['?(.*?)'?\\]$", "_$1")
                .replaceAll("[^A-Za-z0-9_-]", "_");
    }

    private void tellDuplicates(@Nullable Long duplicates, String names) {
        if (duplicates == null) {
            terminal().err().println("Duplicate keys are still being counted. See: tidemark index status " + names);
        } else if (duplicates > 0) {
            terminal()
                    .err()
                    .println("Warning: the first import has " + Words.count(duplicates, "row")
                            + " with the key of another. They stay until that key is written again. For examples: tidemark index verify "
                            + names);
        }
    }
}
