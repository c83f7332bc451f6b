package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * What the names in a client's filter may mean.
 *
 * @param theirs each schema that the client may be using
 * @param stored that of the snapshot, in which a column may not have been widened yet
 */
record ClientSchemas(Schema today, List<Schema> theirs, Schema stored) {
    ClientSchemas(Schema only) {
        this(only, List.of(only), only);
    }

    Stream<NestedField> meaningsOf(String name) {
        return theirs.stream().flatMap(schema -> Stream.ofNullable(find(schema, name)));
    }

    /** The table's fields that a filter compares with values. */
    List<Column> comparedBy(JsonNode filter, TableState table) {
        return filter.findParents("term").stream()
                .filter(predicate -> PlanRequest.literalsOf(predicate).findAny().isPresent())
                .flatMap(PlanRequest::namesIn)
                .distinct()
                .filter(name -> !name.isEmpty())
                .flatMap(this::meaningsOf)
                .flatMap(field -> FieldPaths.withId(table.schema(), field.fieldId()).stream())
                .distinct()
                .toList();
    }

    boolean meansOnlyFloats(String name) {
        return meaningsOf(name)
                .map(field -> field.type().typeId())
                .distinct()
                .toList()
                .equals(List.of(TypeID.FLOAT));
    }

    /** Unknown if the name may mean columns of several types that the snapshot has. */
    TypeID storedTypeOf(String name) {
        if (stored.sameSchema(today) && find(today, name) instanceof NestedField now) {
            return now.type().typeId();
        }
        Set<TypeID> inSnapshot = meaningsOf(name)
                .flatMap(field -> Stream.ofNullable(stored.findField(field.fieldId())))
                .map(field -> field.type().typeId())
                .collect(Collectors.toSet());
        if (!inSnapshot.isEmpty()) {
            return inSnapshot.size() == 1 ? inSnapshot.iterator().next() : TypeID.UNKNOWN;
        }
        // The column has only nulls there, so its greatest value does not matter.
        return Stream.concat(meaningsOf(name), Stream.ofNullable(find(today, name)))
                .reduce((_, later) -> later)
                .map(field -> field.type().typeId())
                .orElse(TypeID.UNKNOWN);
    }

    private static @Nullable NestedField find(Schema schema, String name) {
        return schema.findField(name) instanceof NestedField exact ? exact : schema.caseInsensitiveFindField(name);
    }
}
