package io.tidemark.format.text;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;

/** Says where in a user's file a problem lies. */
final class InputErrors {

    private InputErrors() {}

    static TidemarkException atLine(long line, String problem) {
        return ErrorCode.INVALID.error("Cannot read line " + line + ": " + problem);
    }

    static TidemarkException inColumn(Column column, TidemarkException problem) {
        return problem.code().error("Column '" + column.name() + "': " + problem.getMessage(), problem);
    }
}
