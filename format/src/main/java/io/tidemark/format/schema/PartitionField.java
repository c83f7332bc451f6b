package io.tidemark.format.schema;

/**
 * One of the values by which a table is partitioned.
 *
 * @param column the id of a flat column
 * @param number how many buckets, or the width to truncate to, or else 0
 */
public record PartitionField(int column, Transform transform, int number) {
    /** As in Spark's SQL. */
    public String textIn(Schema schema) {
        String name = schema.column(column).name();
        return transform == Transform.IDENTITY
                ? name
                : transform.word() + "(" + (transform.takesNumber() ? number + ", " : "") + name + ")";
    }
}
