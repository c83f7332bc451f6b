package io.tidemark.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValuesInJsonTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "a"                           | [a]
            "a" "b"                       | [a, b]
            "a" null "b" "c"              | [a, b, c]
            ["a", "b"]                    | [[a, b]]
            ["a"] ["b", "c"]              | [[a], [b, c]]
            "a" {"x": "b", "y": "c"}      | [a, [b, c]]
            """)
    void eachDocumentStandsAlone(String json, String values) {
        assertThat(new ValuesInJson(List.of("x", "y")).read(json)).hasToString(values);
    }
}
