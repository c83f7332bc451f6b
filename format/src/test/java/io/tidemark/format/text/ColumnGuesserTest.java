package io.tidemark.format.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.SystemScheduler;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnGuesserTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1.1 1.10 1.2                              | string | string
            1.9 1.10                                  | string | string
            1.1 1.25 3.0                              | double | string
            12.50 3.99 5                              | double | string
            1.5e-3 2.50                               | string | string
            9223372036854775807 -9223372036854775808  | long   | long
            9223372036854775808                       | string | string
            9007199254740993 0.5                      | string | string
            1234567890123456.78                       | string | string
            1e-05 9.5 1e+16 1.5E-300                  | double | string
            12E5 7                                    | string | string
            NaN inf 1.5                               | double | string
            NaN                                       | string | string
            007 8                                     | string | string
            +1 -0                                     | string | string
            2027-01-05T10:00:00.123456789             | string | string
            """)
    void cellsStayTextUnlessATypeKeepsThem(String cells, String type, String typeAsKey) {
        String csv = "v\n" + cells.replace(' ', '\n');
        assertThat(ColumnGuesser.ofCsv(stream(csv), CsvOptions.DEFAULT, List.of())
                        .get(0)
                        .type())
                .isEqualTo(type);
        assertThat(ColumnGuesser.ofCsv(stream(csv), CsvOptions.DEFAULT, List.of("v"))
                        .get(0)
                        .type())
                .isEqualTo(typeAsKey);
    }

    @Test
    void aScansDocumentGivesItsRowsOrIsRefused() {
        String columns = "\"columns\": [\r\n    {\r\n      \"name\": \"id\"}]";
        String pretty = "\uFEFF{\r\n  \"instant\": 3,\r\n  " + columns + ", \"rows\": [{\"id\": 1}]}";
        assertThat(ColumnGuesser.ofJsonLines(stream(pretty), UTF_8, List.of()))
                .extracting(ColumnDefinition::name)
                .containsExactly("id");

        String sorted = "{" + columns + ", \"instant\": 3, \"rows\": [{\"id\": 1}]}";
        for (String unclear : List.of(sorted, "{\"id\": 2}\n" + pretty.substring(1))) {
            assertThatThrownBy(() -> ColumnGuesser.ofJsonLines(stream(unclear), UTF_8, List.of()))
                    .hasMessageContaining("document of a scan");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 2.50 1e-300 0.30000000000000004 | double
            9223372036854775807               | long
            1234567890123456.78 1.5           | decimal(38,2)
            9223372036854775808 -1            | decimal(38,0)
            9007199254740993 0.5 1e3          | decimal(38,1)
            0.12345678901234567891            | decimal(38,20)
            """)
    void jsonNumbersComeBackExactly(String numbers, String type) {
        String json = lines(numbers);
        List<ColumnDefinition> guessed = ColumnGuesser.ofJsonLines(stream(json), UTF_8, List.of());
        assertThat(guessed.get(0).type()).isEqualTo(type);
        List<Column> columns = Schemas.create(guessed, List.of()).columns();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            Iterator<Object[]> rows = new RowInput(scheduler).read(MediaType.JSON_LINES, stream(json), columns);
            for (String number : numbers.split(" ", -1)) {
                assertThat(new BigDecimal(rows.next()[0].toString())).isEqualByComparingTo(number);
            }
        }
    }

    /** Writing a number to a text column is an error, so nothing is rounded. */
    @ParameterizedTest
    @CsvSource({"NaN 1.5,double", "1e-400,string", "1e99999999999,string", "NaN 1234567890123456.78,string"})
    void jsonNumbersThatNoTypeHoldsGiveText(String numbers, String type) {
        assertThat(ColumnGuesser.ofJsonLines(stream(lines(numbers)), UTF_8, List.of())
                        .get(0)
                        .type())
                .isEqualTo(type);
    }

    @Test
    void jsonsWordsForNumbersGiveADoubleAndAKeyIsNeverOne() {
        assertThat(ColumnGuesser.ofJsonLines(stream(lines("1.5 \"NaN\"")), UTF_8, List.of())
                        .get(0)
                        .type())
                .isEqualTo("double");
        assertThat(ColumnGuesser.ofJsonLines(stream(lines("1.0 2.0")), UTF_8, List.of("v"))
                        .get(0)
                        .type())
                .isEqualTo("decimal(38,1)");
    }

    private static String lines(String numbers) {
        return Arrays.stream(numbers.split(" "))
                .map(number -> "{\"v\": " + number + "}\n")
                .collect(Collectors.joining());
    }

    private static InputStream stream(String text) {
        return new ByteArrayInputStream(text.getBytes(UTF_8));
    }
}
