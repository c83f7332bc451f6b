package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A change of a column's default, or one of its type that is no widening. Only a replacement makes one, and earlier values may not survive it. */
public final class Retyping {
    private Retyping() {}

    public static boolean between(Schema before, SourceHead now) {
        if (before.equals(now.schema())) {
            return false;
        }
        Map<Integer, Column> fields = SourceHead.fieldsIn(now.schema().columns())
                .collect(Collectors.toMap(Column::id, field -> field, (one, _) -> one));
        return SourceHead.fieldsIn(before.columns())
                .anyMatch(old -> fields.get(old.id()) instanceof Column field && !keepsValues(old, field, now));
    }

    private static boolean keepsValues(Column old, Column field, SourceHead now) {
        return Objects.equals(old.defaultValue(), field.defaultValue())
                && (now.keepsValues(old.type(), field.type())
                        || (old.type() == Type.Primitive.DATE && field.heldDates()));
    }
}
