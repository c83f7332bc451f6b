package io.tidemark.timeline.change;

import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Segment;
import io.tidemark.timeline.state.TableState;

/** Conditions that several changes share. */
final class Checks {
    private Checks() {}

    static void require(boolean condition, String refusal) {
        if (!condition) {
            throw ErrorCode.REFUSED.error(refusal);
        }
    }

    /** Once a pin has ended, cleanup may have deleted what was written under it. */
    static Pin pin(TableState state, long id) {
        Pin pin = state.pins().get(id);
        if (pin == null) {
            throw ErrorCode.REFUSED.error("Pin " + id + " has ended");
        }
        return pin;
    }

    static Index building(TableState state, long indexId) {
        Index index = state.index(indexId);
        require(index.building(), "Index '" + index.name() + "' is no longer building");
        return index;
    }

    static Segment segment(TableState state, long indexId, long fromId) {
        Segment segment = building(state, indexId).backfill().segments().get(fromId);
        if (segment == null) {
            throw ErrorCode.REFUSED.error("The segment from file " + fromId + " is finished");
        }
        return segment;
    }
}
