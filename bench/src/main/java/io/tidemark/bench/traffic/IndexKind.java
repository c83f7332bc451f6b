package io.tidemark.bench.traffic;

import io.tidemark.bench.workload.Rows;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.client.IndexDefinition;
import io.tidemark.format.run.Layout;
import java.util.Locale;

/** The indexes that benchmarks build. */
public enum IndexKind {
    /** On the record key, or on {@code shipment_id} when the table has none. */
    KEY,
    /** The same columns in the sorted layout. */
    SORTED_KEY,
    POSTCODE,
    /** On a column with five values. */
    STATUS,
    /** The record key, with the postcode, the status and the time included. */
    COVERING_KEY,
    /** With the shipment, the status and the time included. */
    COVERING_POSTCODE;

    public boolean covering() {
        return this == COVERING_KEY || this == COVERING_POSTCODE;
    }

    public String indexName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public IndexDefinition definition(TableShape shape) {
        return switch (this) {
            case KEY, SORTED_KEY ->
                IndexDefinition.of(
                                indexName(),
                                shape.key() == TableShape.Key.COMPOSITE
                                        ? new String[] {Rows.SHIPMENT_ID, Rows.EVENT_SEQ}
                                        : new String[] {Rows.SHIPMENT_ID})
                        .layout(this == KEY ? Layout.HASH : Layout.SORTED);
            case POSTCODE -> IndexDefinition.of(indexName(), Rows.POSTCODE);
            case COVERING_KEY ->
                IndexDefinition.of(indexName(), KEY.definition(shape).columns().toArray(String[]::new))
                        .including(Rows.POSTCODE, Rows.STATUS, Rows.EVENT_TIME);
            case COVERING_POSTCODE ->
                IndexDefinition.of(indexName(), Rows.POSTCODE)
                        .including(Rows.SHIPMENT_ID, Rows.STATUS, Rows.EVENT_TIME);
            case STATUS -> IndexDefinition.of(indexName(), Rows.STATUS);
        };
    }
}
