package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.Index;
import java.util.List;
import java.util.stream.Stream;

/** A condition on a ready index of some state. */
public record Probe(Index index, Condition condition) implements AddressSearch {
    /** Whether a lookup of these columns reads no data file. */
    public boolean covers(Schema schema, List<Column> columns) {
        return index.spec().covering() && AskedColumns.isCovered(index.spec(), schema, columns);
    }

    /** The same for a lookup in the index's order. */
    public boolean coversInOrder(Schema schema, List<Column> columns) {
        return index.spec().layout() == Layout.SORTED
                && !index.spec().terms().ofElements()
                && AskedColumns.isCovered(index.spec(), schema, columns);
    }

    public KeyRanges ranges() {
        return KeyRanges.of(condition, index.name(), index.spec());
    }

    @Override
    public Stream<Probe> probes() {
        return Stream.of(this);
    }

    /** For a lookup on a later state, in which the index's name may be another's, or its columns wider. */
    Condition conditionOn(IndexSpec named) {
        if (named.id() != index.id()
                || !named.terms().values().equals(index.spec().terms().values())) {
            throw ErrorCode.NOT_FOUND.error("Index '" + index.name() + "' has been replaced");
        }
        return condition;
    }
}
