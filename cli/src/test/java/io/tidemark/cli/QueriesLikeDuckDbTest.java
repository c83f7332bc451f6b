package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.read.SqlFilter;
import io.tidemark.client.Query;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random queries must give the rows that DuckDB gives, in its order. {@code -Dqueries=N} and {@code -Dseed=N} ask others. */
@Tag("slow")
class QueriesLikeDuckDbTest {
    private static final int QUERIES = Integer.getInteger("queries", 150);
    private static final int PAGES = 4;
    private static final long SEED = Long.getLong("seed", 1);
    private static final List<String> INDEXES = List.of(
            "txt",
            "n",
            "d",
            "amount",
            "sent",
            "raw",
            "flag",
            "home.town",
            "lower(txt)",
            "tags[]",
            "uid --layout hash",
            "big --layout hash",
            "n,txt",
            "txt,seen,born",
            "flag,tags[]",
            "f,wide",
            "n,d --include txt,flag",
            "born --include n,amount",
            "attrs['ref']",
            "n,sizes['1']",
            "words(note)",
            "n,words(note),flag",
            "trigrams(lower(note))",
            "flag,trigrams(note) --include note");

    private final Random random = new Random(SEED);
    private final RandomSql sql = new RandomSql(random);
    private final Set<String> ways = new TreeSet<>();

    @Test
    void atTheLatestInstantAndAnOlderOne(@TempDir Path folder) throws Exception {
        // Such settings give windows of a few rows.
        try (Site site = new Site(
                        folder,
                        folder.resolve("store"),
                        "--set",
                        "upkeep_millis=3600000",
                        "--set",
                        "small_run_rows=128",
                        "--set",
                        "spread_pages=16");
                Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement duck = connection.createStatement()) {
            duck.execute("set autoinstall_known_extensions = false; set threads = 1");
            // Its statistics and its rewriting of filters know nothing of NaN.
            duck.execute("pragma disable_optimizer");
            duck.execute("create table t (" + RandomSql.columns() + ")");
            write(site, duck, 0, 300, "import t FILE --key id");
            write(site, duck, 200, 500, "write t FILE");
            Table table = site.client.table("t");
            for (int i = 0; i < INDEXES.size(); i++) {
                site.shell.ok("index create t " + INDEXES.get(i) + " --detach --name i" + i);
            }
            table.indexes().forEach(index -> table.index(index.name()).awaitReady());
            long older = table.info().instant();
            duck.execute("create table older as from t");
            write(site, duck, 450, 600, "write t FILE");
            site.shell.ok("delete t --column id --from 100 --to 130");
            duck.execute("delete from t where id >= 100 and id < 130");
            write(site, duck, 90, 110, "write t FILE");

            table.indexes()
                    .forEach(index -> assertThat(
                                    table.index(index.name()).verify().exact())
                            .isTrue());

            for (int i = 0; i < QUERIES; i++) {
                boolean old = random.nextInt(4) == 0;
                compare(table, old ? Read.latest().at(older) : Read.latest(), duck, old ? "older" : "t");
            }
        }
        assertThat(String.join("\n", ways))
                .contains(
                        "Scans",
                        " and '",
                        " or '",
                        "in the order of",
                        "Sorts by",
                        "Keeps the first",
                        "Counts the rows",
                        "Fetches the other",
                        "no row is fetched");
    }

    private void write(Site site, Statement duck, int from, int to, String command) throws SQLException {
        Path file = site.lake.resolve(from + ".parquet");
        duck.execute("delete from t where id >= " + from + " and id < " + to);
        duck.execute("insert into t values "
                + LongStream.range(from, to).mapToObj(sql::row).collect(Collectors.joining(", ")));
        duck.execute("copy (from t where id >= " + from + " and id < " + to + " order by hash(id)) to '" + file + "'");
        site.shell.ok(command.replace("FILE", file.toString()));
    }

    private void compare(Table table, Read version, Statement duck, String theirs) throws SQLException {
        RandomSql.Text filter = random.nextInt(10) == 0 ? new RandomSql.Text("true") : sql.filter(random.nextInt(4));
        Query query = Query.where(SqlFilter.parse(filter.ours())).allowingScan();
        List<String> order = new ArrayList<>();
        for (int terms = random.nextInt(3); terms > 0; terms--) {
            String term = sql.term();
            boolean descending = random.nextBoolean();
            query = descending ? query.orderByDescending(term) : query.orderBy(term);
            order.add(term + (descending ? " desc nulls last" : " nulls first"));
        }
        List<Long> byAddress = ids(table.scan(version.columns("id")));
        order.add("list_position(" + byAddress + ", id)");
        String groups = "";
        if (random.nextInt(4) == 0) {
            String[] terms =
                    Stream.generate(sql::term).limit(1 + random.nextInt(2)).toArray(String[]::new);
            int rows = 1 + random.nextInt(3);
            query = query.limitBy(rows, terms);
            groups = " qualify row_number() over (partition by " + String.join(", ", terms) + " order by "
                    + String.join(", ", order) + ") <= " + rows;
        }
        List<Long> expected = new ArrayList<>();
        try (ResultSet rows = duck.executeQuery("select id from " + theirs + " where " + filter.theirs() + groups
                + " order by " + String.join(", ", order))) {
            while (rows.next()) {
                expected.add(rows.getLong(1));
            }
        }

        String about = filter.ours() + "\n" + query;
        Read read = switch (random.nextInt(3)) {
            case 0 -> version;
            case 1 -> version.columns("id");
            default -> version.columns("id", "n");
        };
        assertThat(ids(table.query(query, read.explain()))).as(about).isEqualTo(expected);
        assertThat(table.count(query, version).count()).as(about).isEqualTo(expected.size());
        int limit = 1 + random.nextInt(3) * random.nextInt(40);
        assertThat(firstPages(table, query, read.explain().limit(limit)))
                .as(about + " in pages of " + limit)
                .isEqualTo(expected.subList(0, Math.min(expected.size(), PAGES * limit)));
    }

    private List<Long> firstPages(Table table, Query query, Read read) {
        List<Long> ids = new ArrayList<>();
        Read next = read;
        for (int page = 0; page < PAGES && next != null; page++) {
            Rows rows = table.query(query, next);
            ids.addAll(ids(rows));
            next = rows.nextPage().map(read::after).orElse(null);
        }
        return ids;
    }

    private List<Long> ids(Rows rows) {
        List<Long> ids = rows.toList().stream().map(row -> (Long) row[0]).toList();
        ways.addAll(rows.explanation());
        return ids;
    }
}
