package io.tidemark.engine.deletion;

import io.tidemark.core.Allowance;
import io.tidemark.engine.lookup.KeyRanges;
import io.tidemark.format.key.KeyBatchBuilder;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.timeline.state.Deletion;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.RowCondition;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Tells which rows the deletions that are under way in a state would take. */
public final class DoomedRows {
    private record Running(long pin, KeyBatchBuilder keys, KeyRanges ranges) {}

    private final List<Running> running = new ArrayList<>();

    /** For rows that have all the state's columns. */
    public DoomedRows(TableState state, Allowance memory) {
        for (Pin pin : state.pins().values()) {
            if (pin.deletion() instanceof Deletion deletion) {
                RowCondition condition = deletion.condition();
                running.add(new Running(
                        pin.id(),
                        condition.keys().terms().keysOfRows(state.schema().columns(), new KeyBuffer(memory)),
                        new KeyRanges(condition.keyRanges())));
            }
        }
    }

    public static boolean anyBegunAfter(long instant, TableState state) {
        return state.pins().values().stream().anyMatch(pin -> pin.deletion() != null && pin.id() > instant);
    }

    /** The pin of a deletion whose condition the row meets. */
    public OptionalLong deletionOf(Object[] row) {
        for (Running deletion : running) {
            boolean[] met = {false};
            deletion.keys.visit(
                    row, 0, (_, bytes, start, end) -> met[0] |= deletion.ranges.contains(bytes, start, end));
            if (met[0]) {
                return OptionalLong.of(deletion.pin);
            }
        }
        return OptionalLong.empty();
    }
}
