package io.tidemark.engine.compaction;

import io.tidemark.core.Since;
import io.tidemark.format.part.Part;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.Compacted;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of one group of a compaction, none of which is empty.
 *
 * @param rows if there are several, a vector for each that lists its rows by their places among all that survived
 */
@Since(6)
public record Rewritten(List<Part> parts, @Nullable List<Slice> rows) {
    static Rewritten of(Part only) {
        return new Rewritten(only.data() == null ? List.of() : List.of(only), null);
    }

    /** @param vectors by place among the parts */
    List<Compacted.Output> with(Map<Integer, VectorRef> vectors) {
        return IntStream.range(0, parts.size())
                .mapToObj(i -> new Compacted.Output(
                        Objects.requireNonNull(parts.get(i).data()),
                        parts.get(i).entries(),
                        vectors.get(i)))
                .toList();
    }
}
