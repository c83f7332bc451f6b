package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;

/** Appends an optional column, which is null in older files. {@code schema} is the whole new schema. */
public record ColumnAdded(Schema schema) implements Change {
    @Override
    public Verdict decide(TableState state) {
        if (schema.columns().getLast().required()) {
            throw ErrorCode.INVALID.error("Cannot add required column '"
                    + schema.columns().getLast().name() + "': older rows have no value for it");
        }
        Schema previous =
                new Schema(schema.columns().subList(0, schema.columns().size() - 1), schema.key());
        Checks.require(previous.equals(state.schema()), "The table's columns changed meanwhile. Try again.");
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.header = draft.header.withSchema(schema);
        draft.note(Event.Kind.ADD_COLUMN, schema.columns().getLast().name());
    }
}
