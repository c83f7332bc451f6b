package io.tidemark.engine.lookup;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.SourceKey;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** A lookup that has the key by which a row may have been deleted spares its check a read of the file. */
final class RowKeys {
    private RowKeys() {}

    /** Whether values that were read as these columns give the table's deletes the key that they have. A source may have changed a type. */
    static boolean canBeOffered(TableState state, List<Column> key, List<Column> read) {
        if (state.following() == null) {
            return true;
        }
        for (Column part : key) {
            // The delete log remembers its key for longer than the source may keep that type.
            if (FieldPaths.withId(state.schema(), part.id())
                            .filter(now -> hasTypeOf(now, part))
                            .isEmpty()
                    || read.stream().anyMatch(column -> column.id() == part.id() && !hasTypeOf(column, part))) {
                return false;
            }
        }
        return SourceKey.same(key, state.deleteKey());
    }

    private static boolean hasTypeOf(Column column, Column part) {
        return Following.indexed(column).type().equals(part.type());
    }
}
