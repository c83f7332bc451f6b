package io.tidemark.iceberg.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarehouseTest {
    @ParameterizedTest
    @ValueSource(strings = {"writers,upserts", "upserts, writers", "default,writers,upserts,writers"})
    void aListComesBackInEachPath(String option) {
        String prefix = Warehouse.parse(option).prefix().orElseThrow();
        Warehouse returned =
                CatalogPath.parse("/v1/" + prefix + "/namespaces").orElseThrow().warehouse();

        assertThat(returned.kind()).contains(ClientKind.WRITER);
        assertThat(returned.upserts()).isTrue();
    }

    @Test
    void eachWordSaysOnlyItsOwn() {
        assertThat(Warehouse.parse("upserts").kind()).isEmpty();
        assertThat(Warehouse.parse("writers").upserts()).isFalse();
        assertThat(Warehouse.parse("writers").prefix()).contains("writers");
        assertThat(Warehouse.parse("default").prefix()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"upsert", "writers,upsert", "writers,streams", "s3://lake"})
    void unknownWordsAndTwoKindsAreRefused(String option) {
        assertThatThrownBy(() -> Warehouse.parse(option)).hasMessageContaining("Invalid warehouse '" + option + "'");
    }
}
