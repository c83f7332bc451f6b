package io.tidemark.format.parquet.read;

import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.ElementKeys;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The keys of all the rows of a file, in order, a batch at a time. */
public final class KeyScan {
    // Small enough that a batch is still in the processor's cache when its consumer reads it.
    private static final int BATCH_ROWS = 4096;
    private static final int BATCH_BYTES = 1 << 20;

    private final GroupScan groups;
    private final List<KeyColumn> columns = new ArrayList<>();
    private final int keyColumns;
    private final KeyBuffer joined = new KeyBuffer();
    private final KeyBuffer joinedCarried = new KeyBuffer();
    private final CoveringKeys covering = new CoveringKeys();
    private final @Nullable ElementKeys elements;

    /** @param keyColumns how many of the columns make the key. With more, it gives {@link CoveringKeys}. */
    public KeyScan(
            OpenFile file,
            Projection projection,
            List<Column> projected,
            int keyColumns,
            Map<Integer, List<TextFunction>> functions) {
        this.elements = projected.stream().anyMatch(Column::inList) ? new ElementKeys(projected, joined) : null;
        this.keyColumns = keyColumns;
        this.groups = new GroupScan(file, projection, file.stored().heapRoom());
        for (int i = 0; i < projected.size(); i++) {
            columns.add(new KeyColumn(
                    projected.get(i),
                    functions.getOrDefault(i, List.of()),
                    projection.reader(i),
                    i == keyColumns - 1 || i == projected.size() - 1,
                    i < keyColumns ? KeyBuffer::new : KeyBuffer::keepingSignedZeros));
        }
    }

    /** For a file whose values nobody has checked. Only nodes of the level that has such files know the mark. */
    public KeyScan markingUnreadable(List<Column> carried) {
        for (int i = 0; i < carried.size(); i++) {
            if (KeyBuffer.hasFixedWidth(carried.get(i).type())) {
                columns.get(keyColumns + i).markUnreadable();
            }
        }
        return this;
    }

    /** Reads the stored bytes now, if they are this few, so that {@link #run} need not wait for the store. */
    public KeyScan preload(long maxBytes) {
        groups.preload(maxBytes);
        return this;
    }

    /** Where the key columns lie in the file. */
    public List<Slice> storedRanges() {
        return groups.storedRanges();
    }

    /** The size of the key columns in the file. */
    public long storedBytes() {
        return groups.storedBytes();
    }

    public void run(Consumer<KeyBatch> consumer) {
        run(0, Integer.MAX_VALUE, consumer);
    }

    /** Gives each key with its row's position. */
    public void forEach(KeyVisitor visitor) {
        int[] rowsBefore = {0};
        run(keys -> {
            keys.forEach(rowsBefore[0], visitor);
            rowsBefore[0] += keys.rows();
        });
    }

    /** Gives only the rows from one position up to another, and decodes only the pages that hold them. */
    public void run(int from, int to, Consumer<KeyBatch> consumer) {
        for (int position = groups.keepTo(from, to); groups.hasNext(); ) {
            GroupScan.OpenGroup group = groups.next();
            int first = Math.max(0, from - position);
            int end = Math.min(group.rows(), to - position);
            position += group.rows();
            if (end - first < group.rows()) {
                groups.checkRowsOfPages(group);
            }
            columns.forEach(column -> column.start(group, first));
            for (int left = end - first; left > 0; ) {
                int rows = Math.min(left, BATCH_ROWS);
                for (KeyColumn column : columns) {
                    rows = Math.min(rows, column.available(BATCH_BYTES));
                }
                consumer.accept(encode(rows));
                left -= rows;
            }
        }
        groups.release();
    }

    private KeyBatch encode(int rows) {
        List<KeyColumn> parts = columns.subList(0, keyColumns);
        KeyBatch keys = elements == null ? join(parts, rows, joined) : joinElements(parts, rows, elements);
        return keyColumns == columns.size()
                ? keys
                : covering.join(keys, join(columns.subList(keyColumns, columns.size()), rows, joinedCarried));
    }

    private KeyBatch joinElements(List<KeyColumn> parts, int rows, ElementKeys target) {
        List<KeyBatch> encoded =
                parts.stream().map(part -> part.encode(rows).batch()).toList();
        KeyColumn list = parts.stream().filter(KeyColumn::inList).findFirst().orElseThrow();
        parts.forEach(part -> part.requireElementsOf(list, rows));
        target.clear();
        for (int next = 0; next < rows; next++) {
            int row = next;
            target.addRow(list.elementsIn(row), element -> {
                for (int i = 0; i < encoded.size(); i++) {
                    parts.get(i).put(encoded.get(i), row, element, joined);
                }
            });
        }
        return target.batch();
    }

    private static KeyBatch join(List<KeyColumn> parts, int rows, KeyBuffer target) {
        if (parts.size() == 1) {
            return parts.get(0).encode(rows).batch();
        }
        target.join(parts.stream().map(column -> column.encode(rows)).toArray(KeyBuffer[]::new));
        return target.batch();
    }
}
