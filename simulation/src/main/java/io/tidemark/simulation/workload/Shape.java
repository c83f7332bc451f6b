package io.tidemark.simulation.workload;

import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import java.util.List;

/** The kinds of table. All have the same columns at first. */
enum Shape {
    NO_KEY(List.of()),
    KEY(List.of("id")),
    COMPOSITE_KEY(List.of("id", "leg"));

    private final Schema schema;

    Shape(List<String> key) {
        this.schema = Schemas.create(
                List.of(
                        new ColumnDefinition("id", "string", true),
                        new ColumnDefinition("leg", "int", true),
                        new ColumnDefinition("serial", "long", true),
                        new ColumnDefinition("tag", "string", false)),
                key);
    }

    Schema schema() {
        return schema;
    }
}
