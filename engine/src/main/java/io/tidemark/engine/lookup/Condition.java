package io.tidemark.engine.lookup;

import io.tidemark.format.key.KeyRange;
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
    record In(List<@Nullable Object[]> values) implements Condition {}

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
