package io.tidemark.timeline.state;

import io.tidemark.core.Since;
import java.util.Comparator;

/** Keeps out the rows of a deleted key whose rank is lower. Of the key it has only the two halves of its digest. */
@Since(6)
public record Marker(long high, long low, long rank) {
    public static final Comparator<Marker> BY_KEY =
            Comparator.comparingLong(Marker::high).thenComparingLong(Marker::low);
}
