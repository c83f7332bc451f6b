package example;

import io.tidemark.client.CommitOutcome;
import io.tidemark.client.Index;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Match;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.client.TableWriter;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Stores;
import java.net.URI;
import java.util.Arrays;
import java.util.List;

/** Writes a table, indexes it, changes it, and looks rows up now and earlier. The arguments are the servers' URLs. */
public final class Parcels {
    private Parcels() {}

    public static void main(String[] urls) {
        List<URI> servers = Arrays.stream(urls).map(URI::create).toList();
        try (TidemarkClient client = TidemarkClient.builder(servers)
                        .token(System.getenv("TIDEMARK_TOKEN"))
                        .build();
                ObjectStore store = Stores.open(client.storeConfig())) {
            Table table = client.createTable(
                    "example_parcels",
                    List.of(new ColumnDefinition("id", "long", true), new ColumnDefinition("postcode", "string", false)),
                    List.of("id"),
                    null);
            try {
                tour(table, table.writer(store));
            } finally {
                table.drop();
            }
        }
    }

    private static void tour(Table table, TableWriter writer) {
        List<Object[]> rows = List.of(new Object[] {1L, "SW1A 1AA"}, new Object[] {2L, "SW1P 3PA"});
        long loaded = writer.write("load", rows).instantOrThrow();

        Index index = table.createIndex(IndexDefinition.of("postcode", "postcode"));
        index.awaitReady();

        // Both parts become visible together.
        String moved = writer.prepare(List.<Object[]>of(new Object[] {1L, "SW1H 0BD"}));
        String deleted = writer.prepareDeletes(List.<Object[]>of(new Object[] {2L}));
        CommitOutcome outcome;
        do {
            outcome = table.commit("change", List.of(moved, deleted));
        } while (outcome instanceof CommitOutcome.Unknown);
        outcome.instantOrThrow();

        print("now", index.lookup(Match.prefix("SW1")));
        print("before", index.lookup(Match.prefix("SW1"), Read.latest().at(loaded)));
    }

    private static void print(String when, Rows rows) {
        try (rows) {
            for (Object[] row : rows) {
                System.out.println(when + ": " + Arrays.toString(row));
            }
        }
    }
}
