package io.tidemark.iceberg.transfer;

import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.footer.FileField.Shape;
import io.tidemark.format.parquet.footer.Meaning;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The columns that hold every field of some files. Where no type holds all, the first stays and the misfit is refused later. */
final class CommonColumns {
    private static final List<List<Type>> WIDENINGS = List.of(
            List.of(Type.Primitive.INT, Type.Primitive.LONG),
            List.of(Type.Primitive.FLOAT, Type.Primitive.DOUBLE),
            // As pandas joins the frames whose integers it has made double for a missing one.
            List.of(Type.Primitive.INT, Type.Primitive.DOUBLE),
            List.of(Type.Primitive.LONG, Type.Primitive.DOUBLE),
            List.of(Type.Primitive.BINARY, Type.Primitive.UUID));
    private static final Map<Type, Type> AS_DECIMALS =
            Map.of(Type.Primitive.INT, new Type.Decimal(10, 0), Type.Primitive.LONG, new Type.Decimal(19, 0));

    private CommonColumns() {}

    /**
     * In order of first appearance.
     *
     * @param filled those that hold values. They come first, since a data frame gives the others any type or zone.
     */
    static List<Column> of(List<FileField> fields, Set<FileField> filled) {
        return fields.stream()
                .collect(Collectors.groupingBy(
                        field -> field.name().toLowerCase(Locale.ROOT), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(versions -> column(deciding(versions, filled)))
                .toList();
    }

    /** An empty struct still brings its fields. */
    private static List<FileField> deciding(List<FileField> versions, Set<FileField> filled) {
        return versions.stream().noneMatch(filled::contains)
                ? versions
                : Stream.concat(
                                versions.stream().filter(filled::contains),
                                versions.stream().filter(CommonColumns::hasStruct))
                        .distinct()
                        .toList();
    }

    private static boolean hasStruct(FileField field) {
        return field.shape() == Shape.STRUCT || field.children().stream().anyMatch(CommonColumns::hasStruct);
    }

    private static Column column(List<FileField> versions) {
        // Data frames give a column no type while it holds only nulls.
        List<FileField> typed = versions.stream()
                .filter(field -> field.shape() != Shape.FLAT
                        || field.firstLeaf().meaning().kind() != Meaning.Kind.ALWAYS_NULL)
                .toList();
        return new Column(0, versions.getFirst().name(), type(typed.isEmpty() ? versions : typed), false);
    }

    private static Type type(List<FileField> versions) {
        Shape shape = versions.getFirst().shape();
        List<FileField> alike =
                versions.stream().filter(field -> field.shape() == shape).toList();
        IntFunction<Column> child =
                i -> column(alike.stream().map(field -> field.children().get(i)).toList());
        return switch (shape) {
            case FLAT ->
                alike.stream().map(FileField::type).reduce(CommonColumns::wider).orElseThrow();
            case LIST -> new Type.ListOf(child.apply(0));
            case MAP -> new Type.MapOf(child.apply(0), child.apply(1));
            case STRUCT ->
                new Type.Struct(of(
                        alike.stream()
                                .flatMap(field -> field.children().stream())
                                .toList(),
                        Set.of()));
        };
    }

    private static Type wider(Type first, Type second) {
        if (List.of(first, second).containsAll(List.of(Type.Primitive.STRING, Type.Primitive.BINARY))) {
            // Impala and older Hive leave text unmarked.
            return Type.Primitive.STRING;
        }
        if ((first instanceof Type.Decimal || second instanceof Type.Decimal)
                && AS_DECIMALS.getOrDefault(first, first) instanceof Type.Decimal a
                && AS_DECIMALS.getOrDefault(second, second) instanceof Type.Decimal b) {
            int scale = Math.max(a.scale(), b.scale());
            int wholeDigits = Math.max(a.precision() - a.scale(), b.precision() - b.scale());
            return new Type.Decimal(Math.min(Types.MAX_DECIMAL_PRECISION, wholeDigits + scale), scale);
        }
        return WIDENINGS.contains(List.of(first, second)) ? second : first;
    }
}
