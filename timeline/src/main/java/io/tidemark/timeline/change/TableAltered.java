package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.DistinctKeys;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.PassedTime;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Changes a table's properties, and adds any columns in the same step. */
public record TableAltered(@Nullable ColumnAdded columns, Map<String, String> set, List<String> removed)
        implements Change {
    private static final int MAX_PROPERTIES = 1_000;

    public static <T> TableAltered noting(HeaderNote<T> note, T value) {
        return new TableAltered(null, Map.copyOf(note.of(value)), List.of());
    }

    public static TableAltered notingDistinctKeys(long instant, TableState state) {
        return new TableAltered(null, new TreeMap<>(DistinctKeys.foundAt(instant, state)), List.of());
    }

    boolean suitsAFollowedTable() {
        return columns == null
                && removed.isEmpty()
                && set.size() == 1
                && (HeaderNote.PASSED_MILLIS.in(set).isPresent()
                        || HeaderNote.PARTITION_ZONE.in(set).isPresent()
                        || HeaderNote.NUMBERED_UNTIL.in(set).isPresent()
                        || HeaderNote.SOUND_FIRST_DELETES.in(set).isPresent());
    }

    @Override
    public Verdict decide(TableState state) {
        if (HeaderNote.PASSED_MILLIS.in(set).orElse(null) instanceof Long millis) {
            return Verdict.recordIf(!PassedTime.includes(state, millis), state);
        }
        if (HeaderNote.PARTITION_ZONE.in(set).orElse(null) instanceof String zone
                && HeaderNote.PARTITION_ZONE.in(state.header()).orElse(null) instanceof String named) {
            if (!named.equals(zone)) {
                throw ErrorCode.INVALID.error("Table '" + state.name() + "' has the zone " + named
                        + ". To give it another, drop it and follow its source anew.");
            }
            return Verdict.recordIf(false, state);
        }
        if (propertiesAfter(state.header()).minusAll(HeaderNote.NAMES).size() > MAX_PROPERTIES) {
            throw ErrorCode.INVALID.error("Cannot keep more than " + MAX_PROPERTIES + " properties on a table");
        }
        return columns == null ? Verdict.RECORD : columns.decide(state);
    }

    @Override
    public void apply(Draft draft) {
        draft.header = draft.header.withProperties(propertiesAfter(draft.header));
        if (columns != null) {
            columns.apply(draft);
        } else if (draft.caller != null && !HeaderNote.NAMES.containsAll(changed())) {
            draft.noteAlteration("properties");
        }
    }

    private List<String> changed() {
        return Stream.concat(set.keySet().stream(), removed.stream()).toList();
    }

    private TreePMap<String, String> propertiesAfter(TableHeader header) {
        return header.properties().minusAll(removed).plusAll(set);
    }
}
