package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import java.util.Map;
import java.util.stream.Collectors;

/** A change of a column's type that is no widening. Only a replacement makes one, and earlier values may not survive it. */
final class Retyping {
    private Retyping() {}

    static boolean between(Schema before, SourceHead now) {
        if (before.equals(now.schema())) {
            return false;
        }
        Map<Integer, Type> types = typesById(now.schema());
        return typesById(before).entrySet().stream()
                .anyMatch(old -> types.get(old.getKey()) instanceof Type type
                        && !keepsValues(old.getValue(), type)
                        && !now.widens(old.getValue(), type));
    }

    private static Map<Integer, Type> typesById(Schema schema) {
        return SourceHead.fieldsIn(schema.columns())
                .collect(Collectors.toMap(Column::id, Column::type, (one, _) -> one));
    }

    private static boolean keepsValues(Type from, Type to) {
        return from.equals(to)
                || (from.nested() && from.getClass() == to.getClass())
                || (from == Type.Primitive.INT && to == Type.Primitive.LONG)
                || (from == Type.Primitive.FLOAT && to == Type.Primitive.DOUBLE)
                || (from instanceof Type.Decimal narrow
                        && to instanceof Type.Decimal wide
                        && narrow.scale() == wide.scale()
                        && narrow.precision() <= wide.precision());
    }
}
