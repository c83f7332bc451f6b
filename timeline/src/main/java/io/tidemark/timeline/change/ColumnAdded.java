package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.stream.Collectors;

/** Appends optional columns, which are null in older files. {@code schema} is the whole new schema. */
public record ColumnAdded(Schema schema) implements Change {
    private static final int LEVEL_THAT_NOTES_COLUMNS = 4;

    @Override
    public Verdict decide(TableState state) {
        List<Column> previous = state.schema().columns();
        Checks.require(
                schema.columns().size() > previous.size()
                        && schema.columns().subList(0, previous.size()).equals(previous),
                "The table's columns changed meanwhile. Try again.");
        for (Column column : addedTo(state)) {
            if (column.required()) {
                throw ErrorCode.INVALID.error(
                        "Cannot add required column '" + column.name() + "': older rows have no value for it");
            }
        }
        return Verdict.RECORD;
    }

    @Override
    public void apply(Draft draft) {
        draft.header = notingEarlierColumns(draft.header).withSchema(schema);
        draft.note(
                Event.Kind.ADD_COLUMN,
                addedTo(draft.before).stream().map(Column::name).collect(Collectors.joining(", ")));
    }

    /** Running writers may leave out the new columns, so a table must know which those are. */
    private static TableHeader notingEarlierColumns(TableHeader table) {
        return table.level() < LEVEL_THAT_NOTES_COLUMNS
                        || !table.schema().keyed()
                        || HeaderNote.EXPECTED_COLUMNS.isIn(table)
                        || HeaderNote.EARLIER_COLUMNS.isIn(table)
                ? table
                : table.noting(
                        HeaderNote.EARLIER_COLUMNS, table.schema().columns().size());
    }

    private List<Column> addedTo(TableState state) {
        return schema.columns()
                .subList(state.schema().columns().size(), schema.columns().size());
    }
}
