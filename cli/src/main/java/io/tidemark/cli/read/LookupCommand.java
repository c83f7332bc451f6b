package io.tidemark.cli.read;

import io.tidemark.client.Index;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.text.CsvOptions;
import io.tidemark.format.text.CsvOptions.Apostrophes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "lookup",
        description = "Find rows through a ready index.",
        footer = {
            "  tidemark lookup parcels postcode 'SW1A 1AA'",
            "  tidemark lookup parcels postcode --prefix SW1 --count",
            "  tidemark lookup parcels id p-17 --at 2027-01-05T10:00:00Z --explain"
        })
public final class LookupCommand extends ReadingCommand {
    @Parameters(index = "1", paramLabel = "INDEX", description = "The index's name.")
    private String name;

    @Parameters(
            index = "2..*",
            paramLabel = "VALUE",
            description = "Rows that equal any of these. On several columns, a JSON array of all or the first few.")
    private List<String> values = new ArrayList<>();

    @Mixin
    private MatchOptions condition;

    @Option(
            names = "--guarded-text",
            description = "In --values-from, remove one apostrophe before = + - or @. --raw-text keeps it.")
    private boolean guardedText;

    @Option(names = "--count", description = "Print only how many rows match.")
    private boolean count;

    @Option(names = "--addresses", description = "Print each row's file and position in place of its columns.")
    private boolean addresses;

    @Option(names = "--in-order", description = "Print the rows in the order of the index, which must be sorted.")
    private boolean inOrder;

    @Option(names = "--descending", description = "The same, but backwards.")
    private boolean descending;

    @Option(names = "--explain", description = "Also say which runs and files were read, and why.")
    private boolean explain;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        Index index = table.index(name);
        Match match = condition.match(
                values,
                terminal(),
                table,
                () -> index.status().columns(),
                null,
                new CsvOptions(
                        StandardCharsets.UTF_8,
                        CsvOptions.EmptyRows.AUTO,
                        CsvOptions.QuotedEmpty.TEXT,
                        Apostrophes.of(rawText() && !guardedText, guardedText)));
        Read read = lookupRead();
        if (count) {
            print(index.count(match, read));
        } else {
            print(() -> index.lookup(match, read), type -> index.download(match, read, type));
        }
    }

    private Read lookupRead() {

        Read read = addresses ? read().addresses() : read();

        read = inOrder ? read.inIndexOrder() : read;
        read = descending ? read.descending() : read;
        return explain ? explained(read) : read;
    }
}
