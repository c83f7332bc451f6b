package io.tidemark.migrate;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Looks in a source's snapshots for equality deletes by a floating-point column that its reader refuses. Safe to share. */
final class UnclearDeleteSearch {
    private static final int PARTS_AT_ONCE = 16;
    private static final int MOST_PARTS_REMEMBERED = 10_000;

    private record Refused(SourceFile deletes, TidemarkException why) {}

    private final Storage node;

    /** A snapshot has most parts of the one before. */
    private final Map<SourcePart, List<Refused>> byPart = new ConcurrentHashMap<>();

    UnclearDeleteSearch(Storage node) {
        this.node = node;
    }

    /** Deletes by a dropped column still apply. */
    static boolean hasHadFloats(SourceHead head) {
        return head.schemasSince(SourceSnapshot.none(0))
                .map(schemas -> schemas.stream()
                        .flatMap(schema -> SourceHead.fieldsIn(schema.columns()))
                        .anyMatch(UnclearDeleteSearch::isFloating))
                .orElse(true);
    }

    /** Why the table may lack rows at the snapshot of this instant. The code is {@code invalid} if such a delete was found. */
    Optional<TidemarkException> objection(Sources sources, SourceHead head, TableState table, long snapshot) {
        long id = Objects.requireNonNull(table.snapshots().get(snapshot)).id();
        SourceSnapshot position =
                Objects.requireNonNull(Objects.requireNonNull(table.following()).position());
        Optional<SourceSnapshot> listed =
                head.find(id).or(() -> Optional.of(position).filter(last -> last.id() == id));
        if (id == SourceSnapshot.NO_ID) {
            return Optional.empty();
        }
        if (listed.isEmpty()) {
            return Optional.of(ErrorCode.EXPIRED.error("The source no longer has that snapshot to check."));
        }
        try {
            return firstThatApplies(
                    sources.reader(head.layoutFor(table), node.store(), node.scheduler(), node.cache()), listed.get());
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE || e.code() == ErrorCode.REFUSED) {
                throw e;
            }
            return Optional.of(e);
        }
    }

    private Optional<TidemarkException> firstThatApplies(SourceReader reader, SourceSnapshot snapshot) {
        if (byPart.size() > MOST_PARTS_REMEMBERED) {
            byPart.clear();
        }
        List<SourcePart> parts = reader.parts(snapshot.listing());
        List<Refused> refused = node
                .scheduler()
                .map(
                        parts.stream().filter(SourcePart::deletes).toList(),
                        PARTS_AT_ONCE,
                        part -> refusedIn(part, reader))
                .stream()
                .flatMap(List::stream)
                .toList();
        // A rewrite of the data files may leave the deletes listed.
        return parts.stream()
                .filter(part -> !refused.isEmpty() && !part.deletes())
                .flatMap(part -> reader.files(part, _ -> true).stream())
                .flatMap(data ->
                        refused.stream().filter(one -> reader.applies(one.deletes, data.location(), data.provenance())))
                .map(Refused::why)
                .findFirst();
    }

    private List<Refused> refusedIn(SourcePart part, SourceReader reader) {
        List<Refused> refused = byPart.get(part);
        if (refused == null) {
            refused = reader.files(part, _ -> true).stream()
                    .flatMap(deletes -> refusalOf(deletes, reader).stream())
                    .toList();
            byPart.put(part, refused);
        }
        return refused;
    }

    private static Optional<Refused> refusalOf(SourceFile deletes, SourceReader reader) {
        try {
            List<Column> columns = reader.columns(deletes.equalityIds());
            if (columns.stream().anyMatch(UnclearDeleteSearch::isFloating)) {
                var _ = reader.inspect(deletes, new Schema(columns, List.of()));
            }
            return Optional.empty();
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.INVALID) {
                throw e;
            }
            return Optional.of(new Refused(deletes, e));
        }
    }

    private static boolean isFloating(Column column) {
        return column.type() == Type.Primitive.FLOAT || column.type() == Type.Primitive.DOUBLE;
    }
}
