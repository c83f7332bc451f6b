package io.tidemark.format.part;

import io.tidemark.format.schema.Column;
import java.util.Collection;

/** A part on its way into a table, with what its rows leave out. */
public record OfferedPart(Part part, Omissions omissions) {
    public static OfferedPart lacking(Part part, Collection<Column> fields) {
        Omissions omissions = new Omissions();
        omissions.addToAllRows(fields);
        return new OfferedPart(part, omissions);
    }
}
