package io.tidemark.engine.cluster.server;

import io.tidemark.engine.columns.InputProperties;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import java.util.List;

/**
 * What it takes to create a table.
 *
 * @param guessed the columns whose types were taken from a file
 */
public record TableDefinition(String name, Schema schema, Retention retention, List<Column> guessed) {
    public TableDefinition {
        Names.check("table", name);
    }

    public TableDefinition(String name, Schema schema, Retention retention) {
        this(name, schema, retention, List.of());
    }

    TableHeader header(String id) {
        TableHeader header = new TableHeader(id, name, schema, retention, false);
        return guessed.isEmpty()
                ? header
                : header.withProperties(header.properties().plusAll(InputProperties.guessing(guessed)));
    }
}
