package io.tidemark.format.parquet;

import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.footer.Meaning.Kind;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds what would make an Iceberg reader see other values in a file than we do. Such a reader goes by field ids where
 * a file has them, matches names in their exact letter case, and converts fewer types.
 */
final class Quirks {
    private static final Set<Kind> UNKNOWN_TO_ICEBERG =
            Set.of(Kind.UINT32, Kind.UINT64, Kind.FLOAT16, Kind.NANOS, Kind.ALWAYS_NULL);

    private Quirks() {}

    static Optional<String> find(List<FileField> fields, List<Column> columns, boolean byFieldId) {
        boolean hasIds = fields.stream().anyMatch(field -> field.id() != null);
        return byFieldId ? Optional.empty() : inStruct(fields, columns, hasIds);
    }

    private static Optional<String> inStruct(List<FileField> fields, List<Column> columns, boolean hasIds) {
        return fields.stream()
                .flatMap(field -> columns.stream()
                        .filter(column -> column.name().equalsIgnoreCase(field.name()))
                        .flatMap(column -> (hasIds || column.name().equals(field.name())
                                        ? inField(field, column, hasIds)
                                        : Optional.of("'" + column.name() + "' is in another letter case"))
                                .stream()))
                .findFirst();
    }

    private static Optional<String> inField(FileField field, Column column, boolean hasIds) {
        if (hasIds && !Objects.equals(field.id(), column.id())) {
            return Optional.of("'" + column.name() + "' has another field id");
        }
        List<Column> inner = Types.children(column.type());
        return switch (field.shape()) {
            case STRUCT -> inStruct(field.children(), inner, hasIds);
            case LIST, MAP ->
                IntStream.range(0, inner.size())
                        .mapToObj(i -> inField(field.children().get(i), inner.get(i), hasIds))
                        .flatMap(Optional::stream)
                        .findFirst();
            case FLAT ->
                UNKNOWN_TO_ICEBERG.contains(field.firstLeaf().meaning().kind())
                                || !promotes(field.type(), column.type())
                        ? Optional.of("'" + column.name() + "' is stored as another type")
                        : Optional.empty();
        };
    }

    private static boolean promotes(Type from, Type to) {
        if (from instanceof Type.Decimal narrow && to instanceof Type.Decimal wide) {
            return narrow.scale() == wide.scale() && narrow.precision() <= wide.precision();
        }
        return from == to
                || (from == Type.Primitive.INT && to == Type.Primitive.LONG)
                || (from == Type.Primitive.FLOAT && to == Type.Primitive.DOUBLE);
    }
}
