package io.tidemark.iceberg.write;

import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Types;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Iceberg's writers store a column such as {@code unit-price} under an escaped name, so only its id finds it. All other
 * files go by name, which notices one that was written for another table.
 */
final class EscapedNames {
    private static final Pattern NEVER_ESCAPED = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");

    private EscapedNames() {}

    static Binding bindingOf(String file, Schema schema, ParquetFiles parquet) {
        return anyEscaped(schema.columns()) && idsFit(parquet.fieldsOf(file), schema.columns())
                ? Binding.BY_FIELD_ID
                : Binding.BY_NAME;
    }

    private static boolean anyEscaped(List<Column> columns) {
        return columns.stream().anyMatch(column -> escaped(column) || anyEscaped(Types.children(column.type())));
    }

    private static boolean escaped(Column column) {
        return !NEVER_ESCAPED.matcher(column.name()).matches();
    }

    private static boolean idsFit(List<FileField> fields, List<Column> columns) {
        return fields.stream()
                .allMatch(field -> columns.stream()
                        .anyMatch(column -> Objects.equals(field.id(), column.id())
                                && (escaped(column) || column.name().equals(field.name()))
                                && idsFit(field.children(), Types.children(column.type()))));
    }
}
