package io.tidemark.iceberg.write;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.partition.PartitionBy;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.Description;
import io.tidemark.iceberg.metadata.KeyProperty;
import io.tidemark.iceberg.metadata.Manifest;
import io.tidemark.iceberg.metadata.OwnSpec;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Defines a table from Iceberg's description of one. */
public final class TableHeaders {
    private TableHeaders() {}

    /**
     * Keeps the field ids. The key is {@link ServedProperties#KEY}, or else the identifier fields.
     *
     * @param reservedIds the highest field id that the table's files may hold
     */
    public static TableHeader of(
            String id, String name, Description schema, int reservedIds, Map<String, String> requested) {
        Names.check("table", name);
        Map<String, String> properties = new HashMap<>(requested);
        String version = properties.remove(TableProperties.FORMAT_VERSION);
        if (version != null) {
            checkFormatVersion(version);
        }
        String key = properties.remove(ServedProperties.KEY);
        List<String> keyNames = key == null ? schema.identifiers() : KeyProperty.namesIn(key);
        Schema unranked = schemaOf(schema.columns(), keyNames, reservedIds);
        String latestBy = properties.remove(ServedProperties.LATEST_BY);
        Schema ranked = latestBy == null ? unranked : Schemas.withLatestBy(unranked, latestBy);
        String partitionBy = properties.remove(ServedProperties.PARTITION_BY);
        TableHeader header = new TableHeader(
                id,
                name,
                partitionBy == null ? ranked : PartitionBy.parse(ranked, PartitionBy.split(partitionBy)),
                retention(
                        properties.remove(ServedProperties.RETAIN_SECONDS),
                        properties.remove(ServedProperties.REQUEST_SECONDS),
                        properties.remove(ServedProperties.ERASE_SECONDS)),
                false);
        return header.withProperties(
                TreePMap.from(ServedProperties.storable(header, properties)).plusAll(schema.comments()));
    }

    /** @param requested the schema whose ids the spec has */
    static TableHeader withSpec(TableHeader table, JsonNode spec, org.apache.iceberg.Schema requested) {
        if (spec.path("fields").isEmpty()) {
            return table;
        }
        Schema partitioned = PartitionBy.apply(table.schema(), OwnSpec.fieldsOf(spec, requested, table.schema()));
        if (table.schema().partitioned() && !table.schema().equals(partitioned)) {
            throw Updates.refuse(
                    "create the table", "its partition spec differs from " + ServedProperties.PARTITION_BY);
        }
        return table.withSchema(partitioned);
    }

    /** Checks the columns by the rules of every table. */
    static Schema schemaOf(List<Column> columns, List<String> key, int reservedIds) {
        Schema checked = Schemas.create(
                columns.stream()
                        .map(column ->
                                new ColumnDefinition(column.name(), Types.name(column.type()), column.required()))
                        .toList(),
                key);
        Set<String> required = checked.columns().stream()
                .filter(Column::required)
                .map(Column::name)
                .collect(Collectors.toSet());
        Schema keyless = new Schema(
                columns.stream()
                        .map(column ->
                                new Column(column.id(), column.name(), column.type(), required.contains(column.name())))
                        .toList(),
                List.of());
        return new Schema(
                keyless.columns(),
                key.stream().map(name -> keyless.column(name).id()).toList(),
                reservedIds);
    }

    static org.apache.iceberg.Schema withFreshIds(org.apache.iceberg.Schema schema) {
        return TypeUtil.assignIncreasingFreshIds(schema);
    }

    static void checkFormatVersion(String version) {
        if (!version.equals(String.valueOf(Manifest.FORMAT_VERSION))) {
            throw ErrorCode.INVALID.error("Cannot use format version " + version + ": tables are served as version "
                    + Manifest.FORMAT_VERSION);
        }
    }

    private static Retention retention(@Nullable String retain, @Nullable String requests, @Nullable String erase) {
        long requestSeconds = seconds(requests, Retention.DEFAULT.requestSeconds());
        if (requestSeconds < 1) {
            throw ErrorCode.INVALID.error(
                    "Cannot remember requests for " + requestSeconds + " seconds: give at least 1");
        }
        return new Retention(
                seconds(retain, Retention.DEFAULT.instantSeconds()),
                requestSeconds,
                seconds(erase, Retention.DEFAULT.eraseSeconds()),
                erase == null);
    }

    private static long seconds(@Nullable String text, long otherwise) {
        return text == null ? otherwise : (Long) Values.parse(Type.Primitive.LONG, text);
    }
}
