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
    private static final Set<Kind> MISREAD = Set.of(
            Kind.UINT32,
            Kind.UINT64,
            Kind.FLOAT16,
            Kind.MILLIS,
            Kind.NANOS,
            Kind.TIME_MILLIS,
            Kind.TIME_MICROS,
            Kind.TIME_NANOS);

    static final String NO_VALUES = "' has no values, and is stored as another type";

    private final boolean byFieldId;
    private final boolean hasIds;

    private Quirks(boolean byFieldId, boolean hasIds) {
        this.byFieldId = byFieldId;
        this.hasIds = hasIds;
    }

    static Optional<String> find(List<FileField> fields, List<Column> columns, Binding binding) {
        List<String> blank = binding.blank();
        return blank != null
                ? Optional.of(ofNoValues(blank.get(0)))
                : new Quirks(binding.byFieldId(), fields.stream().anyMatch(field -> field.id() != null))
                        .inStruct(fields, columns);
    }

    private static String ofNoValues(String column) {
        return "'" + column + NO_VALUES;
    }

    /** Iceberg's generic Java reader has no name mapping. It numbers a file's own fields from 1, and none inside them. */
    static boolean displaced(List<FileField> fields, List<Column> columns) {
        return fields.stream().allMatch(field -> field.id() == null)
                && !IntStream.range(0, fields.size())
                        .allMatch(i -> columns.stream()
                                .anyMatch(column -> column.id() == i + 1
                                        && column.name().equals(fields.get(i).name())
                                        && !column.type().nested()));
    }

    private Optional<String> inStruct(List<FileField> fields, List<Column> columns) {
        return fields.stream()
                .flatMap(field -> columns.stream()
                        .filter(column -> byFieldId
                                ? Objects.equals(field.id(), column.id())
                                : column.name().equalsIgnoreCase(field.name()))
                        .flatMap(column -> (hasIds || column.name().equals(field.name())
                                        ? inField(field, column)
                                        : Optional.of("'" + column.name() + "' is in another letter case"))
                                .stream()))
                .findFirst();
    }

    private Optional<String> inField(FileField field, Column column) {
        if (hasIds && !Objects.equals(field.id(), column.id())) {
            return Optional.of("'" + column.name() + "' has another field id");
        }
        List<Column> inner = Types.children(column.type());
        return switch (field.shape()) {
            case STRUCT -> inStruct(field.children(), inner);
            case LIST, MAP ->
                IntStream.range(0, inner.size())
                        .mapToObj(i -> inField(field.children().get(i), inner.get(i)))
                        .flatMap(Optional::stream)
                        .findFirst();
            case FLAT ->
                field.firstLeaf().meaning().kind() == Kind.ALWAYS_NULL
                        ? Optional.of(ofNoValues(column.name()))
                        : MISREAD.contains(field.firstLeaf().meaning().kind()) || !promotes(field.type(), column.type())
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
