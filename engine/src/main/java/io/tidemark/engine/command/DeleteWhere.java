package io.tidemark.engine.command;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.engine.receipts.TakenFiles;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.RowCondition;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * Deletes the rows that meet a condition when it begins.
 *
 * @param firstSeen what its client had seen before its first attempt, or 0. It tells a new try from a copy of one that failed.
 */
public record DeleteWhere(Deletion deletion, long firstSeen) implements SequencerRequest<DeleteWhere.Done> {
    /**
     * @param instant from which they are gone
     * @param repeated the request id has been used for another condition, so they stay, and the instant is that deletion's
     */
    public record Done(long instant, boolean repeated) {}

    /** @param condition is given the column, whose type its values must have */
    public static DeleteWhere of(
            TableState table, String requestId, String column, Function<List<Column>, Condition> condition) {
        Following.refuseWrite(table);
        Ledger.checkRequestId(requestId);
        IndexTerms terms = IndexTerms.parse(table.schema(), List.of(column), "delete by");
        Condition asked = condition.apply(terms.values());
        if (asked instanceof Condition.Range range && range.from() == null && range.to() == null) {
            throw ErrorCode.INVALID.error(
                    "Invalid condition: a range with no end would delete every row that has a value");
        }
        Function<IndexSpec, RowCondition> on =
                keys -> RowCondition.of(keys, KeyRanges.of(asked, column, keys).ranges());
        RowCondition exact = on.apply(new IndexSpec(0, Layout.SORTED, allowingNull(table.schema(), column), null));
        RowCondition probe = table.indexes().values().stream()
                .filter(Index::ready)
                .map(Index::spec)
                .filter(index -> index.layout() == Layout.SORTED
                        ? index.terms().first().equals(terms)
                        : index.terms().equals(terms) && asked instanceof Condition.In)
                .findFirst()
                .map(on)
                .orElse(null);
        return new DeleteWhere(new Deletion(requestId, exact, probe, 0, List.of(), null), 0);
    }

    /** A large import is not read, so a required column may have a null. That row must be deletable too. */
    private static IndexTerms allowingNull(Schema schema, String term) {
        List<Column> optional = schema.columns().stream()
                .map(column -> new Column(column.id(), column.name(), column.type(), false))
                .toList();
        return IndexTerms.parse(new Schema(optional, schema.key(), schema.reservedIds()), List.of(term), "delete by");
    }

    public DeleteWhere afterSeeing(long instant) {
        return new DeleteWhere(deletion, instant);
    }

    @Override
    public Done answer(Leadership leader) {
        leader.reservations().giveWayToAll();
        long instant = leader.jobs().deletions().delete(deletion, firstSeen);
        TakenFiles receipts =
                new TakenFiles(leader.term().node(), leader.term().state(), leader.term()::confirmedState);
        return new Done(instant, !receipts.tookAt(deletion.claim(), instant));
    }

    @Override
    public Class<Done> replyType() {
        return Done.class;
    }

    @Override
    public Duration timeout() {
        return Duration.ofHours(12);
    }
}
