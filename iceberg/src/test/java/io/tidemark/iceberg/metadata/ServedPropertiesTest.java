package io.tidemark.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServedPropertiesTest {
    private static final TableHeader HEADER = new TableHeader(
            "id",
            "t",
            Schemas.create(List.of(new ColumnDefinition("at", "long", false)), List.of()),
            Retention.DEFAULT,
            false);

    @Test
    void anOwnerCanConfirmOldTimesButNotChangeTheirNotedUnit() {
        Map<String, String> confirmation = Map.of(TimeUnits.CONFIRMED, "true");
        assertThat(ServedProperties.storable(HEADER, confirmation)).isEqualTo(confirmation);
        assertThatThrownBy(() -> ServedProperties.storable(HEADER, Map.of("tidemark.time-unit.unknown.at", "1")))
                .hasMessageContaining("not supported");
    }
}
