package io.tidemark.timeline.change;

import io.tidemark.format.run.Included;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Takes over the source's columns. An index fails if a column of its key is dropped, and is built again if its keys change. */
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
        IndexSpec old = index.spec();
        for (Column column : old.terms().sources()) {
            if (now(column).isEmpty()) {
                draft.skipTo(draft.instant + 1);
                new IndexFailed(index.id(), "The source has dropped the column '" + column.name() + "'").apply(draft);
                return;
            }
        }
        // A dropped column keeps its place in the entries, where new files give it null.
        Included included =
                old.included() instanceof Included some ? new Included(some.asked(), now(some.carried())) : null;
        IndexSpec adapted =
                new IndexSpec(old.id(), old.layout(), old.terms().withSources(this::nowOrAsBefore), included);
        if (typesOf(adapted).equals(typesOf(old))) {
            draft.updateIndex(index.id(), renamed -> renamed.withSpec(adapted));
        } else {
            rebuild(draft, index);
        }
    }

    /** Under a new id, so that no run with the old keys can still be recorded for it. */
    private void rebuild(Draft draft, Index old) {
        draft.indexes = draft.indexes.minus(old.id());
        draft.skipTo(draft.instant + 1);
        IndexSpec spec = old.spec();
        List<String> include = spec.included() instanceof Included some ? namesNow(some.askedColumns()) : null;
        new IndexPlanned(
                        old.plan().requestId(),
                        old.name(),
                        spec.terms().withSources(this::nowOrAsBefore).texts(),
                        spec.layout(),
                        old.maxRowsPerSecond(),
                        include)
                .apply(draft);
        draft.updateIndex(
                draft.instant,
                planned -> planned.with(new Index.LockTimes(old.lockTimes().planMillis(), null)));
    }

    private Optional<Column> now(Column old) {
        return schema.columns().stream()
                .filter(column -> column.id() == old.id() && !column.type().nested())
                .findFirst()
                .map(Following::indexed);
    }

    private List<Column> now(List<Column> old) {
        return old.stream().map(this::nowOrAsBefore).toList();
    }

    private Column nowOrAsBefore(Column old) {
        return now(old).orElse(old);
    }

    private List<String> namesNow(List<Column> old) {
        return old.stream()
                .flatMap(column -> now(column).stream())
                .map(Column::name)
                .toList();
    }

    private static List<Type> typesOf(IndexSpec index) {
        return index.entryColumns().stream().map(Column::type).toList();
    }
}
