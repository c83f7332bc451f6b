package io.tidemark.format.text;

import java.io.OutputStream;
import java.util.List;

/** An output whose later rows can be encoded apart from it. */
interface TextOutput extends RowOutput {
    /** Writes rows as they stand after an earlier one. Safe to call from any thread. */
    void writeLater(List<Object[]> rows, OutputStream target);
}
