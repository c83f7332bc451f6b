package io.tidemark.trino;

import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.IcebergWritableTableHandle;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;

/**
 * Writes only the columns that an {@code INSERT} names to a keyed table of Tidemark's. Its catalog refuses files that would wipe
 * a value by lacking a column, but would take Trino's fillers for nulls that were meant.
 */
final class PartialInserts {
    private PartialInserts() {}

    /** A copy in another catalog may have the property too, and a sort order or defaults that need every column. */
    static boolean suit(IcebergTableHandle table, Supplier<Table> loaded) {
        return table.getStorageProperties().containsKey("tidemark.key")
                && loaded.get().sortOrder().isUnsorted()
                && SchemaParser.fromJson(table.getTableSchemaJson()).columns().stream()
                        .allMatch(column ->
                                column.initialDefaultLiteral() == null && column.writeDefaultLiteral() == null);
    }

    static IcebergWritableTableHandle narrowed(IcebergWritableTableHandle whole, List<ColumnHandle> columns) {
        Set<Integer> named = columns.stream()
                .map(column -> ((IcebergColumnHandle) column).getId())
                .collect(Collectors.toSet());
        List<Types.NestedField> all =
                SchemaParser.fromJson(whole.schemaAsJson()).columns();
        for (Types.NestedField column : all) {
            if (column.isRequired() && !named.contains(column.fieldId())) {
                throw new TrinoException(
                        StandardErrorCode.CONSTRAINT_VIOLATION,
                        "NULL value not allowed for NOT NULL column: " + column.name());
            }
        }
        return named.size() == all.size()
                ? whole
                : new IcebergWritableTableHandle(
                        whole.name(),
                        SchemaParser.toJson(new Schema(all.stream()
                                .filter(column -> named.contains(column.fieldId()))
                                .toList())),
                        whole.partitionsSpecsAsJson(),
                        whole.partitionSpecId(),
                        whole.sortFields(),
                        whole.sortOrderId(),
                        whole.partitionColumns(),
                        whole.outputPath(),
                        whole.fileFormat(),
                        whole.storageProperties());
    }
}
