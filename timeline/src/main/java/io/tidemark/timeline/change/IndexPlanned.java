package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.IndexPlan;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The first locked step of a build. From here on every new file is covered or is debt.
 *
 * @param layout null for the default: hash on the record key, sorted elsewhere
 * @param maxRowsPerSecond 0 for no limit
 */
public record IndexPlanned(
        String requestId,
        String name,
        List<String> columns,
        @Nullable Layout layout,
        long maxRowsPerSecond) implements Change {
    @Override
    public Verdict decide(TableState state) {
        Names.check("index", name);
        IndexLimited.checkRate(maxRowsPerSecond);
        if (columns.isEmpty() || new HashSet<>(columns).size() < columns.size()) {
            throw ErrorCode.INVALID.error("Invalid columns " + columns + ": name at least one, and each only once");
        }
        for (String column : columns) {
            if (state.schema().column(column).type().nested()) {
                throw ErrorCode.INVALID.error("Cannot index column '" + column + "': it is nested");
            }
        }
        Index existing = state.findIndex(name).orElse(null);
        if (existing == null) {
            return Verdict.RECORD;
        }
        if (existing.plan().requestId().equals(requestId)) {
            return new Verdict.AlreadyDone(existing.id());
        }
        throw ErrorCode.EXISTS.error(
                "Table '" + state.name() + "' already has an index '" + name + "'. Drop it or choose another name.");
    }

    @Override
    public void apply(Draft draft) {
        Schema schema = draft.header.schema();
        List<Column> indexed = columns.stream()
                .map(schema::column)
                .map(column -> draft.following == null ? column : Following.indexed(column))
                .toList();

        Layout chosen = Objects.requireNonNullElse(layout, schema.isKey(indexed) ? Layout.HASH : Layout.SORTED);
        IndexPlan plan = new IndexPlan(
                name,
                new IndexSpec(draft.instant, chosen, indexed),
                requestId,
                draft.timeMillis,
                draft.files.nextId(),
                draft.files.stored().rows());
        draft.indexes = draft.indexes.plus(draft.instant, Index.planned(plan, maxRowsPerSecond));
        draft.note(Event.Kind.PLAN, name, draft.files.stored().files(), plan.rows());
    }
}
