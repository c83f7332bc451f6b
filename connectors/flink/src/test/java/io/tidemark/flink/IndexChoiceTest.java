package io.tidemark.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.TableInfo;
import io.tidemark.client.http.Json;
import io.tidemark.format.schema.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.types.logical.RowType;
import org.junit.jupiter.api.Test;

class IndexChoiceTest {
    private final List<Map<String, Object>> indexes = new ArrayList<>();
    private Set<String> constants = Set.of();
    private String named;

    @Test
    void theRecordKeyComesFirstThenMoreKeysThenCover() {
        add("plain", "sorted", "a");
        add("covering", "sorted", "a").put("include", List.of("b"));
        add("too_narrow", "sorted", "a").put("include", List.of("c"));
        assertThat(chosen("a")).isEqualTo("covering");
        add("pair", "hash", "b", "a");
        add("key", "hash", "id");
        assertThat(chosen("a", "b")).isEqualTo("pair");
        assertThat(chosen("id", "a", "b")).isEqualTo("key");
    }

    @Test
    void anIndexOnAConstantAloneIsUsedOnlyIfItIsNamed() {
        constants = Set.of("a");
        add("constant", "sorted", "a").put("include", List.of("b"));
        assertThatThrownBy(() -> chosen("a", "b")).hasMessageEndingWith("tidemark index create t b");
        add("varying", "sorted", "upper(no_spaces(b))", "c");
        assertThat(chosen("a", "b")).isEqualTo("varying");
        named = "constant";
        assertThat(chosen("a", "b")).isEqualTo("constant");
    }

    @Test
    void indexesThatCannotFindEveryMatchAreListedInTheRefusal() {
        add("second", "sorted", "b", "a");
        add("half", "hash", "a", "b");
        add("namesake", "sorted", "lower(a)");
        add("unfinished", "sorted", "a").put("state", "building");
        assertThatThrownBy(() -> chosen("a"))
                .isInstanceOf(ValidationException.class)
                .hasMessageContainingAll("second", "half", "namesake", "unfinished")
                .hasMessageNotContaining("secret");
    }

    @Test
    void anIndexOfWordsOrTrigramsFitsNoJoin() {
        add("words", "sorted", "words(b)");
        add("trigrams", "sorted", "trigrams(lower(b))");
        assertThatThrownBy(() -> chosen("b")).hasMessageContaining("no ready index fits");
        add("whole", "sorted", "b");
        assertThat(chosen("b")).isEqualTo("whole");
        named = "words";
        assertThatThrownBy(() -> chosen("b")).hasMessageContaining("no ready index named 'words' fits");
    }

    @Test
    void aJoinWithNoKeyBlamesTheCastAndNoIndex() {
        add("fine", "sorted", "a");
        assertThatThrownBy(this::chosen).hasMessageContaining("cast the key").hasMessageNotContaining("index");
    }

    private Map<String, Object> add(String name, String layout, String... terms) {
        Map<String, Object> index =
                new HashMap<>(Map.of("name", name, "layout", layout, "columns", List.of(terms), "state", "ready"));
        indexes.add(index);
        return index;
    }

    private String chosen(String... keys) {
        TableInfo table = Json.MAPPER.convertValue(
                Map.of(
                        "name",
                        "t",
                        "key",
                        List.of("id"),
                        "columns",
                        List.of(Map.of("name", "lower(a)")),
                        "indexes",
                        indexes),
                TableInfo.class);
        RowType row = (RowType) FlinkValues.typeOf(Types.parse("struct<id:long,a:string,b:string>"))
                .getLogicalType();
        Join join = new Join(new TableOptions("", "t", "secret", named, Duration.ZERO), row, List.of(keys), constants);
        return IndexChoice.best(table, join).index().name();
    }
}
