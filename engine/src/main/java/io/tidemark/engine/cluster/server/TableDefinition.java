package io.tidemark.engine.cluster.server;

import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.Retention;

/** What it takes to create a table. */
public record TableDefinition(String name, Schema schema, Retention retention) {
    public TableDefinition {
        Names.check("table", name);
    }
}
