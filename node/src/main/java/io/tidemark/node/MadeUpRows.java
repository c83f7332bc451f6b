package io.tidemark.node;

import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows and indexes on which code is run only so that it gets compiled. */
final class MadeUpRows {
    private static final Column UNIQUE = new Column(1, "unique", Type.Primitive.STRING, true);
    private static final Column SKEWED = new Column(2, "skewed", Type.Primitive.STRING, false);

    static final Schema SCHEMA = new Schema(List.of(UNIQUE, SKEWED), List.of(UNIQUE.id()));
    static final List<IndexSpec> INDEXES =
            List.of(new IndexSpec(1, Layout.HASH, List.of(UNIQUE)), new IndexSpec(2, Layout.SORTED, List.of(SKEWED)));

    private final SplittableRandom random = new SplittableRandom(1);

    Stream<Object[]> next(int count) {
        return IntStream.range(0, count).mapToObj(row ->
                new Object[] {new UUID(random.nextLong(), random.nextLong()).toString(), skewedValue(row)});
    }

    /** With two first letters, the keys of some windows of a merge share a prefix, as they do in any large one. */
    private @Nullable String skewedValue(int row) {
        long rank = (long) Math.pow(1 + 16 * random.nextDouble(), 5);
        return row % 100 == 0
                ? null
                : "AB".charAt((int) (rank % 2)) + Long.toString(rank * 1_000_003 % 400_000_000, 18);
    }
}
