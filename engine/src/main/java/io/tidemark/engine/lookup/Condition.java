package io.tidemark.engine.lookup;

import io.tidemark.format.key.KeyRange;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a lookup asks for. A value is an array with an element for each column of the index. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Condition {
    static Condition equalTo(@Nullable Object... value) {
        return new In(Collections.singletonList(value));
    }

    /** Equal to any of the values. In a sorted index, a shorter value stands for all that have those first columns. */
    record In(List<@Nullable Object[]> values) implements Condition {}

    /** Leading columns equal these, except that a last value of text or binary need only start so. */
    record Prefix(@Nullable Object[] leading) implements Condition {}

    /** {@code from} is inclusive and {@code to} exclusive. Null is an open end. */
    record Range(
            @Nullable Object @Nullable [] from, @Nullable Object @Nullable [] to) implements Condition {}

    record IsNull() implements Condition {}

    /** Ranges of encoded keys, in any order. A hash index takes only {@link KeyRange#exactly}. */
    record Encoded(List<KeyRange> ranges) implements Condition {}
}
