package io.tidemark.iceberg.transfer;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.FileRoom;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.read.RowScan;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Values;
import io.tidemark.iceberg.metadata.Description;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.ServedProperties;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.ImportPolicy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Reads the current snapshot of an Iceberg table. Its history, its partitioning and most properties stay behind. */
final class IcebergSource {
    private final Storage context;
    private final ImportPolicy policy;
    private final StoreFileIO io;

    IcebergSource(Storage context, ImportPolicy policy) {
        this.context = context;
        this.policy = policy;
        this.io = new StoreFileIO(context.store(), path -> policy.check(IcebergPaths.toUri(path)));
    }

    ForeignTable read(String source, FileRoom room) {
        TableMetadata metadata = io.currentMetadata(IcebergPaths.of(context.store(), policy.check(source)));
        requireKeptFiles(source, metadata);
        List<Column> columns = IcebergSchemas.columnsOf(metadata.schema());
        List<LiveFile> files = LiveFile.of(metadata, io, context.parquet(), context.scheduler(), room::require);
        return new ForeignTable(
                Description.of(metadata.schema()),
                metadata.lastColumnId(),
                context.scheduler().map(files, Importer.PARALLEL_READS, file -> describe(metadata, columns, file)),
                metadata.properties().entrySet().stream()
                        .filter(property -> ForeignTable.isRuleOfItsRows(property.getKey()))
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** An import copies nothing, so it loses every file that the source deletes. */
    private static void requireKeptFiles(String source, TableMetadata metadata) {
        if (metadata.properties().containsKey(ServedProperties.RETAIN_SECONDS)) {
            throw ErrorCode.INVALID.error(
                    "Cannot import " + source
                            + ": it describes a table of a Tidemark cluster, which deletes the files that it has compacted. Export that table first.");
        }
        if (metadata.propertyAsBoolean(TableProperties.GC_ENABLED, TableProperties.GC_ENABLED_DEFAULT)) {
            throw ErrorCode.INVALID.error("Cannot import " + source
                    + ": its own maintenance would delete files that the import needs. Set its table property"
                    + " gc.enabled=false and import the metadata that has it, or use `tidemark follow` while it stays in use."
                    + " For an export that is in no catalog, change the property in its metadata file.");
        }
    }

    private ForeignTable.File describe(TableMetadata metadata, List<Column> columns, LiveFile file) {
        if (file.data().format() != FileFormat.PARQUET || file.data().keyMetadata() != null) {
            throw refuse(file, "it is not plain Parquet");
        }
        String location = io.locate(file.data().location());
        List<FileField> fields = context.parquet().fieldsOf(location);
        boolean byId = fields.stream().allMatch(field -> field.id() != null);
        if (!byId && !namesAreCurrent(metadata, fields)) {
            throw refuse(
                    file,
                    "it has no field ids, and its columns were renamed or dropped, or the table has no name mapping");
        }
        Map<Integer, String> constants = new TreeMap<>();
        List<PartitionField> partitionFields =
                metadata.spec(file.data().specId()).fields();
        for (int i = 0; i < partitionFields.size(); i++) {
            PartitionField partition = partitionFields.get(i);
            Object value = file.data().partition().get(i, Object.class);
            for (Column column : columns) {
                if (!partition.transform().isIdentity() || partition.sourceId() != column.id()) {
                    continue;
                }
                Object typed = value == null ? null : IcebergSchemas.fromInternal(column.type(), value);
                String text = textOf(column, typed);
                if (!holds(fields, column, byId)) {
                    if (text != null) {
                        constants.put(column.id(), text);
                    }
                } else if (!statisticsAgree(file.data(), metadata.schema().findField(column.id()), value)
                        && !rowsAgree(file, byId, column, textOf(column, withoutSignOfZero(typed)))) {
                    throw refuse(
                            file,
                            "some rows have another " + column.name()
                                    + " than its partition. Spark reads the partition's value, and PyIceberg the row's");
                }
            }
        }
        return new ForeignTable.File(location, new Binding(byId, constants), file.deleted());
    }

    /** Whether the manifest proves that every row has that value. Bounds leave NaN out. */
    private static boolean statisticsAgree(DataFile file, NestedField column, @Nullable Object value) {
        int id = column.fieldId();
        Long nulls = statistic(file.nullValueCounts(), id);
        if (value == null) {
            return Objects.equals(nulls, file.recordCount());
        }
        ByteBuffer bound = Conversions.toByteBuffer(column.type(), value);
        return Objects.equals(nulls, 0L)
                && !(value instanceof Float || value instanceof Double)
                && bound.equals(statistic(file.lowerBounds(), id))
                && bound.equals(statistic(file.upperBounds(), id));
    }

    private static <T> @Nullable T statistic(@Nullable Map<Integer, T> byColumn, int id) {
        return byColumn == null ? null : byColumn.get(id);
    }

    private boolean rowsAgree(LiveFile file, boolean byId, Column column, @Nullable String text) {
        ParquetSource source =
                context.parquet().inspectUnchecked(io.locate(file.data().location()), _ -> new Binding(byId, Map.of()));
        try (RowScan rows = context.parquet().open(source).rowsSkipping(List.of(column), file.deleted()::contains)) {
            while (rows.hasNext()) {
                Object[] row = rows.next();
                // A dead row comes with no values.
                if (row.length > 0 && !Objects.equals(textOf(column, withoutSignOfZero(row[0])), text)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** The two zeros are equal in every query, and some writers put them into one partition. */
    private static @Nullable Object withoutSignOfZero(@Nullable Object value) {
        if (value instanceof Double number) {
            return number + 0.0;
        }
        return value instanceof Float number ? Float.valueOf(number + 0.0f) : value;
    }

    private static @Nullable String textOf(Column column, @Nullable Object value) {
        return value == null ? null : Values.text(column.type(), value);
    }

    private static boolean holds(List<FileField> fields, Column column, boolean byId) {
        return fields.stream()
                .anyMatch(field -> byId
                        ? Objects.equals(field.id(), column.id())
                        : field.name().equals(column.name()));
    }

    /** Whether matching the file by today's names gives what the table's name mapping gives. */
    private static boolean namesAreCurrent(TableMetadata metadata, List<FileField> fields) {
        String mapping = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        return mapping != null
                && sameIds(
                        FileField.Shape.STRUCT,
                        fields,
                        NameMappingParser.fromJson(mapping).asMappedFields(),
                        MappingUtil.create(metadata.schema()).asMappedFields());
    }

    private static boolean sameIds(
            FileField.Shape parent,
            List<FileField> fields,
            @Nullable MappedFields mapped,
            @Nullable MappedFields current) {
        if (mapped == null || current == null) {
            return fields.isEmpty();
        }
        for (FileField field : fields) {
            String name = switch (parent) {
                case LIST -> "element";
                case MAP -> field == fields.getFirst() ? "key" : "value";
                default -> field.name();
            };
            Integer id = current.id(name);
            if (id == null
                    || !id.equals(mapped.id(name))
                    || !sameIds(
                            field.shape(),
                            field.children(),
                            mapped.field(id).nestedMapping(),
                            current.field(id).nestedMapping())) {
                return false;
            }
        }
        return true;
    }

    private static TidemarkException refuse(LiveFile file, String why) {
        return ErrorCode.INVALID.error(
                "Cannot import " + file.data().location() + ": " + why + ". Rewrite the file first.");
    }
}
