package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.run.Included;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.IndexPlan;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The first locked step of a build. From here on every new file is covered or is debt.
 *
 * @param layout null for hash on the record key and sorted elsewhere; see {@link #withDefaultLayout}
 * @param maxRowsPerSecond 0 for no limit
 * @param include null for none. With some the layout is sorted, since a hash index holds no values.
 */
public record IndexPlanned(
        String requestId,
        String name,
        List<String> columns,
        @Nullable Layout layout,
        long maxRowsPerSecond,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> include)
        implements Change {
    public IndexPlanned {
        include = include == null || include.isEmpty() ? null : include;
    }

    public IndexPlanned(
            String requestId, String name, List<String> columns, @Nullable Layout layout, long maxRowsPerSecond) {
        this(requestId, name, columns, layout, maxRowsPerSecond, null);
    }

    /**
     * A record key of several columns is sorted by default, so that its first columns can be looked up. This is chosen before
     * the record is written, because null means hash in records that are stored already.
     */
    public IndexPlanned withDefaultLayout() {
        return layout == null && columns.size() > 1
                ? new IndexPlanned(requestId, name, columns, Layout.SORTED, maxRowsPerSecond, include)
                : this;
    }

    /** Throws unless a table with this header can have the index. */
    public void check(TableHeader table) {
        Names.check("index", name);
        IndexLimited.checkRate(maxRowsPerSecond);
        FeatureLevel.checkAllows(table.level(), allTerms(table.schema()));
    }

    /** The feature level that its terms need, as far as these columns show. Only the sequencer's columns can make them invalid. */
    public int neededLevel(Schema known) {
        try {
            return FeatureLevel.neededBy(allTerms(known));
        } catch (TidemarkException unknown) {
            return FeatureLevel.FIRST;
        }
    }

    private List<IndexTerms> allTerms(Schema schema) {
        IndexTerms indexed = IndexTerms.parse(schema, columns, "index");
        return include == null ? List.of(indexed) : List.of(indexed, IndexTerms.parseIncluded(schema, include));
    }

    @Override
    public Verdict decide(TableState state) {
        check(state.header());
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
        apply(draft, 0);
    }

    /** @param sharedInstant see {@link IndexPlan} */
    void apply(Draft draft, long sharedInstant) {
        Schema schema = draft.header.schema();
        apply(
                draft,
                IndexTerms.parse(schema, columns, "index"),
                include == null
                        ? List.of()
                        : IndexTerms.parseIncluded(schema, include).fields(),
                sharedInstant);
    }

    /** With the terms and included columns that its texts stand for. */
    void apply(Draft draft, IndexTerms terms, List<Column> asked, long sharedInstant) {
        Schema schema = draft.header.schema();
        UnaryOperator<Column> held = draft.following == null ? UnaryOperator.identity() : Following::indexed;
        IndexTerms indexed = terms.withFields(held);
        Included included = asked.isEmpty()
                ? null
                : Included.of(indexed.readableValues(), asked.stream().map(held).toList(), schema.keyColumns());

        Layout chosen = included != null
                ? Layout.SORTED
                : Objects.requireNonNullElse(layout, indexed.identifyRowsOf(schema) ? Layout.HASH : Layout.SORTED);
        IndexPlan plan = new IndexPlan(
                name,
                new IndexSpec(draft.instant, chosen, indexed, included),
                requestId,
                draft.timeMillis,
                draft.files.nextId(),
                draft.files.stored().rows(),
                sharedInstant);
        draft.indexes = draft.indexes.plus(draft.instant, Index.planned(plan, maxRowsPerSecond));
        draft.note(Event.Kind.PLAN, name, draft.files.stored().files(), plan.rows());
    }
}
