package io.tidemark.cli.read;

import io.tidemark.cli.common.ListedName;
import io.tidemark.client.Query;
import io.tidemark.client.Read;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "query",
        description = "Find rows by a filter in SQL, through whichever indexes suit it.",
        footer = {
            "  tidemark query events \"postcode = 'G4 0QB' AND event_time >= '2027-01-02T00:00:00Z'\"",
            "  tidemark query events \"shipment IN ('PW-1', 'PW-2')\" --order-by event_time --descending --limit-by shipment",
            "  tidemark query events \"status <> 'delivered'\" --scan --count"
        })
public final class QueryCommand extends ReadingCommand {
    private static final Pattern DIRECTION = Pattern.compile("(?is)(.*\\S)\\s+(asc|desc)");

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "FILTER",
            description = "What would follow WHERE. Default: all rows.")
    private @Nullable String filter;

    @Option(
            names = "--order-by",
            paramLabel = "COLUMN",
            split = ",",
            converter = ListedName.class,
            description = "Print the rows in this order, with nulls first. A column may end with ' desc' or ' asc'.")
    private List<String> orderBy = new ArrayList<>();

    @Option(names = "--descending", description = "Reverse each column of --order-by that has no direction of its own.")
    private boolean descending;

    @Option(
            names = "--limit-by",
            paramLabel = "COLUMN",
            split = ",",
            converter = ListedName.class,
            description = "Keep only the first row for each value of these columns.")
    private List<String> limitBy = new ArrayList<>();

    @Option(
            names = "--per-group",
            paramLabel = "N",
            description = "With --limit-by, keep the first N rows. Default: 1.")
    private @Nullable Long perGroup;

    @Option(names = "--count", description = "Print only how many rows there are.")
    private boolean count;

    @Option(names = "--scan", description = "Read the whole table if no index narrows the filter.")
    private boolean scan;

    @Option(names = "--addresses", description = "Print each row's file and position in place of its columns.")
    private boolean addresses;

    @Option(names = "--explain", description = "Also say which indexes were chosen, and what was read.")
    private boolean explain;

    @Override
    protected void run(TidemarkClient client, Table table) throws IOException {
        Query query = query();
        Read plain = addresses ? read().addresses() : read();
        Read read = explain ? explained(plain) : plain;
        if (count) {
            print(table.count(query, read));
        } else {
            print(() -> table.query(query, read), type -> table.download(query, read, type));
        }
    }

    private Query query() {
        if (descending && orderBy.isEmpty()) {
            throw ErrorCode.INVALID.error("Give --order-by with --descending");
        }
        if (perGroup != null && limitBy.isEmpty()) {
            throw ErrorCode.INVALID.error("Give --limit-by with --per-group");
        }
        Query query = filter == null ? Query.allRows() : Query.where(SqlFilter.parse(filter));
        for (String text : orderBy) {
            Matcher directed = DIRECTION.matcher(text);
            String term = (directed.matches() ? directed.group(1) : text).strip();
            boolean backwards = directed.matches() ? directed.group(2).equalsIgnoreCase("desc") : descending;
            query = backwards ? query.orderByDescending(term) : query.orderBy(term);
        }
        if (!limitBy.isEmpty()) {
            query = query.limitBy(Objects.requireNonNullElse(perGroup, 1L), limitBy.toArray(String[]::new));
        }
        return scan ? query.allowingScan() : query;
    }
}
