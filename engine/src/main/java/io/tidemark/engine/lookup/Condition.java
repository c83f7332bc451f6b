package io.tidemark.engine.lookup;

import io.tidemark.format.key.KeyRange;
import io.tidemark.format.schema.RowSize;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is asked of some terms, by a lookup, a deletion or a filter. A value is an array with an element for each term. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Condition {
    static Condition equalTo(@Nullable Object... value) {
        return new In(Collections.singletonList(value));
    }

    /** Equal to any of the values. In a sorted index, a shorter value stands for all that have those first columns. */
    record In(List<@Nullable Object[]> values, long meanSizeOfFirst) implements Condition {
        /** A planner asks for the size and the hash once for each alternative and index, so neither goes through the list. */
        public In(List<@Nullable Object[]> values) {
            this(
                    values,
                    values.stream()
                                    .mapToLong(value -> value.length == 0 ? 0 : RowSize.ofValue(value[0]))
                                    .sum()
                            / Math.max(1, values.size()));
        }

        @Override
        public int hashCode() {
            return values.isEmpty() ? 0 : values.size() + System.identityHashCode(values.getFirst());
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof In in && values.equals(in.values);
        }
    }

    /** Leading columns equal these, except that a last value of text or binary need only start so. */
    record Prefix(@Nullable Object[] leading) implements Condition {}

    /** Null is an open end. */
    record Range(
            @Nullable Object @Nullable [] from,
            boolean withFrom,
            @Nullable Object @Nullable [] to,
            boolean withTo) implements Condition {
        /** {@code from} is inclusive and {@code to} exclusive. */
        public Range(@Nullable Object @Nullable [] from, @Nullable Object @Nullable [] to) {
            this(from, true, to, false);
        }
    }

    /** For one term of text, which has this anywhere in it. No range of keys says that, so only a filter takes it. */
    record Contains(String text) implements Condition {}

    record IsNull() implements Condition {}

    /** Ranges of encoded keys, in any order. A hash index takes only {@link KeyRange#exactly}. */
    record Encoded(List<KeyRange> ranges) implements Condition {}
}
