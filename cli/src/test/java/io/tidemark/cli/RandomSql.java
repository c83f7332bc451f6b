package io.tidemark.cli;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Rows of every type with their awkward values, and filters on them in SQL that DuckDB and the command both take. */
final class RandomSql {
    /**
     * @param values as SQL, from which rows and comparisons take theirs
     * @param between more for comparisons, which no row has
     */
    record Field(String name, String type, List<String> values, List<String> between) {
        Field(String name, String type, String values, String between) {
            this(name, type, List.of(values.split("\\|")), List.of(between.split("\\|")));
        }
    }

    static final List<Field> FIELDS = List.of(
            new Field(
                    "txt",
                    "varchar",
                    "''|'a'|'A'|'a b'|'ab'|'Ab'|'b'|'it''s'|'a\\'|'a%'|'é'|'É'|'\uE000'|'\uD840\uDC00'|'[]'",
                    "'aa'|'z'|' '"),
            new Field("n", "integer", "-2147483647|-1|0|1|2|3|2147483647", "-5|7"),
            new Field("big", "bigint", "-9223372036854775807|-1|0|4294967296|9223372036854775807", "5"),
            new Field("d", "double", "'NaN'|'Infinity'|'-Infinity'|'-0.0'|0|1.5|-1.5|1e300", "0.1|-2"),
            new Field("f", "float", "'NaN'|'Infinity'|'-0.0'|0|0.5|-2.25", "0.25"),
            new Field("amount", "decimal(9,2)", "-1.50|0|0.01|1.50|9999999.99", "1.501|0.001|1.500|99999999999"),
            new Field("wide", "decimal(30,4)", "-1.5|0|12345678901234567890.1234", "0.00001"),
            new Field("flag", "boolean", "true|false", "true"),
            new Field("born", "date", "'1969-12-31'|'1970-01-01'|DATE '2027-01-02'", "'2000-01-01'"),
            new Field(
                    "seen",
                    "timestamp",
                    "'1969-12-31 23:59:59.999999'|'2027-01-02T00:00:00'|TIMESTAMP '2027-01-02 00:00:00.000001'",
                    "'2027-01-02'"),
            new Field(
                    "sent",
                    "timestamptz",
                    "'2027-01-02T00:00:00Z'|'2027-01-02T00:30:00+01:00'|'1960-01-01T00:00:00Z'",
                    "'2027-01-02T01:00:00+01:00'"),
            new Field(
                    "uid",
                    "uuid",
                    "'00000000-0000-0000-0000-000000000000'|'7fffffff-0000-0000-8000-000000000000'|'80000000-0000-0000-0000-000000000001'|'ffffffff-ffff-ffff-ffff-ffffffffffff'",
                    "'90000000-0000-0000-0000-000000000000'"),
            new Field("raw", "blob", "X''|X'00'|X'0001'|X'01'|X'7F'|X'80'|X'FF'", "X'0000'|X'FFFF'"));

    private static final Field TEXT = FIELDS.getFirst();
    private static final List<String> NOTE_PIECES =
            List.of("Ann", "ann", "a", " ", " ", "-", "É", "e\u0301", "\uD840\uDC00", "12", "😀", "Ж");
    private static final List<String> OPERATORS = List.of("=", "=", "=", "<>", "<", "<=", ">", ">=");

    /** As the command takes it, and as DuckDB does. */
    record Text(String ours, String theirs) {
        Text(String both) {
            this(both, forDuckDb(both));
        }

        Text map(UnaryOperator<String> change) {
            return new Text(change.apply(ours), change.apply(theirs));
        }
    }

    private final Random random;

    RandomSql(Random random) {
        this.random = random;
    }

    static String columns() {
        return "id bigint, "
                + FIELDS.stream()
                        .map(field -> field.name() + " " + field.type())
                        .collect(Collectors.joining(", "))
                + ", home struct(town varchar), tags varchar[], attrs map(varchar, varchar), sizes map(integer, integer), note varchar";
    }

    private static String forDuckDb(String sql) {
        return sql.replaceAll("X'(\\w*)'", "unhex('$1')");
    }

    String row(long id) {
        String tags =
                Stream.generate(() -> cell(TEXT)).limit(random.nextInt(4)).collect(Collectors.joining(", ", "[", "]"));
        return "(" + id + ", " + FIELDS.stream().map(this::cell).collect(Collectors.joining(", ")) + ", "
                + (random.nextInt(8) == 0 ? "null" : "{'town': " + cell(TEXT) + "}") + ", "
                + (random.nextInt(8) == 0 ? "null" : tags) + ", " + map(TEXT, "'ref'", "'it''s'") + ", "
                + map(FIELDS.get(1), "1", "2") + ", "
                + (random.nextInt(8) == 0 ? "null" : "'" + note(random.nextInt(6)) + "'") + ")";
    }

    private String map(Field values, String... keys) {
        return random.nextInt(8) == 0
                ? "null"
                : Stream.of(keys)
                        .filter(_ -> random.nextInt(4) > 0)
                        .map(key -> key + ": " + cell(values))
                        .collect(Collectors.joining(", ", "map {", "}"));
    }

    private String note(int pieces) {
        return Stream.generate(() -> any(NOTE_PIECES)).limit(pieces).collect(Collectors.joining());
    }

    private String cell(Field field) {
        return "cast(" + (random.nextInt(6) == 0 ? "null" : forDuckDb(any(field.values()))) + " as " + field.type()
                + ")";
    }

    /** It has only the brackets that it needs, so that both must agree on precedence. */
    Text filter(int depth) {
        if (depth == 0 || random.nextInt(4) == 0) {
            return comparison();
        }
        int kind = random.nextInt(8);
        if (kind == 0) {
            return operand(depth).map(sql -> "NOT " + sql);
        }
        String word = kind < 5 ? " AND " : " OR ";
        List<Text> parts = Stream.generate(() -> operand(depth))
                .limit(2 + random.nextInt(2))
                .toList();
        return new Text(
                parts.stream().map(Text::ours).collect(Collectors.joining(word)),
                parts.stream().map(Text::theirs).collect(Collectors.joining(word)));
    }

    private Text operand(int depth) {
        boolean bracketed = random.nextInt(3) > 0;
        return filter(depth - 1).map(sql -> bracketed || sql.startsWith("NOT") ? "(" + sql + ")" : sql);
    }

    /** A term that has one value in each row. */
    String term() {
        return random.nextInt(5) == 0
                ? any(List.of("home.town", "lower(txt)", "id", "attrs['ref']", "sizes[1]"))
                : field().name();
    }

    private Field field() {
        return random.nextBoolean() ? any(FIELDS.subList(0, 2)) : any(FIELDS);
    }

    private Text comparison() {
        return switch (random.nextInt(17)) {
            case 0 -> {
                // Unlike ours, DuckDB's negations are of one element.
                String test = any(List.of(
                        " = " + value(TEXT), " >= " + value(TEXT), " IS NULL", " LIKE 'a%'", " BETWEEN 'a' AND 'b'"));
                yield new Text("tags[]" + test, "coalesce(len(list_filter(tags, lambda x: x" + test + ")) > 0, false)");
            }
            case 5 -> new Text(test(any(List.of("attrs['ref']", "attrs['it''s']")), TEXT, UnaryOperator.identity()));
            case 6 -> new Text(test("sizes[1]", FIELDS.get(1), UnaryOperator.identity()));
            case 7 -> {
                String word = any(List.of("ann", "a", "é", "e\u0301", "12", "annann", "ж"));
                String test = random.nextBoolean() ? " = '" + word + "'" : " LIKE '" + word + "%'";
                yield new Text(
                        "words(note)" + test,
                        "coalesce(len(list_filter(regexp_extract_all(lower(note), '[\\pL\\pM\\p{Nd}]+'), lambda x: x"
                                + test + ")) > 0, false)");
            }
            case 8, 9 ->
                new Text("note" + any(List.of(" LIKE", " ILIKE", " NOT LIKE")) + " '%" + note(1 + random.nextInt(3))
                        + "%'");
            case 1 -> new Text(test("home.town", TEXT, UnaryOperator.identity()));
            case 2 -> new Text(test("lower(txt)", TEXT, value -> value.toLowerCase(Locale.ROOT)));
            case 3 -> new Text("id" + any(List.of(" = ", " < ", " > ")) + random.nextInt(600));
            case 4 ->
                new Text(any(List.of(
                        "flag",
                        "flag IS TRUE",
                        "flag IS NOT FALSE",
                        "txt ILIKE 'A%'",
                        "txt LIKE 'a!%' ESCAPE '!'",
                        "txt NOT LIKE 'a%'",
                        "starts_with(txt, 'a')",
                        "txt LIKE '%'")));
            default -> {
                Field field = field();
                yield new Text(test(field.name(), field, UnaryOperator.identity()));
            }
        };
    }

    private String test(String term, Field field, UnaryOperator<String> spelling) {
        Supplier<String> value = () -> spelling.apply(value(field));
        String not = random.nextInt(5) == 0 ? " NOT" : "";
        return switch (random.nextInt(8)) {
            case 0 -> term + " IS" + not + " NULL";
            case 1 -> term + not + " BETWEEN " + value.get() + " AND " + value.get();
            case 2 ->
                term + not + " IN (" + value.get() + ", " + value.get() + (random.nextInt(5) == 0 ? ", NULL)" : ")");
            case 3 -> value.get() + " " + any(OPERATORS) + " " + term;
            default -> term + " " + any(OPERATORS) + " " + value.get();
        };
    }

    private String value(Field field) {
        return any(random.nextInt(5) == 0 ? field.between() : field.values());
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
