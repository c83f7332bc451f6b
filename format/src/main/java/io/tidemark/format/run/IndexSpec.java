package io.tidemark.format.run;

import io.tidemark.format.schema.Column;
import java.util.List;

/** What it takes to write an index's entries. The id is the plan's instant, so it is never reused. */
public record IndexSpec(long id, Layout layout, List<Column> columns) {}
