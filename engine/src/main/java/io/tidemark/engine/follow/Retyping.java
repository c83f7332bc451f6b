package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;

/** A change of a column's type that is no widening. Only a replacement makes one, and earlier values may not survive it. */
final class Retyping {
    private Retyping() {}

    static boolean between(Schema before, SourceHead now) {
        return before.columns().stream()
                .anyMatch(old -> now.schema().columns().stream()
                        .anyMatch(column -> column.id() == old.id()
                                && !keepsValues(old.type(), column.type())
                                && !now.widens(old.type(), column.type())));
    }

    private static boolean keepsValues(Type from, Type to) {
        return from.equals(to)
                || (from.nested() && to.nested())
                || (from == Type.Primitive.INT && to == Type.Primitive.LONG)
                || (from == Type.Primitive.FLOAT && to == Type.Primitive.DOUBLE)
                || (from instanceof Type.Decimal narrow
                        && to instanceof Type.Decimal wide
                        && narrow.scale() == wide.scale()
                        && narrow.precision() <= wide.precision());
    }
}
