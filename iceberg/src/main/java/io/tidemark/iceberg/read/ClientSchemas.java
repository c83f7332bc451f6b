package io.tidemark.iceberg.read;

import java.util.List;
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

    /** Unknown for a name that is gone, unless it has meant just one column. */
    TypeID storedTypeOf(String name) {
        List<NestedField> meant = find(today, name) instanceof NestedField now
                ? List.of(now)
                : meaningsOf(name).toList();
        if (meant.stream().map(NestedField::fieldId).distinct().count() != 1) {
            return TypeID.UNKNOWN;
        }
        NestedField latest = meant.getLast();
        NestedField then = stored.findField(latest.fieldId());
        boolean widened = then != null
                && latest.type().typeId() == TypeID.DOUBLE
                && then.type().typeId() == TypeID.FLOAT;
        return widened ? TypeID.FLOAT : latest.type().typeId();
    }

    private static @Nullable NestedField find(Schema schema, String name) {
        return schema.findField(name) instanceof NestedField exact ? exact : schema.caseInsensitiveFindField(name);
    }
}
