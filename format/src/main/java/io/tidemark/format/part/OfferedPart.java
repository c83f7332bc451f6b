package io.tidemark.format.part;

import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.Positions;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part on its way into a table, with what its rows leave out.
 *
 * @param updates its rows hold only the columns that they set
 * @param ranked set on a table with {@code latest_by}, unless it is empty
 * @param ignored the writes that are known to come after a newer one of their key
 * @param coarse for deletes, the ids of the columns that have {@link CoarseNumbers}
 */
public record OfferedPart(
        Part part,
        Omissions omissions,
        boolean updates,
        @Nullable RankedKeys ranked,
        Positions ignored,
        List<Integer> coarse) {
    public OfferedPart(Part part, Omissions omissions) {
        this(part, omissions, false, null, Positions.NONE, List.of());
    }

    public static OfferedPart lacking(Part part, Collection<Column> fields) {
        Omissions omissions = new Omissions();
        omissions.addToAllRows(fields);
        return new OfferedPart(part, omissions);
    }

    public OfferedPart with(RankedKeys keys) {
        return new OfferedPart(part, omissions, updates, keys, ignored, coarse);
    }

    public OfferedPart ignoring(Positions late) {
        return new OfferedPart(part, omissions, updates, ranked, late, coarse);
    }
}
