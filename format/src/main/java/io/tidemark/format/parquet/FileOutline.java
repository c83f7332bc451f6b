package io.tidemark.format.parquet;

import io.tidemark.format.parquet.footer.FileField;
import java.util.List;

/**
 * What a file's footer says before any table is known.
 *
 * @param writer the program that wrote it, or empty
 */
public record FileOutline(List<FileField> fields, String writer) {
    public boolean holds(String column) {
        return fields.stream().anyMatch(field -> field.name().equalsIgnoreCase(column));
    }
}
