package io.tidemark.iceberg.follow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Column.OlderFiles;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A source's columns in our terms, without what only concerns writers: which are required, and their defaults for new rows.
 *
 * @param unreadable see {@link io.tidemark.engine.source.SourceHead#unreadable}
 */
public record SourceColumns(List<Column> readable, Map<String, String> unreadable) {
    private static final Set<org.apache.iceberg.types.Type> LOCAL_TIMES =
            Set.of(Types.TimestampType.withoutZone(), Types.TimestampNanoType.withoutZone());

    /** Their types alone. */
    static SourceColumns of(org.apache.iceberg.Schema schema) {
        return of(schema, true);
    }

    /** @param level of the table. Below that of {@link OlderFiles}, columns with a default are left out, and so are variants. */
    static SourceColumns of(TableMetadata metadata, org.apache.iceberg.Schema schema, int level) {
        if (level < OlderFiles.FEATURE_LEVEL) {
            return of(schema, false);
        }
        SourceColumns plain = of(schema);
        Set<Integer> dated = promotedDates(metadata, schema);
        return new SourceColumns(
                plain.readable.stream()
                        .map(column -> withOlderFiles(column, schema, dated))
                        .toList(),
                plain.unreadable);
    }

    /** The ids of the schema's timestamps that have been dates. Version 3 allows that promotion. */
    static Set<Integer> promotedDates(TableMetadata metadata, org.apache.iceberg.Schema schema) {
        return schema.idToName().keySet().stream()
                .filter(id -> metadata.formatVersion() >= 3
                        && LOCAL_TIMES.contains(schema.findType(id))
                        && metadata.schemas().stream().anyMatch(then -> then.findType(id) instanceof Types.DateType))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** As {@link Column#defaultValue} has it. */
    public static @Nullable String defaultOf(Types.NestedField field) {
        if (field.initialDefault() == null) {
            return null;
        }
        Type type = typeOf(field);
        return Values.text(type, IcebergSchemas.fromInternal(type, field.initialDefault()));
    }

    static Type typeOf(Types.NestedField flat) {
        return of(new org.apache.iceberg.Schema(flat)).readable.getFirst().type();
    }

    private static Column withOlderFiles(Column column, org.apache.iceberg.Schema schema, Set<Integer> dated) {
        UnaryOperator<Column> inner = field -> withOlderFiles(field, schema, dated);
        Type type = switch (column.type()) {
            case Type.Struct(List<Column> fields) ->
                new Type.Struct(fields.stream().map(inner).toList());
            case Type.ListOf(Column element) -> new Type.ListOf(inner.apply(element));
            case Type.MapOf(Column key, Column value) -> new Type.MapOf(inner.apply(key), inner.apply(value));
            default -> column.type();
        };
        String constant = defaultOf(schema.findField(column.id()));
        boolean dates = dated.contains(column.id());
        return new Column(column.id(), column.name(), type, column.required())
                .with(constant == null && !dates ? null : new OlderFiles(constant, dates))
                .asVariant(schema.findType(column.id()).isVariantType());
    }

    private static SourceColumns of(org.apache.iceberg.Schema schema, boolean withDefaulted) {
        ObjectNode json = (ObjectNode) Json.parse(SchemaParser.toJson(schema));
        json.remove("identifier-field-ids");
        for (String value : withDefaulted ? List.of("write-default", "initial-default") : List.of("write-default")) {
            json.findParents(value).forEach(field -> ((ObjectNode) field).remove(value));
        }
        for (String flag : List.of("required", "element-required", "value-required")) {
            json.findParents(flag).forEach(field -> ((ObjectNode) field).put(flag, false));
        }
        Map<String, String> unreadable = new TreeMap<>();
        if (withDefaulted) {
            for (String role : List.of("type", "element", "value")) {
                holdersOf(json, role)
                        .filter(holder -> holder.get(role).asText().equals("variant"))
                        .toList()
                        .forEach(holder -> holder.put(role, "string"));
            }
        }
        keepReadable(json, "", unreadable);
        return new SourceColumns(IcebergSchemas.columnsOf(SchemaParser.fromJson(json)), unreadable);
    }

    private static Stream<ObjectNode> holdersOf(JsonNode json, String role) {
        return Stream.concat(
                json instanceof ObjectNode holder && holder.has(role) ? Stream.of(holder) : Stream.empty(),
                json.valueStream().flatMap(inner -> holdersOf(inner, role)));
    }

    /** Returns false if that takes all of the struct's fields away. */
    private static boolean keepReadable(ObjectNode struct, String prefix, Map<String, String> unreadable) {
        ArrayNode fields = struct.withArray("fields");
        return fields.isEmpty()
                || !fields.removeIf(field -> {
                            String path = prefix + field.path("name").asText();
                            if (field.hasNonNull("initial-default")) {
                                unreadable.put(path, "its default value for old rows needs every node to be upgraded");
                                return true;
                            }
                            return !convert((ObjectNode) field, "type", path, unreadable);
                        })
                        .isEmpty();
    }

    /** Most types that tables of our own lack are read as what their files store. Returns false for one that cannot be. */
    private static boolean convert(ObjectNode holder, String role, String path, Map<String, String> unreadable) {
        if (holder.get(role) instanceof ObjectNode nested) {
            return nested.has("fields")
                    ? keepReadable(nested, path + ".", unreadable)
                    : Stream.of("element", "key", "value")
                            .filter(nested::has)
                            .allMatch(inner -> convert(nested, inner, path, unreadable));
        }
        String type = holder.path(role).asText();
        if (type.equals("variant")) {
            unreadable.put(path, "a variant needs every node to be upgraded");
            return false;
        }
        holder.put(
                role,
                type.replaceFirst("^(time|timestamp(tz)?_ns)$", "long")
                        .replaceFirst("^(fixed|geometry|geography).*", "binary")
                        .replace("unknown", "string"));
        return true;
    }
}
