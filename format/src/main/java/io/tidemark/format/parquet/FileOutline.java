package io.tidemark.format.parquet;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.footer.FileField;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;

/**
 * What a file's footer says before any table is known.
 *
 * @param writer the program that wrote it, or empty
 * @param durationUnits by field, what the numbers of a duration count
 * @param untyped the fields whose type no table has, so that it could keep only their bytes
 */
public record FileOutline(
        List<FileField> fields, String writer, Map<String, String> durationUnits, List<String> untyped) {
    static FileOutline of(List<FileField> fields, FileMetaData metadata) {
        return new FileOutline(
                fields,
                Objects.requireNonNullElse(metadata.getCreated_by(), ""),
                ArrowDurations.unitsOf(metadata),
                metadata.getSchema().stream()
                        .filter(element -> hasNoTableType(element) || isNotedAsGeometry(element, metadata))
                        .map(SchemaElement::getName)
                        .toList());
    }

    /** GeoParquet's first version has only a note, which names its columns in JSON. */
    private static boolean isNotedAsGeometry(SchemaElement element, FileMetaData metadata) {
        return metadata.isSetKey_value_metadata()
                && metadata.getKey_value_metadata().stream()
                        .anyMatch(note -> note.getKey().equals("geo")
                                && note.isSetValue()
                                && namesGeometry(note.getValue(), element.getName()));
    }

    private static boolean namesGeometry(String note, String field) {
        try (JsonParser json = new JsonFactory().createParser(note)) {
            JsonPointer column = JsonPointer.compile("/columns").appendProperty(field);
            while (json.nextToken() != null) {
                if (json.getParsingContext().pathAsPointer().equals(column)) {
                    return true;
                }
            }
            return false;
        } catch (IOException notGeoParquet) {
            return false;
        }
    }

    public boolean holds(String column) {
        return fields.stream().anyMatch(field -> field.name().equalsIgnoreCase(column));
    }

    /** Only a user may decide that such a field is to be bare bytes, which is all that a rewritten file would have. */
    public List<FileField> fieldsForNewTable(String location) {
        if (!untyped.isEmpty()) {
            throw ErrorCode.INVALID.error("Cannot make a table from " + location + ": '" + untyped.get(0)
                    + "' is an interval, variant, geometry or geography, and tables have no such type. Write it as"
                    + " another type. To keep only its bytes, create the table first, with binary in its place (for a"
                    + " variant, struct<metadata:binary,value:binary>).");
        }
        return fields;
    }

    private static boolean hasNoTableType(SchemaElement element) {
        LogicalType logical = element.isSetLogicalType() ? element.getLogicalType() : new LogicalType();
        return element.getConverted_type() == ConvertedType.INTERVAL
                || logical.isSetVARIANT()
                || logical.isSetGEOMETRY()
                || logical.isSetGEOGRAPHY();
    }
}
