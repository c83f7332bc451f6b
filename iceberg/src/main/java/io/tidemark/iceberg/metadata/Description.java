package io.tidemark.iceberg.metadata;

import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.Map;

/**
 * The columns of a table to be made. It can hold some that an Iceberg schema cannot.
 *
 * @param identifiers the names of the default key
 * @param comments as table properties
 */
public record Description(List<Column> columns, List<String> identifiers, Map<String, String> comments) {
    public static Description of(org.apache.iceberg.Schema schema) {
        return new Description(
                IcebergSchemas.columnsOf(schema),
                IcebergSchemas.identifierNames(schema),
                IcebergSchemas.commentsOf(schema));
    }
}
