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
                .anyMatch(
                        old -> types.get(old.getKey()) instanceof Type type && !now.keepsValues(old.getValue(), type));
    }

    private static Map<Integer, Type> typesById(Schema schema) {
        return SourceHead.fieldsIn(schema.columns())
                .collect(Collectors.toMap(Column::id, Column::type, (one, _) -> one));
    }
}
