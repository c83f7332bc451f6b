package io.tidemark.format.part;

import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Schema;
import java.util.List;

/** What a writer knows of a table, as of {@code instant}. */
public record TableSpec(String id, long instant, Schema schema, List<IndexSpec> indexes) {}
