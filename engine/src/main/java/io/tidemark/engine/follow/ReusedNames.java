package io.tidemark.engine.follow;

import static io.tidemark.timeline.state.Following.NEW_COLUMNS;
import static io.tidemark.timeline.state.Following.OTHER_VALUES;
import static io.tidemark.timeline.state.Following.PENDING;

import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.change.NamesReused;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Following.Reuse;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notes the names that meant another column in some retained snapshot. Every snapshot is read with today's columns, so a read of
 * that one by such a name must fail.
 */
final class ReusedNames {
    private final Term term;
    private @Nullable Schema notedSchema;
    private long notedThrough;

    ReusedNames(Term term) {
        this.term = term;
    }

    /** Before the table takes the head's columns and snapshots, so that no read gets between them and the note. */
    void expect(SourceHead head) {
        TableState state = term.state();
        Following following = Objects.requireNonNull(state.following());
        if (!(following.position() instanceof SourceSnapshot position)) {
            return;
        }
        Map<String, Reuse> names = stillNamed(following, head.schema());
        if (!head.schema().equals(state.schema())) {
            head.namesEverReused()
                    .forEach(name -> names.putIfAbsent(name, new Reuse(idOf(name, head), PENDING, PENDING)));
        }
        onTheWay(state, head)
                .forEach(name -> names.merge(
                        name,
                        new Reuse(idOf(name, head), PENDING, PENDING),
                        (old, _) -> new Reuse(old.columnId(), old.noticedAt(), PENDING)));

        // Until the new columns are recorded, the notes on the old ones are needed too.
        for (Column column : state.schema().columns()) {
            if (following.reuseOf(column) instanceof Reuse old
                    && names.putIfAbsent(column.name(), old) instanceof Reuse coming
                    && coming.columnId() != column.id()) {
                names.put(Following.keyOfDisplaced(column.id()), old);
            }
        }
        if (position.id() != head.current().id() && !head.schema().equals(state.schema())) {
            names.put(NEW_COLUMNS, new Reuse(0, PENDING, PENDING));
        }
        record(names);
    }

    /** Those that meant another column in a snapshot which a table with a position has yet to follow. */
    static Stream<String> onTheWay(TableState state, SourceHead head) {
        Lineage lineage = new Lineage(head, state);
        return lineage.position().id() == head.current().id()
                        || head.namesEverReused().isEmpty()
                ? Stream.empty()
                : lineage.pending().stream()
                        .flatMap(turn -> head.namesReusedSince(turn.snapshot().id()).stream()
                                .flatMap(Set::stream));
    }

    /** For a table that has reached the head. */
    void settle(SourceHead head) {
        TableState state = term.state();

        Map<String, Reuse> before = stillNamed(Objects.requireNonNull(state.following()), head.schema());
        Map<String, Reuse> names = new TreeMap<>(before);
        names.values()
                .removeIf(reuse -> reuse.lastSnapshot() == PENDING
                        || reuse.lastSnapshot() < state.snapshots().firstKey());
        long from = head.schema().equals(notedSchema) && names.size() == before.size() ? notedThrough : -1;
        if (from < state.snapshots().lastKey() && !head.namesEverReused().isEmpty()) {
            // A snapshot that the source has expired may have had any of its schemas, unless that was looked at in
            // time.
            Set<String> unproven = new TreeSet<>(from < 0 ? head.namesEverReused() : Set.of());
            unproven.removeAll(names.keySet());
            for (Snapshot snapshot : state.snapshots().tailMap(from, false).values()) {
                for (String name : head.namesReusedSince(snapshot.id()).orElse(unproven)) {
                    long noticedAt = before.get(name) instanceof Reuse old
                            ? Math.min(old.noticedAt(), state.instant())
                            : state.instant();
                    names.merge(
                            name,
                            new Reuse(idOf(name, head), noticedAt, snapshot.instant()),
                            BinaryOperator.maxBy(Comparator.comparingLong(Reuse::lastSnapshot)));
                }
            }
        }
        if (reuses().get(NEW_COLUMNS) instanceof Reuse change && change.noticedAt() == PENDING) {
            names.put(NEW_COLUMNS, new Reuse(0, state.snapshots().lastKey(), 0));
        }
        record(names);
        notedSchema = head.schema();
        notedThrough = state.snapshots().lastKey();
    }

    private void record(Map<String, Reuse> names) {
        List.of(NEW_COLUMNS, OTHER_VALUES).forEach(key -> names.computeIfAbsent(key, reuses()::get));
        if (!names.equals(reuses())) {
            term.record(new NamesReused(names));
        }
    }

    private Map<String, Reuse> reuses() {
        return Objects.requireNonNull(term.state().following()).reuses();
    }

    private static Map<String, Reuse> stillNamed(Following following, Schema schema) {
        Map<String, Reuse> names = new TreeMap<>();
        schema.columns().stream()
                .filter(column -> following.reuseOf(column) != null)
                .forEach(column -> names.put(column.name(), following.reuses().get(column.name())));
        return names;
    }

    private static int idOf(String name, SourceHead head) {
        return head.schema().columns().stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow()
                .id();
    }
}
