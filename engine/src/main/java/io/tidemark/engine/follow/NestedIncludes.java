package io.tidemark.engine.follow;

import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.run.Included;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.timeline.change.IndexDropped;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A replaced table may keep an included field's id, and store something else in its place. No entry can carry that, so its index is
 * built without it.
 */
record NestedIncludes(TableState state, SourceHead head) {
    boolean any() {
        return state.indexes().values().stream().anyMatch(this::areIn);
    }

    private boolean areIn(Index index) {
        return index.maintained()
                && index.spec().carried().stream()
                        .anyMatch(old -> flatIn(head.schema(), old).isEmpty() && isDisplaced(old));
    }

    void leaveOut(Term term) {
        for (Index index : state.indexes().values()) {
            if (areIn(index) && index.spec().included() instanceof Included included) {
                IndexPlanned again = new IndexPlanned(
                        index.plan().requestId(),
                        index.name(),
                        index.spec().terms().texts(),
                        index.spec().layout(),
                        index.maxRowsPerSecond(),
                        included.askedColumns().stream()
                                .flatMap(old -> flatIn(head.schema(), old).stream())
                                .map(Column::name)
                                .toList());
                var dropped = term.sequencer().submit(new IndexDropped(index.id()), Duration.ZERO);
                term.record(again);
                term.scheduler().await(dropped);
            }
        }
    }

    /** A field that was only dropped is null in later files, and can stay. The snapshots on the way bring their files too. */
    private boolean isDisplaced(Column old) {
        String path = old.name().toLowerCase(Locale.ROOT) + ".";
        Optional<List<Schema>> onTheWay = Optional.ofNullable(
                        Objects.requireNonNull(state.following()).position())
                .flatMap(head::schemasSince);
        return head.unreadableLately().stream().anyMatch(other -> path.startsWith(other.toLowerCase(Locale.ROOT) + "."))
                || onTheWay.isEmpty()
                || Stream.concat(Stream.of(head.schema()), onTheWay.get().stream())
                        .anyMatch(schema -> hasAnotherShape(old, schema));
    }

    private boolean hasAnotherShape(Column old, Schema schema) {
        List<Integer> around = FieldPaths.idsTo(old);
        return SourceHead.fieldsIn(schema.columns())
                .anyMatch(field -> field.id() == old.id()
                        ? !head.keepsValues(field.type(), Following.indexed(old).type())
                        : around.contains(field.id()) && !(field.type() instanceof Type.Struct));
    }

    private static Optional<Column> flatIn(Schema schema, Column old) {
        return FieldPaths.withId(schema, old.id()).filter(now -> !now.type().nested());
    }
}
