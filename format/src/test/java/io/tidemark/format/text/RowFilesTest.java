package io.tidemark.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowFilesTest {
    private static final List<Column> PARCELS = columns(List.of("id"), "id:long", "postcode:string", "price:double");
    private static final CsvOptions GUARDED = CsvOptions.ofHeader("text/csv; guarded-text=true");
    private static final SystemScheduler SCHEDULER = new SystemScheduler();

    @AfterAll
    static void close() {
        SCHEDULER.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"CSV", "JSON_LINES", "PARQUET"})
    void everyTypeComesBackAsItWasWritten(MediaType type) {
        List<Column> columns = columns(
                List.of("l"),
                "l:long",
                "=s:string",
                "i:int",
                "d:double",
                "f:float",
                "b:boolean",
                "day:date",
                "t:timestamp",
                "z:timestamptz",
                "n:decimal(38,10)",
                "u:uuid",
                "bytes:binary",
                "list:list<string>",
                "map:map<int,date>",
                "pairs:map<list<int>,int>",
                "struct:struct<a:int,b:list<double>>");
        Map<String, Object> struct = new LinkedHashMap<>();
        struct.put("a", null);
        struct.put("b", List.of(Double.NaN, 1e300));
        List<Object[]> rows = new ArrayList<>();
        rows.add(new Object[] {
            Long.MIN_VALUE,
            "00501",
            -1,
            -0.0,
            Float.NEGATIVE_INFINITY,
            true,
            LocalDate.of(-1, 1, 2),
            LocalDateTime.of(2027, 1, 5, 0, 0),
            Instant.parse("1969-12-31T23:59:59.999999Z"),
            new BigDecimal("-1234567890123456789012345678.0000000001"),
            new UUID(-1, 2),
            new byte[] {-8, 0},
            Arrays.asList("", null, "a,\"b"),
            Map.of(1, LocalDate.EPOCH),
            Map.of(List.of(1, 2), 3),
            struct
        });
        for (String text : Arrays.asList(
                null, "", " ", "null", "a\r\nb", "\"", "x;=1", "=1+1", "'=1", "''-", "'a", "#a", "\uFEFFé😀")) {
            Object[] row = new Object[columns.size()];
            row[0] = 1L;
            row[1] = text;
            row[11] = text == null ? null : new byte[0];
            rows.add(row);
        }
        assertThat(read(type, write(type, columns, rows), columns, GUARDED)).containsExactlyElementsOf(rows);
    }

    @Test
    void csvTellsNullFromEmptyTextAndHoldsNoFormula() {
        List<Object[]> rows =
                List.of(new Object[] {-1L, null, -1.5}, new Object[] {2L, "", null}, new Object[] {3L, "=A1", null});
        assertThat(new String(write(MediaType.CSV, PARCELS, rows), UTF_8))
                .isEqualTo("id,postcode,price\r\n-1,,-1.5\r\n2,\"\",\r\n\"3\",\"'=A1\",\r\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,postcode,price\n1,00501,2.5\n2,,\n",
                "\uFEFFid,postcode,price\r\n1,00501,2.5\r\n2,,",
                "\uFEFF\"id\";\"postcode\";\"price\"\r1;00501;2.5\r2;;\r",
                "Price\t POSTCODE \tId\n 2.5 \t00501\t1\n\t\t2\n",
                "\n,,\nid,postcode,price\n\n1,00501,2.5\n,,\n  \n2,,\n\n\n",
                "id,postcode,price,\n1,00501,2.5,\n2,,,\n",
                "id, postcode, price\n1.0, 00501, 2.5\n2.0, , \n"
            })
    void csvAsPeopleSaveItGivesTheSameRows(String csv) {
        assertThat(read(MediaType.CSV, csv))
                .containsExactly(new Object[] {1L, "00501", 2.5}, new Object[] {2L, null, null});
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFF{\"ID\": 1, \"postcode\": \"00501\", \"price\": 2.5}\r\n\r\n{\"id\": \"2\", \"price\": null}",
                "[{\"id\": 1, \"postcode\": \"00501\", \"price\": 25e-1},\n {\"id\": 2}]\n"
            })
    void jsonAsPeopleSaveItGivesTheSameRows(String json) {
        assertThat(read(MediaType.JSON_LINES, json))
                .containsExactly(new Object[] {1L, "00501", 2.5}, new Object[] {2L, null, null});
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,postcode\r\n1,'+44\r\n2,\"'=a,b\"\r\n",
                "\"id\",\"postcode\"\n\"1\",\"'+44\"\n\"2\",\"'=a,b\"\n",
                "id,postcode\n1,\"'+44\"\n2,\"'=a,b\"\n",
                "id;postcode\n\"1\";\"'+44\"\n\"2\";\"'=a,b\"\n"
            })
    void anApostropheThatCouldBeTheGuardIsNeverGuessed(String csv) {
        assertRejected(MediaType.CSV, csv, "line 2", "'postcode'", "--raw-text", "--guarded-text");
        assertThat(read(MediaType.CSV, csv.getBytes(UTF_8), PARCELS, CsvOptions.ofHeader("text/csv;raw-text=true")))
                .containsExactly(new Object[] {1L, "'+44", null}, new Object[] {2L, "'=a,b", null});
        assertThat(read(MediaType.CSV, csv.getBytes(UTF_8), PARCELS, GUARDED))
                .containsExactly(new Object[] {1L, "+44", null}, new Object[] {2L, "=a,b", null});
    }

    @Test
    void otherApostrophesAndSignsNeedNoOption() {
        assertThat(read(MediaType.CSV, "id,postcode,price\n1,'s-Hertogenbosch,'-1\n2,+44,\n"))
                .containsExactly(new Object[] {1L, "'s-Hertogenbosch", -1.0}, new Object[] {2L, "+44", null});
    }

    @ParameterizedTest
    @ValueSource(strings = {",", ";", "\t", "|"})
    void quotesCountAfterTheSpaceOfASeparator(String separator) {
        String csv = "id, postcode, price\n1, \"a \"\"b\"\"\n\", 2.5\n2, \"\", \n3,  x, \n4,,\"1\"\n\n";
        assertThat(read(MediaType.CSV, csv.replace(",", separator)))
                .containsExactly(
                        new Object[] {1L, "a \"b\"\n", 2.5},
                        new Object[] {2L, "", null},
                        new Object[] {3L, " x", null},
                        new Object[] {4L, null, 1.0});
        assertRejected(MediaType.CSV, "id, postcode\n1, \"a\n2, b\n".replace(",", separator), "line 2", "quote");
        assertRejected(MediaType.CSV, "id, postcode\n1, \"a\"b\n".replace(",", separator), "line 2", "Invalid CSV");
    }

    @Test
    void leadingSpacesComeBackUnderNamesThatHaveThemToo() {
        List<Column> columns = columns(List.of("id"), "id:long", " town:string");
        List<Object[]> rows = List.of(new Object[] {1L, " Leeds"}, new Object[] {2L, " "});
        assertThat(read(MediaType.CSV, write(MediaType.CSV, columns, rows), columns, CsvOptions.DEFAULT))
                .containsExactlyElementsOf(rows);
    }

    @Test
    void aHeaderWithNoLetterOrDigitStillDecidesTheSeparator() {
        List<Column> columns = columns(List.of(), "%:string", "€:string");
        assertThat(read(MediaType.CSV, "%,€\r\na, b\r\n".getBytes(UTF_8), columns, CsvOptions.DEFAULT))
                .containsExactly(new Object[] {"a", " b"});
        assertThat(read(MediaType.CSV, "%;€\na,b,c;d\n".getBytes(UTF_8), columns, CsvOptions.DEFAULT))
                .containsExactly(new Object[] {"a,b,c", "d"});
    }

    @Test
    void jsonIsReadInTheNamedCharset() {
        byte[] latin = "{\"id\":1,\"postcode\":\"Ã©\"}".getBytes(ISO_8859_1);
        assertThat(read(MediaType.JSON_LINES, latin, PARCELS, CsvOptions.ofHeader("application/json; charset=latin1")))
                .containsExactly(new Object[] {1L, "Ã©", null});
    }

    @Test
    void badCsvNamesTheLineAndTheCause() {
        assertRejected(MediaType.CSV, "", "line 1", "empty");
        assertRejected(MediaType.CSV, "Parcels of May\nid\n1\n", "line 1", "Unknown column 'Parcels of May'");
        assertRejected(MediaType.CSV, "id,ID\n", "line 1", "twice");
        assertRejected(MediaType.CSV, "postcode\nx\n", "line 1", "'id' is missing");
        assertRejected(MediaType.CSV, "id,postcode\n1,\"a\nb\"\n2,a,b\n", "line 4", "3 fields");
        assertRejected(MediaType.CSV, "id,postcode\n1\n", "line 2", "1 fields");
        assertRejected(MediaType.CSV, "id,postcode\n,a\n", "line 2", "'id'", "required");
        assertRejected(MediaType.CSV, "id,postcode\n1,\"a\"b\n", "line 2", "Invalid CSV");
        assertRejected(MediaType.CSV, "id,postcode\n1,\"a\n2,b\n3,c\n", "line 2", "quote");
        assertRejected(MediaType.CSV, "id;price\n1;2,5\n", "line 2", "'price'", "'2,5'");
        assertRejected(MediaType.CSV, "id;price\n1;1.234\n", "line 2", "thousands");
        assertRejected(MediaType.CSV, "id,\n1,x\n", "line 2", "no name");
    }

    @Test
    void badJsonNamesTheLineAndTheCause() {
        assertRejected(MediaType.JSON_LINES, "{\"id\":1}\n{\"id\":2", "line 2", "Invalid JSON");
        assertRejected(MediaType.JSON_LINES, "[{\"id\":1}", "line 1", "Invalid JSON");
        assertRejected(MediaType.JSON_LINES, "{\"id\":1}\n{\"id\":1.5}", "line 2", "'1.5'");
        assertRejected(MediaType.JSON_LINES, "{\"id\":1,\"postcode\":501}", "'postcode'", "no quotes");
        assertRejected(MediaType.JSON_LINES, "{\"id\":1,\"id\":2}", "twice");
        assertRejected(MediaType.JSON_LINES, "{\"id\":1,\"colour\":2}", "Unknown column 'colour'");
        assertRejected(MediaType.JSON_LINES, "{}", "'id' is missing");
        assertRejected(MediaType.JSON_LINES, "1", "must be a JSON object");
        assertRejected(MediaType.PARQUET, "id\n1\n", "Parquet");
    }

    @Test
    void anotherCharsetIsNeverGuessed() {
        byte[] latin = "id,postcode\n1,é\n".getBytes(ISO_8859_1);
        assertThatThrownBy(() -> read(MediaType.CSV, latin, PARCELS, CsvOptions.DEFAULT))
                .hasMessageContaining("not UTF-8");
        assertThat(read(MediaType.CSV, latin, PARCELS, CsvOptions.ofHeader("text/csv; charset=windows-1252")))
                .containsExactly(new Object[] {1L, "é", null});
    }

    @Test
    void anEmptyRowThatCouldBeARowOfNullsIsNeverGuessed() {
        List<Column> optional = columns(List.of(), "a:string");
        List<Object[]> rows = List.of(new Object[] {""}, new Object[] {null}, new Object[] {"x"});
        byte[] csv = write(MediaType.CSV, optional, rows);
        assertThatThrownBy(() -> read(MediaType.CSV, csv, optional, CsvOptions.DEFAULT))
                .hasMessageContainingAll("line 3", "--empty-rows");
        assertThat(read(MediaType.CSV, csv, optional, CsvOptions.ofHeader("text/csv;empty-rows=keep")))
                .containsExactlyElementsOf(rows);
        assertThat(read(MediaType.CSV, csv, optional, CsvOptions.ofHeader("text/csv;empty-rows=skip")))
                .hasSize(2);
    }

    @Test
    void aFileThatQuotesEverythingMustSayWhatEmptyMeans() {
        String csv = "\"id\",\"postcode\"\n\"1\",\"\"\n";
        assertRejected(MediaType.CSV, csv, "line 2", "--quoted-empty");
        assertThat(read(
                        MediaType.CSV,
                        csv.getBytes(UTF_8),
                        PARCELS,
                        CsvOptions.ofHeader("text/csv; quoted-empty=null")))
                .containsExactly(new Object[] {1L, null, null});
        assertThat(read(
                        MediaType.CSV,
                        csv.getBytes(UTF_8),
                        PARCELS,
                        CsvOptions.ofHeader("text/csv; quoted-empty=text")))
                .containsExactly(new Object[] {1L, "", null});
    }

    @Test
    void guessedColumnsLoseNothing() {
        String csv = """
                n,padded,zip,ratio,long_ratio,huge,flag,day,at,none
                1,501,10001,1,0.12345678901234567891,1,true,2027-01-05,2027-01-05T10:00:00Z,
                -2,00501,10002,2.50,1,12345678901234567890,FALSE,,2027-01-05 10:00:00+01:00,
                """;
        assertThat(ColumnGuesser.ofCsv(new ByteArrayInputStream(csv.getBytes(UTF_8)), CsvOptions.DEFAULT, List.of()))
                .extracting(ColumnDefinition::type)
                .containsExactly(
                        "long",
                        "string",
                        "string",
                        "double",
                        "string",
                        "string",
                        "boolean",
                        "date",
                        "timestamptz",
                        "string");
        String json = "{\"a\":\"1\",\"b\":1,\"c\":[{\"d\":null}]}\n{\"B\":1.5,\"c\":[{\"d\":true}]}";
        assertThat(ColumnGuesser.ofJsonLines(new ByteArrayInputStream(json.getBytes(UTF_8)), UTF_8, List.of()))
                .extracting(column -> column.name() + ":" + column.type().replace(" ", ""))
                .containsExactly("a:string", "b:double", "c:list<struct<d:boolean>>");
    }

    private static void assertRejected(MediaType type, String text, String... words) {
        assertThatThrownBy(() -> read(type, text))
                .as(text)
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID)
                .hasMessageContainingAll(words);
    }

    private static List<Column> columns(List<String> key, String... definitions) {
        return Schemas.create(
                        Arrays.stream(definitions)
                                .map(text -> text.split(":", 2))
                                .map(parts -> new ColumnDefinition(parts[0], parts[1], false))
                                .toList(),
                        key)
                .columns();
    }

    private static List<Object[]> read(MediaType type, String text) {
        return read(type, text.getBytes(UTF_8), PARCELS, CsvOptions.DEFAULT);
    }

    private static List<Object[]> read(MediaType type, byte[] bytes, List<Column> columns, CsvOptions options) {
        List<Object[]> rows = new ArrayList<>();
        new RowInput(SCHEDULER)
                .read(type, new ByteArrayInputStream(bytes), columns, options)
                .forEachRemaining(rows::add);
        return rows;
    }

    private static byte[] write(MediaType type, List<Column> columns, List<Object[]> rows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        RowOutput output = RowOutput.open(type, bytes, columns, 1);
        rows.forEach(output::write);
        output.finishWith(Map.of());
        return bytes.toByteArray();
    }
}
