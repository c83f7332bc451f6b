package io.tidemark.format.part;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HighWater;
import io.tidemark.core.Lookahead;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes any input in bounded memory, as one part or as several in a row. Their tokens are joined into one, so that
 * whoever uploaded the rows commits them together.
 */
public final class PartSeries {
    private static final String SEPARATOR = "+";
    private static final int MAX_PARTS = 256;
    /** What sorting one entry takes, apart from its key. */
    private static final int BYTES_PER_ENTRY = 48;
    /** A value is copied as UTF-8, into a page, into a dictionary and into the file's bounds. */
    private static final int COPIES_OF_A_ROW = 6;

    private final TableSpec table;
    private final PartKind kind;
    private final Iterator<Object[]> rows;
    private final long partBytes;
    private final HighWater partMemory;
    private final HighWater rowMemory;

    /** The positions of each key's columns: the record key's and each index's. */
    private final List<int[]> keys = new ArrayList<>();

    private int rowCount;

    /** @param partBytes a part ends when writing it takes about this much memory */
    public PartSeries(TableSpec table, PartKind kind, Iterator<Object[]> rows, Allowance memory, long partBytes) {
        this.table = table;
        this.kind = kind;
        this.rows = rows;
        this.partBytes = partBytes;
        this.partMemory = new HighWater(memory);
        this.rowMemory = new HighWater(memory);
        List<Integer> ids =
                kind.columns(table.schema()).stream().map(Column::id).toList();
        Stream.concat(
                        Stream.of(table.schema().keyColumns()),
                        table.indexes().stream()
                                .filter(index -> kind == PartKind.ROWS)
                                .map(index -> Stream.concat(index.terms().fields().stream(), index.carried().stream())
                                        .toList()))
                .filter(columns -> !columns.isEmpty())
                .forEach(columns -> keys.add(columns.stream()
                        .mapToInt(column -> ids.indexOf(column.rootId()))
                        .toArray()));
    }

    /** The tokens of the single parts, in order. */
    public static List<String> split(List<String> tokens) {
        return tokens.stream()
                .flatMap(token -> Stream.of(token.split(Pattern.quote(SEPARATOR), -1)))
                .toList();
    }

    public String write(PartWriter writer, Omissions omissions) {
        List<String> tokens = new ArrayList<>();
        do {
            if (tokens.size() == MAX_PARTS) {
                throw ErrorCode.TOO_LARGE.error("Cannot write an upload whose rows and index entries take over "
                        + ((MAX_PARTS * partBytes) >> 20) + " MiB. Split its rows over several parts.");
            }
            tokens.add(writer.write(table, kind, nextPart(), omissions, rowCount));
        } while (rows.hasNext());
        return String.join(SEPARATOR, tokens);
    }

    private Iterator<Object[]> nextPart() {
        return new Lookahead<>() {
            private long bytes;

            @Override
            protected Object @Nullable [] read() {
                if (bytes >= partBytes || !rows.hasNext()) {
                    return null;
                }
                Object[] row = rows.next();
                long size = memoryFor(row);
                bytes += size;
                rowCount++;
                rowMemory.reach(COPIES_OF_A_ROW * size);
                partMemory.reach(bytes);
                return row;
            }
        };
    }

    private long memoryFor(Object[] row) {
        long bytes = RowSize.of(row);
        for (int[] key : keys) {
            bytes += BYTES_PER_ENTRY;
            for (int position : key) {
                bytes += RowSize.ofValue(row[position]);
            }
        }
        return bytes;
    }
}
