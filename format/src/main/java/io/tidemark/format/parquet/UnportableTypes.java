package io.tidemark.format.parquet;

import java.util.Set;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;

/** The types on which Spark or PyIceberg fails with an error, and that other Iceberg readers get right. */
final class UnportableTypes {
    private static final Set<String> UTC = Set.of("UTC", "Etc/UTC", "+00:00", "Z");

    private UnportableTypes() {}

    static boolean areIn(FileMetaData metadata) {
        return metadata.getSchema().stream().anyMatch(UnportableTypes::isUnportable)
                || !ArrowDurations.describe(metadata, field -> isUnportable(field) ? "" : null)
                        .isEmpty();
    }

    private static boolean isUnportable(SchemaElement element) {
        ConvertedType converted = element.getConverted_type();
        return converted == ConvertedType.UINT_8
                || converted == ConvertedType.UINT_16
                || (element.getType() == org.apache.parquet.format.Type.FIXED_LEN_BYTE_ARRAY
                        && converted == null
                        && !element.isSetLogicalType());
    }

    private static boolean isUnportable(Field field) {
        String zone = field.typeType() == Type.Timestamp ? ((Timestamp) field.type(new Timestamp())).timezone() : null;
        return field.typeType() == Type.Duration || (zone != null && !UTC.contains(zone));
    }
}
