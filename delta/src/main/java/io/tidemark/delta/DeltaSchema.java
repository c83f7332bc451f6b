package io.tidemark.delta;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A table's columns in our terms. Delta need not number its fields, so an id is a hash of the path under which files store the
 * field. That stays the same when a field is renamed or moved, and when column mapping is turned on.
 */
final class DeltaSchema {
    static final int ROOT_ID = 0;

    private static final Pattern DECIMAL = Pattern.compile("decimal\\( *([0-9]{1,2}) *, *([0-9]{1,2}) *\\)");
    private static final int HIGHEST_ID = 2_000_000_000;

    private final JsonNode struct;
    private final boolean mapped;
    private final boolean withVariants;
    private final Map<Integer, String> storedNames = new TreeMap<>();
    private final Map<String, String> unreadable = new TreeMap<>();
    private final Map<Integer, String> paths = new HashMap<>();
    private final Schema schema;

    private DeltaSchema(JsonNode struct, boolean mapped, boolean withVariants) {
        this.struct = struct;
        this.withVariants = withVariants;
        this.mapped = mapped;
        this.schema = new Schema(fieldsOf(struct, ROOT_ID, ""), List.of());
    }

    static DeltaSchema parse(String json, boolean mapped) {
        return new DeltaSchema(DeltaJson.read(json, JsonNode.class), mapped, true);
    }

    /** As a table of that feature level can have it. */
    DeltaSchema atLevel(int level) {
        return level >= Column.VARIANT_LEVEL || schema.columns().stream().noneMatch(Column::holdsVariant)
                ? this
                : new DeltaSchema(struct, mapped, false);
    }

    /** Delta ignores case. */
    static int idOf(int parentId, String storedName) {
        byte[] path = (parentId + "." + storedName.toLowerCase(Locale.ROOT)).getBytes(StandardCharsets.UTF_8);
        return 1 + Math.floorMod(KeyHash.of(path), HIGHEST_ID);
    }

    Schema schema() {
        return schema;
    }

    /** By the ids of column mapping. */
    Map<Integer, String> storedNames() {
        return storedNames;
    }

    /** See {@link io.tidemark.engine.source.SourceHead#unreadable}. */
    Map<String, String> unreadable() {
        return unreadable;
    }

    private List<Column> fieldsOf(JsonNode struct, int parentId, String prefix) {
        List<Column> columns = new ArrayList<>();
        for (JsonNode field : struct.path("fields")) {
            String name = field.required("name").asText();
            JsonNode notes = field.path("metadata");
            String stored =
                    mapped ? notes.path("delta.columnMapping.physicalName").asText(name) : name;
            if (notes.get("delta.columnMapping.id") instanceof JsonNode number) {
                storedNames.put(number.asInt(), stored);
            }
            column(idOf(parentId, stored), name, field.required("type"), prefix + name)
                    .ifPresent(columns::add);
        }
        return columns;
    }

    private Optional<Column> column(int id, String name, JsonNode type, String path) {
        if (type.path("type").asText().equals("udt") && type.get("sqlType") instanceof JsonNode stored) {
            return column(id, name, stored, path);
        }
        if (paths.put(id, path) instanceof String other) {
            throw new IllegalArgumentException("its fields '" + other + "' and '" + path + "' cannot be told apart");
        }
        if (withVariants && type.asText().equals("variant")) {
            return Optional.of(new Column(id, name, Type.Primitive.STRING, false).asVariant(true));
        }
        Optional<Type> ours = switch (type.path("type").asText()) {
            case "struct" ->
                Optional.of(fieldsOf(type, id, path + "."))
                        .filter(fields ->
                                !fields.isEmpty() || type.path("fields").isEmpty())
                        .map(Type.Struct::new);
            case "array" -> inner(id, "element", type, path).map(Type.ListOf::new);
            case "map" ->
                inner(id, "key", type, path)
                        .flatMap(key -> inner(id, "value", type, path).map(value -> new Type.MapOf(key, value)));
            default -> flat(type.path("type").asText(type.asText()), path);
        };
        return ours.map(found -> new Column(id, name, found, false));
    }

    private Optional<Column> inner(int parentId, String role, JsonNode type, String path) {
        return column(idOf(parentId, role), role, type.required(role + "Type"), path);
    }

    private Optional<Type> flat(String name, String path) {
        Matcher decimal = DECIMAL.matcher(name);
        Type type = switch (name) {
            case "string", "void" -> Type.Primitive.STRING;
            case "long" -> Type.Primitive.LONG;
            case "integer", "short", "byte" -> Type.Primitive.INT;
            case "double" -> Type.Primitive.DOUBLE;
            case "float" -> Type.Primitive.FLOAT;
            case "boolean" -> Type.Primitive.BOOLEAN;
            case "date" -> Type.Primitive.DATE;
            case "timestamp" -> Type.Primitive.TIMESTAMPTZ;
            case "timestamp_ntz" -> Type.Primitive.TIMESTAMP;
            case "binary" -> Type.Primitive.BINARY;
            default ->
                decimal.matches()
                        ? new Type.Decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)))
                        : null;
        };
        if (type == null) {
            unreadable.put(path, "the type " + name + " is not supported");
        }
        return Optional.ofNullable(type);
    }
}
