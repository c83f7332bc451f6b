package io.tidemark.engine.lookup;

import io.tidemark.format.schema.Column;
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
            for (Column column : read) {
                if (column.id() == part.id()
                        && !Following.indexed(column).type().equals(part.type())) {
                    return false;
                }
            }
        }
        return SourceKey.same(key, state.deleteKey());
    }
}
