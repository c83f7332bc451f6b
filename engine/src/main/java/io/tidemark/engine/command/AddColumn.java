package io.tidemark.engine.command;

import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.schema.Types;
import io.tidemark.timeline.change.ColumnAdded;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** Adds an optional column. Adding one that is already there, with the same type, changes nothing. */
public record AddColumn(ColumnDefinition column) implements Alteration {
    @Override
    public long run(Leadership leader) {
        TableState state = leader.term().confirmedState();
        Schema alone = Schemas.create(List.of(column), List.of());
        String type = Types.name(alone.columns().getFirst().type());
        if (state.schema().columns().stream()
                .anyMatch(old -> old.name().equals(column.name())
                        && Types.name(old.type()).equals(type)
                        && old.required() == column.required())) {
            return state.instant();
        }
        return leader.term()
                .record(new ColumnAdded(Schemas.withColumn(state.schema(), column)))
                .instant();
    }
}
