package io.tidemark.timeline.change;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Takes over the source's columns. An index fails with a dropped column, and is built again if its keys change. */
public record SchemaFollowed(Schema schema) implements Change {
    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(!schema.equals(state.schema()), state);
    }

    @Override
    public void apply(Draft draft) {
        draft.header = draft.header.withSchema(schema);
        draft.note(
                Event.Kind.SCHEMA, schema.columns().stream().map(Column::name).collect(Collectors.joining(", ")));
        draft.before.indexes().values().stream().filter(Index::maintained).forEach(index -> adapt(draft, index));
    }

    private void adapt(Draft draft, Index index) {
        List<Column> columns = new ArrayList<>();
        for (Column old : index.spec().columns()) {
            Optional<Column> now = schema.columns().stream()
                    .filter(column -> column.id() == old.id() && !column.type().nested())
                    .findFirst();
            if (now.isEmpty()) {
                draft.skipTo(draft.instant + 1);
                new IndexFailed(index.id(), "The source has dropped the column '" + old.name() + "'").apply(draft);
                return;
            }
            columns.add(Following.indexed(now.get()));
        }
        if (typesOf(columns).equals(typesOf(index.spec().columns()))) {
            draft.updateIndex(index.id(), renamed -> renamed.withColumns(columns));
        } else {
            rebuild(draft, index, columns);
        }
    }

    /** Under a new id, so that no run with the old keys can still be recorded for it. */
    private static void rebuild(Draft draft, Index old, List<Column> columns) {
        draft.indexes = draft.indexes.minus(old.id());
        draft.skipTo(draft.instant + 1);
        List<String> names = columns.stream().map(Column::name).toList();
        new IndexPlanned(old.plan().requestId(), old.name(), names, old.spec().layout(), old.maxRowsPerSecond())
                .apply(draft);
        draft.updateIndex(
                draft.instant,
                planned -> planned.with(new Index.LockTimes(old.lockTimes().planMillis(), null)));
    }

    private static List<Type> typesOf(List<Column> columns) {
        return columns.stream().map(Column::type).toList();
    }
}
