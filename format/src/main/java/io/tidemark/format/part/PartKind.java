package io.tidemark.format.part;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.List;

/** What a part holds. */
public enum PartKind {
    ROWS,
    DELETES;

    /** The columns of this kind's input: all of them, or the record key's. */
    public List<Column> columns(Schema schema) {
        if (this == ROWS) {
            return schema.columns();
        }
        if (!schema.keyed()) {
            throw ErrorCode.INVALID.error("Cannot delete rows from a table that has no record key");
        }
        return schema.keyColumns();
    }
}
