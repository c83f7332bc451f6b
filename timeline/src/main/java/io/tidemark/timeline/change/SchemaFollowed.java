package io.tidemark.timeline.change;

import io.tidemark.format.run.Included;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
        for (int term = 0; term < old.terms().size(); term++) {
            Column column = old.terms().fields().get(term);
            if (!(now(column).orElse(null) instanceof Column now && old.terms().fits(term, now))) {
                String change = now(column).isEmpty() ? "dropped" : "changed the type of";
                draft.skipTo(draft.instant + 1);
                new IndexFailed(index.id(), "The source has " + change + " the column '" + column.name() + "'")
                        .apply(draft);
                return;
            }
        }
        // A dropped column keeps its place in the entries, where new files give it null.
        Included included =
                old.included() instanceof Included some ? new Included(some.asked(), now(some.carried())) : null;
        IndexSpec adapted =
                new IndexSpec(old.id(), old.layout(), old.terms().withFields(this::nowOrAsBefore), included);
        if (typesOf(adapted).equals(typesOf(old)) && defaultsOf(adapted).equals(defaultsOf(old))) {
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
        IndexTerms terms = spec.terms().withFields(this::nowOrAsBefore);
        List<Column> asked = spec.included() instanceof Included some ? stillThere(some.askedColumns()) : List.of();
        new IndexPlanned(old.plan().requestId(), old.name(), terms.texts(), spec.layout(), old.maxRowsPerSecond())
                .apply(draft, terms, asked, 0);
        draft.updateIndex(
                draft.instant,
                planned -> planned.with(new Index.LockTimes(old.lockTimes().planMillis(), null)));
    }

    /** An id that has moved into or out of another column is not the same field. */
    private Optional<Column> now(Column old) {
        return FieldPaths.withId(schema, old.id())
                .filter(column ->
                        isLike(column, old) && FieldPaths.idsTo(column).equals(FieldPaths.idsTo(old)))
                .map(Following::indexed);
    }

    private static boolean isLike(Column column, Column old) {
        return old.type() instanceof Type.MapOf
                ? column.type() instanceof Type.MapOf
                : !column.type().nested();
    }

    private List<Column> now(List<Column> old) {
        return old.stream().map(this::nowOrAsBefore).toList();
    }

    private Column nowOrAsBefore(Column old) {
        return now(old).orElse(old);
    }

    private List<Column> stillThere(List<Column> old) {
        return old.stream().flatMap(column -> now(column).stream()).toList();
    }

    private static List<Optional<String>> defaultsOf(IndexSpec index) {
        return Stream.concat(index.terms().fields().stream(), index.entryColumns().stream())
                .map(column -> Optional.ofNullable(column.defaultValue()))
                .toList();
    }

    private static List<Type> typesOf(IndexSpec index) {
        return index.entryColumns().stream().map(Column::type).toList();
    }
}
