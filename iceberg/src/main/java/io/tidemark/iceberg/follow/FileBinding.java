package io.tidemark.iceberg.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.FieldNames;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Binds one of a source's files as Iceberg would: by its partition, and then by field ids or else the name mapping. */
record FileBinding(SourceFile file, SourceLayout layout) {
    /** Keeps a column from its default, which is only for files whose binding says nothing of it. */
    private static final String NO_FIELD = "";

    Binding of(List<FileField> fields) {
        Map<Integer, String> names = new HashMap<>();
        boolean hasIds = collectIds(fields, names);
        if (!hasIds) {
            if (layout.mapping() == null) {
                throw ErrorCode.INVALID.error("Cannot read " + file.location()
                        + ": it has no field ids, and the source has no name mapping. Set "
                        + TableProperties.DEFAULT_NAME_MAPPING + ", or rewrite the file.");
            }
            collectMapped(FileField.Shape.STRUCT, fields, layout.mapping(), names);
        }
        Map<Integer, String> constants = new TreeMap<>();
        boolean byNames = !hasIds;
        for (int id : partitionColumns()) {
            String text = file.partitionValues().get(id);
            if (text == null) {
                // A constant cannot be null, but a column that is bound to no field is.
                byNames |= file.holdsRows() && names.remove(id) != null;
                if (file.holdsRows() && layout.defaulted().contains(id)) {
                    names.put(id, NO_FIELD);
                    byNames = true;
                }
            } else if (file.holdsRows() || !names.containsKey(id)) {
                constants.put(id, constant(layout.everyColumn().findField(id), text));
            }
        }
        return new Binding(true, constants).withNames(byNames ? FieldNames.of(names) : null);
    }

    static Set<Integer> columnsHeld(List<FileField> fields, SourceLayout layout) {
        Map<Integer, String> names = new HashMap<>();
        if (!collectIds(fields, names)) {
            collectMapped(FileField.Shape.STRUCT, fields, layout.mapping(), names);
        }
        return names.keySet();
    }

    private List<Integer> partitionColumns() {
        int specId = Integer.parseInt(file.provenance().partition().split("/", 2)[0]);
        return Objects.requireNonNull(layout.specs().get(specId)).fields().stream()
                .filter(field ->
                        field.transform().isIdentity() && layout.everyColumn().findField(field.sourceId()) != null)
                .map(PartitionField::sourceId)
                .toList();
    }

    private static boolean collectIds(List<FileField> fields, Map<Integer, String> names) {
        for (FileField field : fields) {
            if (field.id() instanceof Integer id) {
                names.put(id, field.name());
            }
            collectIds(field.children(), names);
        }
        return !names.isEmpty();
    }

    private static void collectMapped(
            FileField.Shape parent,
            List<FileField> fields,
            @Nullable MappedFields mapping,
            Map<Integer, String> names) {
        for (int i = 0; mapping != null && i < fields.size(); i++) {
            FileField field = fields.get(i);
            Integer id = mapping.id(
                    switch (parent) {
                        case LIST -> "element";
                        case MAP -> i == 0 ? "key" : "value";
                        default -> field.name();
                    });
            if (id != null) {
                names.put(id, field.name());
                collectMapped(field.shape(), field.children(), mapping.field(id).nestedMapping(), names);
            }
        }
    }

    /** From the text of Iceberg's internal value, in which times are numbers and bytes are hex, to a binding's. */
    private static String constant(NestedField field, String text) {
        Type type = SourceColumns.typeOf(field);
        Object internal = switch (field.type().typeId()) {
            case DATE -> Integer.valueOf(text);
            case TIMESTAMP -> Long.valueOf(text);
            case BINARY, FIXED -> ByteBuffer.wrap(HexFormat.of().parseHex(text));
            default -> null;
        };
        return internal == null ? text : Values.text(type, IcebergSchemas.fromInternal(type, internal));
    }
}
