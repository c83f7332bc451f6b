package io.tidemark.simulation.workload;

import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import java.util.List;

/** The kinds of table. All have the same columns at first. */
enum Shape {
    NO_KEY(List.of()),
    KEY(List.of("id")),
    COMPOSITE_KEY(List.of("id", "leg")),
    /** The leg is the time of an event. */
    LATEST_BY(List.of("id"));

    /** A followed table has no key and no required column, and its indexes hold no ints. */
    static final Schema FOLLOWED = Schemas.create(
            List.of(
                    new ColumnDefinition("id", "string", false),
                    new ColumnDefinition("leg", "long", false),
                    new ColumnDefinition("serial", "long", false),
                    new ColumnDefinition("tag", "string", false),
                    RowMaker.LOAD),
            List.of());

    /** Keys move between all of these but the buckets of ids. */
    static final List<List<String>> PARTITIONS = List.of(
            List.of("tag"),
            List.of("truncate(1, tag)", "truncate(2, leg)"),
            List.of("bucket(3, id)"),
            List.of("bucket(2, tag)", "truncate(2, id)"),
            List.of("truncate(16, serial)"));

    private final Schema schema;

    Shape(List<String> key) {
        this.schema = Schemas.create(
                List.of(
                        new ColumnDefinition("id", "string", true),
                        new ColumnDefinition("leg", "int", true),
                        new ColumnDefinition("serial", "long", true),
                        new ColumnDefinition("tag", "string", false),
                        RowMaker.LOAD),
                key);
    }

    Schema schema() {
        return this == LATEST_BY ? Schemas.withLatestBy(schema, "leg") : schema;
    }
}
