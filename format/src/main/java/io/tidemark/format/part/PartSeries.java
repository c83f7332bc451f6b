package io.tidemark.format.part;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HighWater;
import io.tidemark.core.Lookahead;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RowSize;
import io.tidemark.format.schema.Types;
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
    static final String SEPARATOR = "+";
    private static final int MAX_PARTS = 256;

    /** Dealing an upload's rows out by partition may add so many. Its further rows stay mixed. */
    static final int PARTS_FOR_PARTITIONS = 1024;
    /** Lists can multiply a small upload into any number of parts, so the later ones leave such indexes to the workers. */
    private static final int PARTS_WITH_ENTRIES_OF_LISTS = 32;

    /** A value is copied as UTF-8, into a page, into a dictionary and into the file's bounds. */
    private static final int COPIES_OF_A_ROW = 6;

    /** What a file's writer and its footer take for each stored column, however few rows it has. */
    private static final int BYTES_PER_FIELD = 3 << 10;

    private TableSpec table;
    private final PartKind kind;
    private final Iterator<Object[]> rows;
    private final long partBytes;
    private final HighWater partMemory;
    private final HighWater rowMemory;

    /** The record key's and each index's. */
    private List<EntrySize> keys;

    private int rowCount;

    /** @param partBytes a part ends when writing it takes about this much memory */
    public PartSeries(TableSpec table, PartKind kind, Iterator<Object[]> rows, Allowance memory, long partBytes) {
        this.table = table;
        this.kind = kind;
        this.rows = rows;
        this.partBytes = partBytes;
        this.partMemory = new HighWater(memory);
        this.rowMemory = new HighWater(memory);
        this.keys = keysOf(table, kind);
        memory.take(BYTES_PER_FIELD * fieldsIn(kind.columns(table.schema())));
    }

    private static long fieldsIn(List<Column> columns) {
        return columns.stream()
                .mapToLong(column -> column.type().nested() ? fieldsIn(Types.children(column.type())) : 1)
                .sum();
    }

    private static List<EntrySize> keysOf(TableSpec table, PartKind kind) {
        List<Column> input = kind.columns(table.schema());
        List<EntrySize> keys = new ArrayList<>();
        if (table.schema().keyed()) {
            keys.add(new EntrySize(input, table.schema().keyColumns()));
        }
        if (kind == PartKind.ROWS) {
            table.indexes().forEach(index -> keys.add(new EntrySize(input, index)));
        }
        return keys;
    }

    /** The tokens of the single parts, in order. */
    public static List<String> split(List<String> tokens) {
        List<String> single = new ArrayList<>();
        for (String token : tokens) {
            String[] pieces = token.split(Pattern.quote(SEPARATOR), MAX_PARTS + PARTS_FOR_PARTITIONS);
            // A short piece takes many times its length in memory, so a bad one ends the splitting.
            if (pieces.length > 1) {
                Stream.of(pieces).forEach(PartToken::parse);
            }
            single.addAll(List.of(pieces));
        }
        return single;
    }

    public String write(PartWriter writer, Omissions omissions) {
        List<String> tokens = new ArrayList<>();
        int steps = 0;
        do {
            if (steps == MAX_PARTS) {
                throw ErrorCode.TOO_LARGE.error("Cannot write an upload whose rows and index entries take over "
                        + ((MAX_PARTS * partBytes) >> 20) + " MiB. Split its rows over several parts.");
            }
            if (steps == PARTS_WITH_ENTRIES_OF_LISTS) {
                table = table.withoutIndexesOnLists();
                keys = keysOf(table, kind);
            }
            int spareParts = PARTS_FOR_PARTITIONS + steps - tokens.size();
            tokens.addAll(writer.write(table, kind, nextPart(), omissions, rowCount, spareParts));
            steps++;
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
                long size = RowSize.of(row);
                long entries = entryBytesOf(row);
                bytes += size + entries;
                rowCount++;
                rowMemory.reach(COPIES_OF_A_ROW * size + entries);
                partMemory.reach(bytes);
                return row;
            }
        };
    }

    private long entryBytesOf(Object[] row) {
        long bytes = 0;
        for (EntrySize key : keys) {
            long ofKey = key.of(row);
            bytes += key.isLeftToWorkers(ofKey) ? 0 : ofKey;
        }
        return bytes;
    }
}
