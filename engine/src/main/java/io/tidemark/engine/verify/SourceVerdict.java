package io.tidemark.engine.verify;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What comparing a followed table with its source adds to a verification.
 *
 * @param liveRows the table's, if it has counted them
 */
public record SourceVerdict(@Nullable Long liveRows, UnaryOperator<Verification> addition) {
    public static final SourceVerdict NONE = new SourceVerdict(null, UnaryOperator.identity());

    public Verification apply(Verification ofIndex) {
        return addition.apply(ofIndex);
    }
}
