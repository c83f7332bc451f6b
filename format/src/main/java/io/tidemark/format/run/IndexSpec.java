package io.tidemark.format.run;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.List;

/** What it takes to write an index's entries. The id is the plan's instant, so it is never reused. */
public record IndexSpec(long id, Layout layout, List<Column> columns) {
    /** Whether this index's keys are byte for byte those that commits carry. */
    public boolean encodesKeyOf(Schema schema) {
        return columns.stream().map(Column::id).toList().equals(schema.key());
    }
}
