package io.tidemark.iceberg.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.iceberg.metadata.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreferredPredicatesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"type":"eq","left":ID,"right":{"type":"literal","value":1}} | {"type":"eq","term":"id","value":1}
            {"type":"lt","left":1,"right":ID} | {"type":"gt","term":"id","value":1}
            {"type":"not","child":{"type":"is-null","child":ID}} | {"type":"not","child":{"type":"is-null","term":"id"}}
            {"type":"in","child":ID,"values":{"type":"literals","values":[1]}} | {"type":"in","term":"id","values":[1]}
            {"type":"or","left":true,"right":{"type":"eq","term":"a","value":1}} | {"type":"or","left":true,"right":{"type":"eq","term":"a","value":1}}
            """)
    void bothFormsMeanTheSame(String sent, String older) {
        assertThat(PreferredPredicates.inOlderForm(request(sent))).isEqualTo(request(older));
    }

    @Test
    void twoColumnsCannotBeCompared() {
        assertThatThrownBy(() -> PreferredPredicates.inOlderForm(request("{\"type\":\"eq\",\"left\":ID,\"right\":ID}")))
                .hasMessageContaining("with literals");
    }

    private static JsonNode request(String filter) {
        return Json.parse("{\"filter\":" + filter.replace("ID", "{\"type\":\"reference\",\"name\":\"id\"}") + "}");
    }
}
