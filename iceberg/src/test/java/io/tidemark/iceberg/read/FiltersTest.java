package io.tidemark.iceberg.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.iceberg.metadata.IcebergView;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

class FiltersTest {
    private static final IcebergView VIEW = new IcebergView(
            Schemas.create(List.of(new ColumnDefinition("town", "string", false)), List.of()), Map.of());

    @Test
    void textThatMayStandForOtherBytesUsesNoIndex() {
        for (String town : List.of("Z\uFFFDrich", "Zürich")) {
            assertThat(List.of(
                            Expressions.equal("town", town),
                            Expressions.in("town", "Bern", town),
                            Expressions.startsWith("town", town),
                            Expressions.lessThan("town", town),
                            Expressions.greaterThanOrEqual("town", town)))
                    .allMatch(filter -> Filters.onColumn(filter, VIEW, true).isPresent() == town.equals("Zürich"));
        }
    }
}
