package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.False;
import org.apache.iceberg.expressions.Not;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.True;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a copy of a plan's rows must have. A client takes a missing one for null, so any doubt means that it gets
 * the real files.
 */
final class NeededColumns {
    private NeededColumns() {}

    /**
     * Empty if the client wants to know something of the real files, or a column that the table does not hold as the client expects.
     *
     * @param theirs each schema that the client may be using
     */
    static Optional<List<Column>> of(
            JsonNode request, Expression filter, List<org.apache.iceberg.Schema> theirs, Schema ours) {
        List<String> names = new ArrayList<>();
        request.path("select").forEach(name -> names.add(name.asText()));
        boolean all = names.removeIf("*"::equals) || !request.hasNonNull("select");
        if (!request.path("stats-fields").isEmpty()
                || !addNames(filter, names)
                || names.stream().anyMatch(MetadataColumns::isMetadataColumn)) {
            return Optional.empty();
        }
        Set<NestedField> fields = new HashSet<>();
        theirs.stream().filter(_ -> all).forEach(schema -> fields.addAll(schema.columns()));
        for (String name : names) {
            List<NestedField> meant = theirs.stream()
                    .flatMap(schema -> schema.columns().stream())
                    .filter(field -> isOrHolds(field, name))
                    .toList();
            if (meant.isEmpty()) {
                return Optional.empty();
            }
            fields.addAll(meant);
        }
        List<Column> columns = ours.columns().stream()
                .filter(column -> fields.stream().anyMatch(field -> field.fieldId() == column.id()))
                .toList();
        org.apache.iceberg.Schema copied = IcebergSchemas.toIceberg(new Schema(columns, List.of()), Map.of());
        boolean alike = fields.stream()
                .flatMap(field -> TypeUtil.indexById(StructType.of(field)).values().stream())
                .allMatch(field -> isAlike(field, copied.findField(field.fieldId())));
        return alike && !columns.isEmpty() ? Optional.of(columns) : Optional.empty();
    }

    /** A nested field is named by its path. A column too many does no harm. */
    private static boolean isOrHolds(NestedField column, String name) {
        String start = column.name() + ".";
        return name.equalsIgnoreCase(column.name()) || name.regionMatches(true, 0, start, 0, start.length());
    }

    private static boolean isAlike(NestedField theirs, @Nullable NestedField ours) {
        return ours != null
                && theirs.initialDefaultLiteral() == null
                && (theirs.type().isNestedType()
                        ? theirs.type().typeId() == ours.type().typeId()
                        : theirs.type().equals(ours.type()));
    }

    /** Returns false if the filter has a part that it does not know. */
    private static boolean addNames(Expression filter, List<String> names) {
        return switch (filter) {
            case And and -> addNames(and.left(), names) && addNames(and.right(), names);
            case Or or -> addNames(or.left(), names) && addNames(or.right(), names);
            case Not not -> addNames(not.child(), names);
            case UnboundPredicate<?> predicate -> names.add(predicate.ref().name());
            case True _, False _ -> true;
            default -> false;
        };
    }
}
