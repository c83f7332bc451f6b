package io.tidemark.format.part;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** What a part holds. */
public enum PartKind {
    ROWS,
    /** Keys, whose rows go whatever they hold. */
    DELETES,
    /** Keys, each followed by a value of {@code latest_by}, unless its {@link Omissions} say otherwise. */
    RANKED_DELETES,
    /** Rows whose {@link Omissions} name the columns that keep their values. */
    UPDATES;

    /** The deletes that a table's input may hold. */
    public static PartKind deletesOf(Schema schema) {
        return schema.ranked() ? RANKED_DELETES : DELETES;
    }

    public boolean deletes() {
        return this == DELETES || this == RANKED_DELETES;
    }

    /** What an upload calls it. */
    public String word() {
        return deletes() ? "deletes" : name().toLowerCase(Locale.ROOT);
    }

    /** The columns of this kind's input. */
    public List<Column> columns(Schema schema) {
        if (this != ROWS && !schema.keyed()) {
            throw ErrorCode.INVALID.error("Cannot " + (deletes() ? "delete rows from" : "update rows of")
                    + " a table that has no record key");
        }
        if (this == RANKED_DELETES && !schema.ranked()) {
            throw ErrorCode.INVALID.error("Cannot delete up to a value: the table has no latest_by column");
        }
        return switch (this) {
            case ROWS -> schema.columns();
            case DELETES -> schema.keyColumns();
            case RANKED_DELETES ->
                Stream.concat(schema.keyColumns().stream(), Stream.of(optional(schema.rankColumn())))
                        .toList();
            case UPDATES ->
                schema.columns().stream()
                        .map(column -> schema.key().contains(column.id()) ? column : optional(column))
                        .toList();
        };
    }

    private static Column optional(Column column) {
        return column.asOptional(column.type());
    }
}
