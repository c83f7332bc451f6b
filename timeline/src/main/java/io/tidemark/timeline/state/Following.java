package io.tidemark.timeline.state;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * How far a table has followed the Iceberg table that it mirrors.
 *
 * @param uuid tells the source from a later table of the same name
 * @param position the last snapshot followed; null before the first
 * @param provenances of the files in the latest instant, by id
 * @param problem why the last attempt to catch up failed, if it did
 */
public record Following(
        SourceName source,
        String uuid,
        @Nullable SourceSnapshot position,
        TreePMap<Long, Provenance> provenances,
        @Nullable String problem) {
    private static final int WIDEST_PRECISION = 38;

    public void checkSameSource(String foundUuid) {
        if (!foundUuid.equals(uuid)) {
            throw ErrorCode.INVALID.error(
                    source + " was dropped, and another table has its name. Drop this table and follow that one.");
        }
    }

    public Following withProblem(@Nullable String changed) {
        return new Following(source, uuid, position, provenances, changed);
    }

    /**
     * A column as a followed table's indexes hold it, so that its keys stay the same when the source widens it. A float
     * stays one, because a question about it must be rounded to a float.
     */
    public static Column indexed(Column column) {
        Type widest = column.type() instanceof Type.Decimal decimal
                ? new Type.Decimal(WIDEST_PRECISION, decimal.scale())
                : column.type() == Type.Primitive.INT ? Type.Primitive.LONG : column.type();
        return new Column(column.id(), column.name(), widest, false);
    }

    /** Throws {@code refused} if the table is a followed one. */
    public static void refuseWrite(TableState state) {
        if (state.following() instanceof Following following) {
            throw ErrorCode.REFUSED.error("Cannot change table '" + state.name() + "': it follows " + following.source
                    + ". Write to that table, in its own catalog.");
        }
    }
}
