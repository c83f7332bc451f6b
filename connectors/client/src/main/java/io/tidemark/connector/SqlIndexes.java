package io.tidemark.connector;

import io.tidemark.client.IndexDefinition;
import io.tidemark.client.IndexStatus;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.run.Layout;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What SQL's statements do to the indexes of an engine's table. Every failure is a {@link TidemarkException}. */
public final class SqlIndexes implements AutoCloseable {
    /** A column of the list of indexes. It has text, or else whole numbers. */
    public record Heading(String name, boolean isText) {}

    public static final List<Heading> HEADINGS = List.of(
            new Heading("name", true),
            new Heading("columns", true),
            new Heading("include", true),
            new Heading("layout", true),
            new Heading("state", true),
            new Heading("rows_done", false),
            new Heading("rows_total", false),
            new Heading("bytes", false),
            new Heading("reason", true),
            new Heading("tidemark_table", true));

    private final TidemarkClient client;
    private final EngineTable table;

    SqlIndexes(TidemarkClient client, EngineTable table) {
        this.client = client;
        this.table = table;
    }

    static TidemarkClient connect(String uris, @Nullable String token, Duration patience) {
        return TidemarkClient.builder(PlanClient.serversIn(uris))
                .token(token)
                .patience(patience)
                .build();
    }

    /** @param layout empty for the default */
    public static IndexDefinition definition(
            String name, List<String> terms, List<String> include, String layout, @Nullable Long maxRowsPerSecond) {
        Layout chosen = switch (layout.toLowerCase(Locale.ROOT)) {
            case "" -> null;
            case "sorted" -> Layout.SORTED;
            case "hash" -> Layout.HASH;
            default -> throw ErrorCode.INVALID.error("Invalid layout '" + layout + "': use sorted or hash");
        };
        return new IndexDefinition(name, terms, chosen, maxRowsPerSecond, include);
    }

    /** Returns once the build is planned. A table that nothing follows yet is followed first. */
    public void create(IndexDefinition asked, boolean unlessItExists) {
        IndexDefinition index = new IndexDefinition(
                asked.name(),
                table.spelled(asked.columns()),
                asked.layout(),
                asked.maxRowsPerSecond(),
                table.spelled(asked.include()));
        List<String> followers = followers();
        if (followers.isEmpty()) {
            followers = follow(index);
            if (followers.isEmpty()) {
                return;
            }
        }
        if (unlessItExists && !having(followers, index.name()).isEmpty()) {
            return;
        }
        try {
            client.table(theOne(followers, "tidemark index create")).createIndex(index);
        } catch (TidemarkException e) {
            if (!unlessItExists || e.code() != ErrorCode.EXISTS) {
                throw e;
            }
        }
    }

    /** Returns none if the index is planned, or else the tables that somebody has made meanwhile. */
    private List<String> follow(IndexDefinition index) {
        String name = table.nameInTidemark();
        try {
            if (table.source().format().equals("delta")) {
                client.followDelta(name, Locations.asUri(table.source().location()), null, null, List.of(index));
            } else {
                String catalog = client.post(
                                "/v1/plans/catalog", Map.of("source", table.source(), "name", table.quotedName()))
                        .path("catalog")
                        .asText();
                client.follow(name, catalog, table.quotedName(), null, List.of(index));
            }
            return List.of();
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.EXISTS) {
                throw e;
            }
            List<String> rivals = followers();
            if (rivals.isEmpty()) {
                throw ErrorCode.EXISTS.error(
                        "Cannot follow this table as '" + name
                                + "', since Tidemark has another of that name. Give it a name with `tidemark follow` first.",
                        e);
            }
            return rivals;
        }
    }

    public void drop(String name, boolean ifItExists) {
        List<String> followers = followers();
        List<String> holders = having(followers, name);
        if (!holders.isEmpty()) {
            client.table(theOne(holders, "tidemark index drop")).index(name).drop();
            return;
        }
        // SQL's users expect a name's case not to count, and would take silence for a drop.
        List<String> alike = followers.stream()
                .flatMap(follower -> client.table(follower).indexes().stream())
                .map(IndexStatus::name)
                .filter(name::equalsIgnoreCase)
                .toList();
        if (!alike.isEmpty()) {
            throw ErrorCode.INVALID.error("Table " + table.quotedName() + " has no index '" + name + "', but has '"
                    + alike.get(0) + "'. Give an index's name in its own case.");
        }
        if (!ifItExists) {
            throw ErrorCode.NOT_FOUND.error("Table " + table.quotedName() + " has no index '" + name + "'");
        }
    }

    /** A row for each index, under {@link #HEADINGS}. */
    public List<List<@Nullable Object>> list() {
        return followers().stream()
                .flatMap(follower -> client.table(follower).indexes().stream().map(index -> rowOf(follower, index)))
                .toList();
    }

    private static List<@Nullable Object> rowOf(String follower, IndexStatus index) {
        return Arrays.<@Nullable Object>asList(
                index.name(),
                String.join(", ", index.columns()),
                String.join(", ", index.include()),
                index.layout().name().toLowerCase(Locale.ROOT),
                index.state().name().toLowerCase(Locale.ROOT),
                index.rowsDone(),
                index.rowsTotal(),
                index.bytes(),
                index.reason(),
                follower);
    }

    private List<String> followers() {
        return Json.listOf(
                String.class,
                client.post(PlanClient.TABLES, Map.of("source", table.source())).path("tables"));
    }

    private List<String> having(List<String> followers, String index) {
        return followers.stream()
                .filter(follower -> client.table(follower).indexes().stream()
                        .anyMatch(status -> status.name().equals(index)))
                .toList();
    }

    private static String theOne(List<String> followers, String command) {
        if (followers.size() > 1) {
            throw ErrorCode.REFUSED.error("Several of Tidemark's tables follow this one: "
                    + String.join(", ", followers)
                    + ". Name the one that you mean to `" + command + "`.");
        }
        return followers.get(0);
    }

    @Override
    public void close() {
        client.close();
    }
}
