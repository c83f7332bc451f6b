package io.tidemark.iceberg.write;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Types;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.timeline.change.ColumnAdded;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.DistinctKeys;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Works out what a client's new schema and properties change. */
final class Alterations {
    private Alterations() {}

    static TableAltered of(TableState state, Updates updates) {
        TableHeader table = state.header();
        Map<String, String> set = new TreeMap<>(ServedProperties.storable(table, updates.set));
        Set<String> removed = new TreeSet<>(updates.removed);
        removed.forEach(name -> ServedProperties.checkRemovable(table, name));
        ColumnAdded columns = null;
        if (updates.schema != null) {
            columns = addedColumns(
                    table.schema(), DistinctKeys.headerForEngines(state).schema(), updates.schema);
            set.putAll(IcebergSchemas.commentsOf(updates.schema));
            table.properties().keySet().stream()
                    .filter(name -> name.startsWith(IcebergSchemas.COMMENT_PREFIX) && !set.containsKey(name))
                    .forEach(removed::add);
        }
        return new TableAltered(columns, set, List.copyOf(removed));
    }

    private static @Nullable ColumnAdded addedColumns(Schema old, Schema served, org.apache.iceberg.Schema requested) {
        List<Column> columns = IcebergSchemas.columnsOf(requested);
        int kept = old.columns().size();
        if (columns.size() < kept || !columns.subList(0, kept).equals(old.columns())) {
            throw Updates.refuse(
                    "drop, rename, move or change a column", "a schema can only gain optional columns at its end");
        }
        if (!requested
                .identifierFieldIds()
                .equals(IcebergSchemas.toIceberg(served, Map.of()).identifierFieldIds())) {
            throw Updates.refuse("change the identifier fields", "a table's key is set when it is created");
        }
        List<Column> added = columns.subList(kept, columns.size());
        if (!idsAbove(added, old.lastColumnId())) {
            throw Updates.refuse("reuse a field id", "older files may hold other values under it");
        }
        List<String> key = old.keyColumns().stream().map(Column::name).toList();
        return added.isEmpty() ? null : new ColumnAdded(TableHeaders.schemaOf(columns, key, old.reservedIds()));
    }

    private static boolean idsAbove(List<Column> columns, int id) {
        return columns.stream().allMatch(column -> column.id() > id && idsAbove(Types.children(column.type()), id));
    }
}
