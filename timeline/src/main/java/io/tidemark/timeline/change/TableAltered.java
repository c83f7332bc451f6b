package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.text.InputRules;
import io.tidemark.timeline.state.DistinctKeys;
import io.tidemark.timeline.state.PassedTime;
import io.tidemark.timeline.state.RevivedRows;
import io.tidemark.timeline.state.SnapshotIds;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Changes a table's properties, and adds any columns in the same step. */
public record TableAltered(@Nullable ColumnAdded columns, Map<String, String> set, List<String> removed)
        implements Change {
    /** The levels of folders above its files that a table has no column for, apart by slashes. */
    public static final String PASSED_LEVELS = "tidemark.passed-levels";

    /** Properties that clients neither see nor set. */
    public static final Set<String> INTERNAL = Set.of(
            SnapshotIds.DERIVED_FROM,
            PassedTime.PROPERTY,
            RevivedRows.PROPERTY,
            DistinctKeys.PROPERTY,
            InputRules.GUESSED_PROPERTY,
            InputRules.EXPECTED_PROPERTY,
            InputRules.EARLIER_PROPERTY,
            InputRules.STRICT_PROPERTY,
            PASSED_LEVELS);

    private static final int MAX_PROPERTIES = 1_000;

    /** Keeps all later events after that time. */
    public static TableAltered passing(long millis) {
        return new TableAltered(null, Map.of(PassedTime.PROPERTY, Long.toString(millis)), List.of());
    }

    public static TableAltered notingDistinctKeys() {
        return new TableAltered(null, Map.of(DistinctKeys.PROPERTY, "true"), List.of());
    }

    public static TableAltered revivingRows() {
        return new TableAltered(null, Map.of(RevivedRows.PROPERTY, "true"), List.of());
    }

    @Override
    public Verdict decide(TableState state) {
        if (set.get(PassedTime.PROPERTY) instanceof String millis) {
            return Verdict.recordIf(!PassedTime.includes(state, Long.parseLong(millis)), state);
        }
        if (propertiesAfter(state.header()).minusAll(INTERNAL).size() > MAX_PROPERTIES) {
            throw ErrorCode.INVALID.error("Cannot keep more than " + MAX_PROPERTIES + " properties on a table");
        }
        return columns == null ? Verdict.RECORD : columns.decide(state);
    }

    @Override
    public void apply(Draft draft) {
        draft.header = draft.header.withProperties(propertiesAfter(draft.header));
        if (columns != null) {
            columns.apply(draft);
        }
    }

    private TreePMap<String, String> propertiesAfter(TableHeader header) {
        return header.properties().minusAll(removed).plusAll(set);
    }
}
