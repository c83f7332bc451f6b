package io.tidemark.iceberg.read;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.iceberg.metadata.StoreFileIO;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Refuses a plan of a followed table if its client would misread a value that is only in a file's partition. */
record MisreadPartitions(
        Planning planning, StoreFileIO io, TableMetadata metadata, PlanRequest request, HiddenPartitions hidden) {
    private static final int PARALLEL_READS = 32;

    private record Doubt(String path, NestedField column, Object value, boolean hidden) {}

    /** Only its footer says whether a file has a column, so that is read only where the answer matters. */
    void refuse(List<DataFile> files) {
        if (files.stream().anyMatch(hidden::has)
                && (request.names(MetadataColumns.PARTITION_COLUMN_NAME)
                        || request.names(MetadataColumns.SPEC_ID.name()))) {
            throw withoutPartition("its _partition and _spec_id");
        }
        List<Doubt> doubts = files.stream()
                .filter(file -> planning.dialect().mayBePython() || hidden.has(file))
                .flatMap(file -> doubtsOf(file).stream())
                .toList();
        if (doubts.isEmpty()) {
            return;
        }
        Function<List<FileField>, Set<Integer>> held = IcebergSources.columnsHeld(metadata);
        planning.context().scheduler().map(doubts, PARALLEL_READS, doubt -> {
            List<FileField> fields = planning.context().parquet().fieldsOf(io.locate(doubt.path));
            if (!held.apply(fields).contains(doubt.column.fieldId())) {
                if (doubt.hidden) {
                    throw withoutPartition(doubt.column.name() + ", which " + doubt.path + " lacks,");
                }
                String text = Transforms.identity().toHumanString(doubt.column.type(), doubt.value);
                throw ErrorCode.INVALID.error(
                        planning.dialect().misreadPath(doubt.column, doubt.value, text, doubt.path));
            }
            return doubt;
        });
    }

    private static RuntimeException withoutPartition(String lost) {
        return ErrorCode.INVALID.error(
                "Cannot plan a scan whose client would misread a partition of null, NaN or infinity, or of a changed column: "
                        + lost
                        + " would be lost. Read it through a catalog with warehouse=plain, or from the source.");
    }

    /** Iceberg may read a dropped column's value as null, so that one always counts as a value. */
    private @Nullable Object valueOf(DataFile file, int place, NestedField column) {
        return metadata.schema().findField(column.fieldId()) == null
                ? "unknown"
                : file.partition().get(place, Object.class);
    }

    /** A file with no partition must itself hold each column that is wanted, even a dropped one. */
    private @Nullable NestedField columnOf(PartitionField field, DataFile file) {
        if (!hidden.has(file)) {
            return metadata.schema().asStruct().field(field.sourceId());
        }
        return metadata.schemas().reversed().stream()
                .flatMap(schema -> Stream.ofNullable(schema.findField(field.sourceId())))
                .filter(column -> hidden.wanted().contains(column.fieldId()))
                .findFirst()
                .orElse(null);
    }

    private List<Doubt> doubtsOf(DataFile file) {
        List<Doubt> doubts = new ArrayList<>();
        for (int i = 0; i < file.partition().size(); i++) {
            PartitionField field = metadata.spec(file.specId()).fields().get(i);
            if (field.transform().isIdentity()
                    && columnOf(field, file) instanceof NestedField column
                    && valueOf(file, i, column) instanceof Object value
                    && (hidden.has(file) || planning.dialect().misreadsIfOnlyInPath(column, value, request))) {
                doubts.add(new Doubt(file.location(), column, value, hidden.has(file)));
            }
        }
        return doubts;
    }
}
