package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.Index;
import java.util.List;

/** A condition on a ready index of some state. */
public record Probe(Index index, Condition condition) {
    /** For a lookup on a later state, in which the index's name may be another's. */
    public Condition conditionOn(List<Column> columns) {
        if (!columns.equals(index.spec().columns())) {
            throw ErrorCode.NOT_FOUND.error("Index '" + index.name() + "' has been replaced");
        }
        return condition;
    }
}
