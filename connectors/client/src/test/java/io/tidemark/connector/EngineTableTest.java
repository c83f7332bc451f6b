package io.tidemark.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EngineTableTest {
    private final EngineTable table = new EngineTable(
            Source.iceberg("id", "file:///t"),
            List.of("t"),
            Stream.of("id", "st", "st/ID", "st/Post Code", "Post Code", "postcode", "Weight (kg)", "Attrs")
                    .map(path -> List.of(path.split("/")))
                    .collect(Collectors.toSet()));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            Id                 | id
            st.id              | st.ID
            ST[] . Id          | st[].ID
            post code          | Post Code
            UPPER( post code ) | upper(Post Code)
            st.`post code`     | st.Post Code
            weight (kg)        | Weight (kg)
            attrs['Id']        | Attrs['Id']
            i d                | i d
            """)
    void aTermGetsTheSpellingOfTheVeryFieldThatItNames(String term, String spelled) {
        assertThat(table.spelled(List.of(term))).containsExactly(spelled);
    }
}
