package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.CoveringKeys;
import io.tidemark.format.key.ElementKeys;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyFilter;
import io.tidemark.format.key.KeySplitter;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.parquet.value.Conversion;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys of all the rows of a file, in order, a batch at a time. A row with a long list takes several batches. */
public final class KeyScan {
    // Small enough that a batch is still in the processor's cache when its consumer reads it.
    private static final int BATCH_ROWS = 4096;
    private static final int BATCH_BYTES = 1 << 20;

    private static final int BYTES_PER_ENTRY = 16;
    /** Each element has a copy of the row's other terms and included values, so a small row could fill a store. */
    private static final long MOST_ROW_BYTES = 4L << 30;

    private final String location;
    private final GroupScan groups;
    private final List<KeyColumn> columns = new ArrayList<>();
    private final int keyColumns;
    private final KeyBuffer joined;
    private final KeyBuffer joinedCarried;
    private final CoveringKeys covering;
    private final @Nullable ElementKeys elements;
    private final @Nullable KeySplitter splitter;
    private final Scheduler scheduler;
    private long preloadedBytes;
    private boolean leavesGaps;

    /** Until it runs, what it has read is within the budget of whoever reads ahead. */
    private Allowance account = bytes -> preloadedBytes += bytes;

    private @Nullable Allowance callers;
    private @Nullable KeyFilter sought;

    /** @param keyColumns how many of the columns make the key. With more, it gives {@link CoveringKeys}. */
    public KeyScan(
            OpenFile file,
            Projection projection,
            List<Column> projected,
            int keyColumns,
            Map<Integer, String> mapKeys,
            Map<Integer, List<TextFunction>> functions) {
        this.location = file.stored().location();
        this.scheduler = file.scheduler();
        Allowance counted = bytes -> account.take(bytes);
        Allowance memory = new HeapLimit("the keys", location).on(counted);
        this.joined = new KeyBuffer(memory);
        this.joinedCarried = new KeyBuffer(memory);
        this.covering = new CoveringKeys(memory);
        this.splitter = KeySplitter.of(functions, keyColumns);
        this.elements = splitter != null || projected.stream().anyMatch(Column::inList)
                ? new ElementKeys(projected, joined, memory)
                : null;
        this.keyColumns = keyColumns;
        this.groups =
                new GroupScan(file, projection, file.stored().limitOfPages().on(counted)).reusingDictionaries();
        for (int i = 0; i < projected.size(); i++) {
            columns.add(new KeyColumn(
                    projected.get(i),
                    mapKeys.get(i),
                    functions.getOrDefault(i, List.of()),
                    projection.reader(i),
                    i == keyColumns - 1 || i == projected.size() - 1,
                    i < keyColumns ? () -> new KeyBuffer(memory) : () -> KeyBuffer.keepingSignedZeros(memory)));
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

    /** Its memory is asked of that allowance, in place of a room of its own. */
    public KeyScan countedIn(Allowance allowance) {
        callers = allowance;
        return this;
    }

    /**
     * For a search, which then takes a list of any length. It may leave out the elements whose keys fail the test, and give a
     * row's key more than once.
     */
    public KeyScan seeking(KeyFilter test) {
        sought = test;
        return this;
    }

    /** Its keys only tell which rows a search may need: see {@link Conversion#rounding}. */
    public KeyScan rounding() {
        columns.forEach(KeyColumn::round);
        return this;
    }

    /** For a consumer that heeds {@link KeyBatch#gap}, which spares a copy of most text. */
    public KeyScan leavingGaps() {
        leavesGaps = elements == null && columns.size() == 1;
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
        try (ReadRoom own = ReadRoom.ofReader(scheduler)) {
            account = callers == null ? own : callers;
            account.take(preloadedBytes);
            read(from, to, consumer);
        }
    }

    private void read(int from, int to, Consumer<KeyBatch> consumer) {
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
                encode(position - group.rows() + end - left, rows, consumer);
                left -= rows;
            }
        }
        groups.release();
    }

    private void encode(int position, int rows, Consumer<KeyBatch> consumer) {
        KeyBatch inPlace = leavesGaps ? columns.get(0).takeInPlace(rows) : null;
        if (inPlace != null) {
            consumer.accept(inPlace);
            return;
        }
        List<KeyColumn> carried = columns.subList(keyColumns, columns.size());
        if (elements != null) {
            joinElements(
                    position, rows, carried.isEmpty() ? null : join(carried, rows, joinedCarried), elements, consumer);
            return;
        }
        KeyBatch keys = join(columns.subList(0, keyColumns), rows, joined);
        consumer.accept(carried.isEmpty() ? keys : covering.join(keys, encodeEach(carried, rows)));
    }

    private KeyBatch withCarried(KeyBatch keys, @Nullable KeyBatch carried, int firstRow) {
        return carried == null ? keys : covering.join(keys, carried, firstRow);
    }

    private void joinElements(
            int position, int rows, @Nullable KeyBatch carried, ElementKeys target, Consumer<KeyBatch> consumer) {
        KeyColumn[] parts = columns.subList(0, keyColumns).toArray(KeyColumn[]::new);
        KeyColumn list = Stream.of(parts).filter(KeyColumn::inList).findFirst().orElse(null);
        Stream.of(parts).forEach(part -> part.encode(rows));
        KeyFilter wanted = sought == null ? KeyFilter.ANY : sought;
        int firstRow = 0;
        // Discarded keys count too, so that the consumer hears of all work.
        long madeBytes = 0;
        for (int row = 0; row < rows; row++) {
            int carriedBytes = carried == null ? 0 : carried.offsets()[row + 1] - carried.offsets()[row];
            long rowBytes = 0;
            boolean more = hasElement(parts, list, row);
            for (boolean standIn = !more && target.keyForEveryRow(); more || standIn; standIn = false) {
                for (boolean put = putFirst(parts, row, more);
                        put;
                        put = splitter != null && splitter.putNext(joined)) {
                    long keyBytes = (long) BYTES_PER_ENTRY
                            + joined.sizeInBytes()
                            - joined.batch().offsets()[joined.count()];
                    madeBytes += keyBytes;
                    if (target.endKey(wanted)) {
                        madeBytes += carriedBytes;
                        rowBytes += keyBytes + carriedBytes;
                    }
                    if (madeBytes >= BATCH_BYTES) {
                        checkRow(position + row, rowBytes);
                        give(target, carried, firstRow, consumer);
                        firstRow = row;
                        madeBytes = 0;
                    }
                }
                more = hasElement(parts, list, row);
            }
            target.endRow();
        }
        give(target, carried, firstRow, consumer);
    }

    /** Puts the key of a row's next element, or of its first word or trigram. Returns false if it has none of those. */
    private boolean putFirst(KeyColumn[] parts, int row, boolean ofElement) {
        for (int i = 0; i < parts.length; i++) {
            parts[i].put(row, ofElement, joined);
            if (splitter != null) {
                splitter.afterTerm(i, joined);
            }
        }
        if (splitter == null) {
            return true;
        }
        splitter.take(joined);
        return splitter.putNext(joined);
    }

    private static boolean hasElement(KeyColumn[] parts, @Nullable KeyColumn list, int row) {
        boolean has = list != null && list.hasElement(row);
        for (KeyColumn part : parts) {
            part.requireElement(row, has);
        }
        return has;
    }

    private void give(ElementKeys keys, @Nullable KeyBatch carried, int firstRow, Consumer<KeyBatch> consumer) {
        consumer.accept(withCarried(keys.batch(), carried, firstRow));
        if (sought != null) {
            keys.forgetRow();
        }
        keys.clear();
    }

    private void checkRow(int position, long bytes) {
        if (sought == null && bytes > MOST_ROW_BYTES) {
            throw new NoRoomException(
                    ErrorCode.TOO_LARGE,
                    "Cannot index row " + position + " of " + location + ": the entries of its list take over "
                            + (MOST_ROW_BYTES >> 30)
                            + " GiB. Delete the row and purge the table, or index fewer columns beside the list.",
                    location);
        }
    }

    private static List<KeyBatch> encodeEach(List<KeyColumn> parts, int rows) {
        return parts.stream().map(column -> column.encode(rows).batch()).toList();
    }

    private static KeyBatch join(List<KeyColumn> parts, int rows, KeyBuffer target) {
        if (parts.size() == 1) {
            return parts.get(0).encode(rows).batch();
        }
        target.join(encodeEach(parts, rows));
        return target.batch();
    }
}
