package io.tidemark.engine.plan;

import io.tidemark.format.schema.Column;
import java.util.List;

/** A condition on one flat column or struct's field, in the order of its index keys. The column is known by its id.
 * On a followed table, {@link OneOf} also takes the value of an index's term, such as {@code upper(x)} or {@code xs[]}.
 */
public sealed interface ColumnFilter extends Filter {
    Column column();

    record OneOf(Column column, List<Object> values) implements ColumnFilter {}

    record Prefix(Column column, String start) implements ColumnFilter {}

    record From(Column column, Object value, boolean inclusive) implements ColumnFilter {}

    record To(Column column, Object value, boolean inclusive) implements ColumnFilter {}

    record IsNull(Column column) implements ColumnFilter {}
}
