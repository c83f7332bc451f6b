package io.tidemark.format.run;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.List;
import java.util.stream.Stream;

/**
 * What each entry of a covering index carries.
 *
 * @param asked the ids of the columns that its owner chose
 * @param carried those, and the ones that an entry needs to stand in for its row
 */
public record Included(List<Integer> asked, List<Column> carried) {
    /**
     * The record key tells whether a row is live. It comes first, so that entries differ early, which spares the sort a
     * pass for each further column. An indexed float is carried again, since keys do not tell -0 from 0.
     */
    public static Included of(List<Column> indexed, List<Column> asked, List<Column> recordKey) {
        List<Column> carried = Stream.of(
                        recordKey.stream().filter(column -> !indexed.contains(column)),
                        asked.stream(),
                        indexed.stream().filter(Included::hasSignedZero))
                .flatMap(columns -> columns)
                .distinct()
                .toList();
        return new Included(asked.stream().map(Column::id).toList(), carried);
    }

    public List<Column> askedColumns() {
        return asked.stream()
                .flatMap(id -> carried.stream().filter(column -> column.id() == id))
                .toList();
    }

    static boolean hasSignedZero(Column column) {
        return column.type() == Type.Primitive.DOUBLE || column.type() == Type.Primitive.FLOAT;
    }
}
