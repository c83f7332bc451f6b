package io.tidemark.format.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The partition that all rows of a file are in.
 *
 * @param values one for each {@link PartitionField}, or null where the column is null. Iceberg's number stands for a bucket
 *     or a span of time, and any other value is {@linkplain Values#text its text}, which widening its column does not change.
 */
public record Partition(List<@Nullable String> values) {
    /** For the rows whose values no partition can state, such as very long text. It says nothing about them. */
    public static final Partition OTHER = new Partition(List.of());
}
