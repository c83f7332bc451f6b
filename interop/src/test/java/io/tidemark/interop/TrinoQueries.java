package io.tidemark.interop;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Random statements on a table of parcels, which they call {@code $T}. */
record TrinoQueries(Random random) {
    static final int ROWS = 60_000;

    /** Each column's value for the row number {@code i}. */
    private static final Map<String, String> VALUES = new TreeMap<>(Map.ofEntries(
            Map.entry("id", "CAST(i AS bigint)"),
            Map.entry("region", "CAST(i % 3 AS integer)"),
            Map.entry("postcode", "IF(i % 4999 = 0, NULL, 'É''' || CAST(i % 20011 AS varchar))"),
            Map.entry("sender", "'É''' || CAST((i + 7) % 20011 AS varchar)"),
            Map.entry("ref", "CAST(md5(to_big_endian_64(i)) AS uuid)"),
            Map.entry("price", "CAST((i - 100) / 100.00 AS decimal(20, 2))"),
            Map.entry("due", "date_add('day', i - 30000, DATE '1970-01-01')"),
            Map.entry("sent", "date_add('second', i - 100, TIMESTAMP '1970-01-01 00:00:00.000123 UTC')"),
            Map.entry("seen", "date_add('minute', i, TIMESTAMP '2027-01-01 00:00:00.000000')"),
            Map.entry("label", "to_big_endian_64(i * 7919)"),
            Map.entry("weight", "CASE i % 5 WHEN 0 THEN nan() WHEN 1 THEN -0e0 ELSE i END"),
            Map.entry("fragile", "i % 2 = 0"),
            Map.entry(
                    "recipient",
                    "IF(i % 11 = 0, NULL, CAST(ROW(i, 'T' || CAST(i AS varchar)) AS row(door integer, town varchar)))"),
            Map.entry("scans", "MAP(ARRAY['in'], ARRAY[ARRAY[i, NULL]])")));

    static final List<String> SORTED =
            List.of("postcode", "ref", "price", "due", "sent", "seen", "label", "weight", "recipient.town");

    static String rows(int from, int count) {
        return "SELECT "
                + VALUES.entrySet().stream()
                        .map(column -> column.getValue() + " AS " + column.getKey())
                        .collect(Collectors.joining(", "))
                + " FROM TABLE(sequence(%d, %d)) AS numbers(i)".formatted(from, from + count - 1);
    }

    String query() {
        String columns = oneOf(
                "t.*",
                "t.*",
                "count(*)",
                "t.id, t.recipient.town",
                "t.sender, t.recipient, t.recipient.door",
                "t.id, t.\"$path\"",
                "sum(t.price), max(t.sent)");
        String key = column();
        String keys =
                "(SELECT " + valueOf(key) + " AS k FROM UNNEST(ARRAY[NULL, 5, 5, " + numbers(30) + "]) AS numbers(i))";
        return "SELECT " + columns + " FROM "
                + switch (random.nextInt(10)) {
                    case 0, 1 -> "$T t JOIN " + keys + " s ON t." + key + " = s.k";
                    case 2 -> "$T t RIGHT JOIN " + keys + " s ON t." + key + " = s.k AND " + rest();
                    case 3 -> "$T t WHERE t." + key + " IN " + keys + " AND " + rest();
                    case 4 -> "$T t JOIN " + keys + " s ON t." + key + " IS NOT DISTINCT FROM s.k";
                    case 5 -> "$T t JOIN (SELECT id + 1 AS k FROM $T t WHERE " + condition(key) + ") s ON t.id = s.k";
                    default -> "$T t WHERE (" + condition(key) + oneOf("", " OR " + condition(key)) + ") AND " + rest();
                };
    }

    /** Takes each kind in turn. */
    String change(int round) {
        return switch (round % 6) {
            case 0 -> "DELETE FROM $T WHERE id IN (" + numbers(20) + ")";
            case 1 -> "UPDATE $T SET postcode = sender, sender = postcode WHERE id IN (" + numbers(20) + ")";
            case 2 ->
                "MERGE INTO $T t USING (SELECT DISTINCT CAST(i AS bigint) AS i FROM UNNEST(ARRAY[" + numbers(20)
                        + "]) AS numbers(i)) s ON t.id = s.i"
                        + " WHEN MATCHED AND t.fragile THEN DELETE WHEN MATCHED THEN UPDATE SET region = 1"
                        + " WHEN NOT MATCHED THEN INSERT (id, region) VALUES (s.i, 2)";
            case 3 -> "INSERT INTO $T (" + String.join(", ", VALUES.keySet()) + ") " + rows(number(), 50);
            case 4 -> "DELETE FROM $T WHERE id % 7 = " + random.nextInt(7);
            default -> "ALTER TABLE $T EXECUTE optimize";
        };
    }

    /** Half are among a few rows, so that queries meet the changes. */
    int number() {
        return random.nextInt(random.nextBoolean() ? 120 : ROWS);
    }

    private String condition(String column) {
        int low = number();
        return "t." + column
                + switch (random.nextInt(column.equals("postcode") ? 6 : 4)) {
                    case 0 -> " = " + valueOf(column, low);
                    case 1, 2 ->
                        IntStream.range(0, 8)
                                .mapToObj(_ -> valueOf(column, number()))
                                .collect(Collectors.joining(", ", " IN (", ")"));
                    case 3 ->
                        column.equals("ref")
                                ? oneOf(
                                        " < UUID '00100000-0000-0000-0000-000000000000'",
                                        " BETWEEN UUID '7ff00000-0000-0000-0000-000000000000' AND UUID '80100000-0000-0000-0000-000000000000'")
                                : oneOf(" > ", " >= ") + valueOf(column, low) + " AND t." + column
                                        + oneOf(" < ", " <= ") + valueOf(column, low + 3);
                    case 4 -> " LIKE 'É''" + (1000 + low % 900) + "%'";
                    default -> " IS NULL";
                };
    }

    private String rest() {
        return oneOf(
                "true",
                "true",
                "t.region = 1",
                "t.region <> 2",
                "t.region % 2 = 0",
                "t.weight = 0e0",
                "t.fragile",
                "t.sender > 'É''5'",
                "t.postcode IS NOT NULL");
    }

    private String column() {
        return oneOf("id", "postcode", oneOf(SORTED.toArray(String[]::new)), oneOf(SORTED.toArray(String[]::new)));
    }

    private String numbers(int count) {
        return IntStream.range(0, count).mapToObj(_ -> String.valueOf(number())).collect(Collectors.joining(", "));
    }

    private static String valueOf(String column) {
        return VALUES.getOrDefault(column, "'T' || CAST(i AS varchar)");
    }

    static String valueOf(String column, int row) {
        return valueOf(column).replaceAll("\\bi\\b", String.valueOf(row));
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
