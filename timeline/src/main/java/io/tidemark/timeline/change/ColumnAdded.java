package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Appends optional columns, which are null in older files. {@code schema} is the whole new schema. */
public record ColumnAdded(Schema schema) implements Change {
    private static final int LEVEL_THAT_NOTES_COLUMNS = 4;
    private static final int LEVEL_THAT_NOTES_FILES = 5;

    /** No file with a lower id has a value in the column. */
    public static long firstFileWith(TableHeader table, Column column) {
        String start = column.id() + ":";
        return Arrays.stream(
                        HeaderNote.FIRST_FILES_OF_COLUMNS.in(table).orElse("").split(","))
                .filter(entry -> entry.startsWith(start))
                .mapToLong(entry -> Long.parseLong(entry.substring(start.length())))
                .findFirst()
                .orElse(0);
    }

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
        draft.header = notingEarlierColumns(draft.header)
                .withSchema(schema.withLatestBy(draft.header.schema().latestBy())
                        .withPartitionBy(draft.header.schema().partitionFields()));
        if (schema.keyed() && draft.header.level() >= LEVEL_THAT_NOTES_FILES) {
            draft.header = draft.header.noting(
                    HeaderNote.FIRST_FILES_OF_COLUMNS,
                    Stream.concat(
                                    HeaderNote.FIRST_FILES_OF_COLUMNS.in(draft.header).stream(),
                                    addedTo(draft.before).stream()
                                            .map(column -> column.id() + ":" + draft.files.nextId()))
                            .collect(Collectors.joining(",")));
        }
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
