package io.tidemark.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.CommitOutcome;
import io.tidemark.client.IndexDefinition;
import io.tidemark.client.Table;
import io.tidemark.client.TableWriter;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.RawText;
import io.tidemark.node.local.LocalNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lookup joins through stock Flink and the connector's jar. {@code -Dtidemark.seed} gives other joins and rows. */
@Tag("slow")
class FlinkLookupTest {
    private static final long SEED = Long.getLong("tidemark.seed", 1);
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final int IDS = 24;
    private static final int PROBES = 97;
    private static final String UUID_TEXT = "0a1b2c3d-0000-4000-8000-00000000000f";
    private static final String NUMBERS = """
            CREATE TABLE numbers (n INT, made TIMESTAMP_LTZ(3), now AS PROCTIME()) WITH ('connector' = 'datagen',
              'rows-per-second' = '50', 'fields.n.kind' = 'sequence', 'fields.n.start' = '0', 'fields.n.end' = '50000')""";

    /** @param literal the first value in SQL, if joins may have it as a constant */
    private record Field(String name, String type, String flinkType, String literal, List<?> values) {}

    private static final Field ID = new Field(
            "id", "long", "BIGINT", null, LongStream.range(0, IDS).boxed().toList());
    private static final List<Field> KEYS = List.of(
            ID,
            new Field("s", "string", "STRING", "'a b'", List.of("a b", "AB", "", "007", "é\"😀")),
            new Field("i", "int", "INT", "7", List.of(7, 0, Integer.MIN_VALUE)),
            new Field("l", "long", "BIGINT", "7", List.of(7L, Long.MAX_VALUE, Long.MAX_VALUE - 1)),
            new Field("f", "float", "FLOAT", null, List.of(0.1f, 0f, -0f, Float.NaN, Float.MAX_VALUE)),
            new Field("d", "double", "DOUBLE", "1.5", List.of(1.5, 0d, -0d, Double.NaN, Double.NEGATIVE_INFINITY)),
            new Field("b", "boolean", "BOOLEAN", "TRUE", List.of(true, false)),
            new Field(
                    "cents",
                    "decimal(9,2)",
                    "DECIMAL(9,2)",
                    "1.5",
                    List.of(new BigDecimal("1.50"), new BigDecimal("0.00"), new BigDecimal("-100.00"))),
            new Field(
                    "wide",
                    "decimal(38,0)",
                    "DECIMAL(38,0)",
                    "10",
                    List.of(BigDecimal.TEN, new BigDecimal("9".repeat(38)))),
            new Field(
                    "dt",
                    "date",
                    "DATE",
                    "DATE '2027-01-31'",
                    List.of(LocalDate.of(2027, 1, 31), LocalDate.of(1, 1, 1))),
            new Field(
                    "ts",
                    "timestamp",
                    "TIMESTAMP(6)",
                    "TIMESTAMP '2027-01-31 09:30:00'",
                    List.of(
                            LocalDateTime.parse("2027-01-31T09:30"),
                            LocalDateTime.parse("1969-12-31T23:59:59.999999"))),
            new Field(
                    "tz",
                    "timestamptz",
                    "TIMESTAMP_LTZ(6)",
                    null,
                    List.of(Instant.EPOCH, Instant.EPOCH.plusNanos(1000), Instant.EPOCH.minusNanos(1000))),
            new Field(
                    "u",
                    "uuid",
                    "STRING",
                    "'" + UUID_TEXT + "'",
                    List.of(UUID.fromString(UUID_TEXT), new UUID(-1, -1))),
            new Field("bin", "binary", "BYTES", null, List.of(new byte[0], new byte[] {0, -1})));
    private static final List<Field> FIELDS = Stream.concat(
                    KEYS.stream(),
                    Stream.of(
                            new Field(
                                    "tags",
                                    "list<string>",
                                    "ARRAY<STRING>",
                                    null,
                                    List.of(List.of(), Arrays.asList("x", null))),
                            new Field(
                                    "dates",
                                    "map<string,date>",
                                    "MAP<STRING,DATE>",
                                    null,
                                    List.of(Map.of(), Map.of("k", LocalDate.EPOCH))),
                            new Field(
                                    "r",
                                    "struct<legs:list<long>>",
                                    "ROW<legs ARRAY<BIGINT>>",
                                    null,
                                    List.of(Map.of("legs", List.of(1L, 2L))))))
            .toList();

    private record Query(boolean outer, List<Field> keys, List<Field> constants, List<Field> selected) {}

    /** @param acknowledged no lookup that begins later may see an earlier state */
    private record State(Instant acknowledged, List<Object[]> rows) {}

    @TempDir
    static Path folder;

    private static TestCluster cluster;

    private final Random random = new Random(SEED);
    private final Map<Object, Object[]> live = new HashMap<>();
    private final List<State> states = new ArrayList<>();

    @BeforeAll
    static void start() throws Exception {
        Launchers.assumeInstalled(Launchers.FLINK, "--install");
        cluster = new TestCluster(folder);
    }

    @AfterAll
    static void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void randomJoinsGiveTheTrueRowsWhileTheTableChangesAndServersAreKilled() throws Exception {
        List<Object[]> probes = createProbes();
        Table table = create("parcels", Field::type);
        change(table);
        for (Field key : KEYS.subList(1, KEYS.size())) {
            table.createIndex(randomIndex(key)).awaitReady();
        }
        List<Query> queries = KEYS.stream().map(this::randomQuery).toList();

        List<String> printed;
        try (Flink job = new Flink(
                Launchers.FLINK, folder.resolve("joins"), Map.of("parallelism.default", "1"), statements(queries))) {
            changeWhileRowsAreJoined(table, job);
            for (LocalNode server : cluster.nodes.servers()) {
                cluster.nodes.kill(server.name());
                changeWhileRowsAreJoined(table, job);
                cluster.nodes.restart(server.name());
                table.compact();
            }
            changeWhileRowsAreJoined(table, job);
            printed = job.rows();
        }

        for (int q = 0; q < queries.size(); q++) {
            Query query = queries.get(q);
            TreeMap<Integer, List<List<String>>> answers = answers(printed, q);
            // The last one may be printed only in part.
            for (int n = 0; n < answers.lastKey(); n++) {
                List<List<String>> rows = answers.getOrDefault(n, List.of());
                Instant made = rows.isEmpty()
                        ? Instant.MIN
                        : Instant.parse(rows.getFirst().get(1));
                Object[] probe = probes.get(n % PROBES);
                List<String> found = rows.stream()
                        .map(row -> String.join(", ", row.subList(2, row.size())))
                        .sorted()
                        .toList();
                assertThat(statesFrom(made)
                                .map(state -> trueRows(query, probe, state))
                                .anyMatch(found::equals))
                        .withFailMessage(() -> "Seed %d: %s gave %s for %s"
                                .formatted(SEED, sql(query), found, Arrays.deepToString(probe)))
                        .isTrue();
            }
        }
    }

    @Test
    void aJoinThatOnlyHasAnIndexOnItsConstantIsRefusedWhenPlanned() throws Exception {
        create("unindexed", Field::type)
                .createIndex(IndexDefinition.of("s", "s"))
                .awaitReady();
        assertRefused(
                "unindexed", "i INT, s STRING", "t.i = n AND t.s = 'x'", "Try: tidemark index create unindexed i");
    }

    @Test
    void aTypeThatWouldLoseDigitsIsRefusedWhenPlanned() throws Exception {
        create("mistyped", Field::type);
        assertRefused(
                "mistyped", "id BIGINT, ts TIMESTAMP(3)", "t.id = CAST(n AS BIGINT)", "declare it as TIMESTAMP(6)");
    }

    @Test
    void aJoinThatCannotFindItsRowsFailsAlsoUnderAHintToRetry() throws Exception {
        Table table = cluster.client.createTable(
                "remade",
                List.of(new ColumnDefinition("a", "string", true), new ColumnDefinition("b", "string", true)),
                List.of(),
                null);
        table.writer().write("load", List.<Object[]>of(new Object[] {"key", "found"}));
        table.createIndex(IndexDefinition.of("i", "a", "b")).awaitReady();
        Path keys = Files.createDirectories(folder.resolve("keys"));
        Files.writeString(keys.resolve("first"), "key");
        List<String> statements = List.of(
                Flink.addConnector(Launchers.FLINK),
                Flink.lookupTable("remade", "a STRING, b STRING", cluster.nodes.serverUrls(), "remade"),
                "CREATE TABLE asked (k STRING, now AS PROCTIME()) WITH ('connector' = 'filesystem', 'path' = '"
                        + keys.toUri() + "', 'format' = 'raw', 'source.monitor-interval' = '100 ms')",
                """
                SELECT /*+ LOOKUP('table' = 't', 'retry-predicate' = 'lookup_miss', 'retry-strategy' = 'fixed_delay',
                  'fixed-delay' = '10 ms', 'max-attempts' = '2') */ b
                FROM asked LEFT JOIN remade FOR SYSTEM_TIME AS OF asked.now t ON a = k""");
        try (Flink job = new Flink(
                Launchers.FLINK,
                folder.resolve("remade"),
                Map.of("parallelism.default", "1", "restart-strategy.type", "none"),
                statements)) {
            await().atMost(PATIENCE).until(() -> !job.running() || !job.rows().isEmpty());
            job.checkNotFailed();
            table.index("i").drop();
            table.createIndex(IndexDefinition.of("i", "b", "a")).awaitReady();
            Files.move(Files.writeString(folder.resolve("second"), "key"), keys.resolve("second"));
            await().atMost(PATIENCE).until(() -> !job.running() || job.rows().size() > 1);
            assertThat(job.rows()).containsExactly("+I[found]");
            assertThatThrownBy(job::checkNotFailed).hasMessageContaining("is now on [b, a]");
        }
    }

    @Test
    void textThatIsNotUtf8KeepsItsBytesAndMatchesOnlyThose() throws Exception {
        Table table = cluster.client.createTable(
                "latin",
                List.of(
                        new ColumnDefinition("id", "int", true),
                        new ColumnDefinition("name", "string", true),
                        new ColumnDefinition("aliases", "map<string,list<string>>", true)),
                List.of(),
                null);
        List<Object[]> rows = Stream.of("4DFC", "4DF6", "4DEFBFBD")
                .map(HexFormat.of()::parseHex)
                .map(bytes -> RawText.orString(bytes, 0, bytes.length))
                .map(name -> new Object[] {1, name, Map.of(name, List.of(name), "plain", List.of())})
                .toList();
        table.writer().write("load", rows);
        table.createIndex(IndexDefinition.of("id", "id")).awaitReady();
        Path keys = Files.createDirectories(folder.resolve("latin-keys"));
        Files.write(keys.resolve("raw"), HexFormat.of().parseHex("4DFC"));
        Files.writeString(keys.resolve("valid"), "M\uFFFD");
        List<String> statements = List.of(
                Flink.addConnector(Launchers.FLINK),
                Flink.lookupTable(
                        "latin",
                        "id INT, name STRING, aliases MAP<STRING, ARRAY<STRING>>",
                        cluster.nodes.serverUrls(),
                        "latin"),
                "CREATE TABLE asked (k STRING, now AS PROCTIME()) WITH ('connector' = 'filesystem', 'path' = '"
                        + keys.toUri() + "', 'format' = 'raw')",
                """
                SELECT CAST(k AS BYTES), CAST(aliases[k][1] AS BYTES) FROM asked
                JOIN latin FOR SYSTEM_TIME AS OF asked.now t ON id = SIGN(CHAR_LENGTH(k)) AND name = k""");
        try (Flink job = new Flink(Launchers.FLINK, folder.resolve("latin"), Map.of(), statements)) {
            job.awaitEnd(PATIENCE);
            assertThat(job.rows())
                    .containsExactlyInAnyOrder(
                            "+I[[77, -4], [77, -4]]", "+I[[77, -17, -65, -67], [77, -17, -65, -67]]");
        }
    }

    @Test
    void aDayInQuotesIsAppliedWhetherOrNotItsColumnIsRead() throws Exception {
        Table table = cluster.client.createTable(
                "sent",
                List.of(
                        new ColumnDefinition("id", "int", true),
                        new ColumnDefinition("sent", "date", false),
                        new ColumnDefinition("ts", "timestamp", false)),
                List.of(),
                null);
        table.writer()
                .write(
                        "load",
                        IntStream.of(1, 2)
                                .mapToObj(id -> new Object[] {id, LocalDate.of(2027, 1, id), null})
                                .toList());
        table.createIndex(IndexDefinition.of("i", "sent", "id")).awaitReady();
        String join = " JOIN sent FOR SYSTEM_TIME AS OF two.now t ON id = n ";
        List<String> statements = List.of(
                Flink.addConnector(Launchers.FLINK),
                Flink.lookupTable("sent", "id INT, sent DATE", cluster.nodes.serverUrls(), "sent"),
                "CREATE TABLE two (n INT, now AS PROCTIME(), due AS TO_DATE('2027-01-0' || CAST(n AS STRING)))"
                        + " WITH ('connector' = 'datagen', 'fields.n.kind' = 'sequence',"
                        + " 'fields.n.start' = '1', 'fields.n.end' = '2')",
                "SELECT n, CAST(NULL AS DATE) FROM two" + join + "WHERE sent = '2027-01-02' UNION ALL"
                        + " SELECT n, sent FROM two LEFT" + join + "AND '2027-01-01' = sent UNION ALL"
                        + " SELECT n, sent FROM two LEFT" + join + "AND '2027-01-02' = sent UNION ALL"
                        + " SELECT n, sent FROM two" + join + "AND sent = '2027-01-02' AND sent = due");
        try (Flink job = new Flink(Launchers.FLINK, folder.resolve("sent"), Map.of(), statements)) {
            job.awaitEnd(PATIENCE);
            assertThat(job.rows())
                    .containsExactlyInAnyOrder(
                            "+I[2, null]",
                            "+I[1, 2027-01-01]",
                            "+I[2, null]",
                            "+I[1, null]",
                            "+I[2, 2027-01-02]",
                            "+I[2, 2027-01-02]");
        }
        assertRefused("sent", "id INT, ts TIMESTAMP(6)", "id = n AND ts = '2027-01-02 10:00:00'", "text in quotes");
    }

    private static void assertRefused(String table, String columns, String on, String advice) throws IOException {
        List<String> statements = List.of(
                Flink.addConnector(Launchers.FLINK),
                NUMBERS,
                Flink.lookupTable(table, columns, cluster.nodes.serverUrls(), table),
                "EXPLAIN SELECT * FROM numbers JOIN " + table + " FOR SYSTEM_TIME AS OF numbers.now t ON " + on);
        try (Flink job = new Flink(Launchers.FLINK, folder.resolve(table), Map.of(), statements)) {
            assertThatThrownBy(() -> job.awaitEnd(PATIENCE)).hasMessageContaining(advice);
        }
    }

    private static Table create(String name, Function<Field, String> type) {
        Table table = cluster.client.createTable(
                name,
                FIELDS.stream()
                        .map(field -> new ColumnDefinition(field.name, type.apply(field), field.equals(ID)))
                        .toList(),
                List.of("id"),
                null);
        table.createIndex(IndexDefinition.of("id", "id")).awaitReady();
        return table;
    }

    /** The stream gets its keys of every type from a first join with these rows. Some are keys that no row can have. */
    private List<Object[]> createProbes() {
        Table table = create("probes", field -> field.type.replace("uuid", "string"));
        List<Object[]> rows =
                LongStream.range(0, PROBES).mapToObj(this::randomRow).toList();
        rows.forEach(row -> Arrays.setAll(row, i -> row[i] instanceof UUID ? row[i].toString() : row[i]));
        List<String> names = FIELDS.stream().map(Field::name).toList();
        rows.get(1)[names.indexOf("u")] = "no UUID";
        rows.get(2)[names.indexOf("u")] = UUID_TEXT.replace('a', 'A');
        rows.get(3)[names.indexOf("s")] = "long".repeat(20_000);
        assertThat(table.commit("load", List.of(table.writer().prepare(rows)))).isInstanceOf(CommitOutcome.Done.class);
        return rows;
    }

    private Object[] randomRow(long id) {
        Object[] row = FIELDS.stream()
                .map(field -> random.nextInt(6) == 0 ? null : pick(field.values))
                .toArray();
        row[0] = id;
        return row;
    }

    private IndexDefinition randomIndex(Field key) {
        String term = key.type.equals("string") ? "upper(no_spaces(" + key.name + "))" : key.name;
        return switch (random.nextInt(3)) {
            case 0 -> IndexDefinition.of(key.name, term).layout(Layout.HASH);
            case 1 -> IndexDefinition.of(key.name, term, "tags[]");
            default ->
                IndexDefinition.of(key.name, term)
                        .including(KEYS.stream()
                                .skip(1)
                                .map(Field::name)
                                .filter(name -> !name.equals(term))
                                .toArray(String[]::new));
        };
    }

    private Query randomQuery(Field key) {
        List<Field> keys = Stream.of(key, pick(KEYS))
                .limit(1 + random.nextInt(2))
                .distinct()
                .toList();
        List<Field> constants = Stream.of(pick(KEYS))
                .filter(field -> field.literal != null && !keys.contains(field) && random.nextBoolean())
                .toList();
        return new Query(
                random.nextInt(4) > 0,
                keys,
                constants,
                FIELDS.stream()
                        .filter(field -> field.equals(ID) || random.nextInt(3) == 0)
                        .toList());
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void change(Table table) {
        Object[] deleted = {pick(ID.values)};
        List<Object[]> written = random.longs(live.isEmpty() ? IDS : 4, 0, IDS)
                .mapToObj(this::randomRow)
                .toList();
        TableWriter writer = table.writer();
        List<String> parts = List.of(writer.prepareDeletes(List.<Object[]>of(deleted)), writer.prepare(written));
        assertThat(table.commit("change-" + states.size(), parts)).isInstanceOf(CommitOutcome.Done.class);
        live.remove(deleted[0]);
        written.forEach(row -> live.put(row[0], row));
        states.add(new State(Instant.now(), List.copyOf(live.values())));
    }

    /** Until each join has had every probe once more. */
    private void changeWhileRowsAreJoined(Table table, Flink job) {
        int goal = progress(job).max().orElseThrow() + PROBES;
        await().atMost(PATIENCE)
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(200))
                .until(() -> {
                    job.checkNotFailed();
                    change(table);
                    return progress(job).allMatch(n -> n > goal);
                });
    }

    private static IntStream progress(Flink job) {
        List<String> printed = job.rows();
        return IntStream.range(0, KEYS.size())
                .mapToObj(q -> answers(printed, q))
                .mapToInt(answers -> answers.isEmpty() ? 0 : answers.lastKey());
    }

    /** One join's rows, by the stream's number. The last line may still be growing. */
    private static TreeMap<Integer, List<List<String>>> answers(List<String> printed, int query) {
        return printed.stream()
                .limit(Math.max(0, printed.size() - 1))
                .filter(line -> line.startsWith("q" + query + ">"))
                .map(Flink::fieldsOf)
                .collect(Collectors.groupingBy(
                        row -> Integer.valueOf(row.getFirst()), TreeMap::new, Collectors.toList()));
    }

    private static List<String> statements(List<Query> queries) {
        List<String> statements = new ArrayList<>(List.of(
                Flink.addConnector(Launchers.FLINK),
                NUMBERS,
                Flink.lookupTable("probes", declared(FIELDS), cluster.nodes.serverUrls(), "probes"),
                // The server would refuse the last column, so this also shows that projections reach it.
                Flink.lookupTable("parcels", declared(FIELDS) + ", unread INT", cluster.nodes.serverUrls(), "parcels"),
                """
                CREATE VIEW scans AS SELECT n, made, now, p.* FROM (SELECT *, CAST(MOD(n, %d) AS BIGINT) AS probe FROM numbers) s
                JOIN probes FOR SYSTEM_TIME AS OF s.now p ON p.id = probe""".formatted(PROBES)));
        for (int q = 0; q < queries.size(); q++) {
            statements.add(
                    "CREATE TABLE q%d (n INT, made TIMESTAMP_LTZ(3), %s) WITH ('connector' = 'print', 'print-identifier' = 'q%d')"
                            .formatted(q, declared(queries.get(q).selected), q));
            statements.add("INSERT INTO q" + q + " " + sql(queries.get(q)));
        }
        return statements;
    }

    private static String declared(List<Field> fields) {
        return fields.stream().map(field -> field.name + " " + field.flinkType).collect(Collectors.joining(", "));
    }

    private static String sql(Query query) {
        String selected =
                query.selected.stream().map(field -> "p." + field.name).collect(Collectors.joining(", "));
        String on = Stream.concat(
                        query.keys.stream().map(key -> "p." + key.name + " = scans." + key.name),
                        query.constants.stream().map(field -> "p." + field.name + " = " + field.literal))
                .collect(Collectors.joining(" AND "));
        return "SELECT n, made, %s FROM scans %s JOIN parcels FOR SYSTEM_TIME AS OF scans.now p ON %s"
                .formatted(selected, query.outer ? "LEFT" : "INNER", on);
    }

    private Stream<State> statesFrom(Instant time) {
        long earlier = states.stream()
                .filter(state -> state.acknowledged.isBefore(time))
                .count();
        return states.stream().skip(Math.max(0, earlier - 1));
    }

    private static List<String> trueRows(Query query, Object[] probe, State state) {
        List<Object[]> matches = state.rows.stream()
                .filter(row -> query.keys.stream().map(FIELDS::indexOf).allMatch(i -> equal(row[i], probe[i])))
                .filter(row -> query.constants.stream()
                        .allMatch(field -> equal(row[FIELDS.indexOf(field)], field.values.getFirst())))
                .toList();
        List<Object[]> joined =
                matches.isEmpty() && query.outer ? List.<Object[]>of(new Object[FIELDS.size()]) : matches;
        return joined.stream()
                .map(row -> query.selected.stream()
                        .map(field -> shown(row[FIELDS.indexOf(field)]))
                        .collect(Collectors.joining(", ")))
                .sorted()
                .toList();
    }

    private static boolean equal(Object one, Object other) {
        if (one == null || other == null) {
            return false;
        }
        return one instanceof Double || one instanceof Float
                ? ((Number) one).doubleValue() == ((Number) other).doubleValue()
                : shown(one).equals(shown(other));
    }

    /** As Flink prints it. */
    private static String shown(Object value) {
        return switch (value) {
            case byte[] bytes -> Arrays.toString(bytes);
            case Map<?, ?> struct when struct.containsKey("legs") -> "+I" + List.copyOf(struct.values());
            case null, default -> String.valueOf(value);
        };
    }
}
