package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import io.tidemark.core.CacheKey;
import io.tidemark.core.Origin;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.page.PlainValues;
import io.tidemark.format.parquet.page.Window;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One chunk's share of a fetch, in the steps between which all the chunks' reads go out together. */
final class ColumnFetch {
    /** Below this, finding the page costs more than reading them all. */
    private static final int WHOLE_CHUNK_BYTES = 8 << 10;

    private static final int SCAN_WINDOW_BYTES = 4 << 20;

    private static final int FEW_ROWS_PER_PAGE = 8;

    /** A footer does not tell files apart: the same values in another order can have the same one. */
    private record IndexKey(Origin origin, long chunkStart) implements CacheKey {}

    private record DictionaryKey(Origin origin, long chunkStart) implements CacheKey {}

    private final OpenFile file;
    private final Chunk chunk;
    private final IndexKey key;
    private final Page page;
    private final Deque<RangeReads.Range> spans = new ArrayDeque<>();
    private RangeReads.@Nullable Range indexBytes;
    private RangeReads.@Nullable Range dictionaryBytes;
    private @Nullable PageIndex index;
    private @Nullable PlainValues dictionary;
    private @Nullable Cursor cursor;
    private int nextRow;
    private int spanEndRow;

    ColumnFetch(OpenFile file, Chunk chunk, Allowance memory) {
        this.page = new Page(memory);
        this.file = file;
        this.chunk = chunk;
        this.key = new IndexKey(file.origin(), chunk.start());
    }

    void requestIndex(RangeReads reads) {
        boolean tiny = chunk.length() <= WHOLE_CHUNK_BYTES && chunk.values() <= WHOLE_CHUNK_BYTES;
        index = tiny ? PageIndex.whole(chunk) : file.cache().ifPresent(key);
        if (index == null && chunk.indexLength() > 0) {
            indexBytes = reads.add(chunk.indexStart(), chunk.indexStart() + chunk.indexLength());
        }
    }

    boolean needsScan() {
        return index == null && indexBytes == null;
    }

    PageIndex index() {
        if (index == null) {
            index = file.cache().get(key, this::loadIndex, PageIndex::sizeInBytes);
        }
        return index;
    }

    void requestPages(int[] rows, RangeReads reads) {
        PageIndex pages = index();
        if (pages.starts()[0] > chunk.start()) {
            dictionary = file.cache().ifPresent(dictionaryKey());
            dictionaryBytes = dictionary == null ? reads.add(chunk.start(), pages.starts()[0]) : null;
        }
        page.expectFewReads(
                chunk.leaf().maxRepetition() == 0 && rows.length <= FEW_ROWS_PER_PAGE * (pages.starts().length - 1));
        int endRow = 0;
        for (int row : rows) {
            if (row >= endRow) {
                int span = pages.spanOf(row);
                spans.add(reads.add(pages.starts()[span], pages.starts()[span + 1]));
                endRow = pages.firstRows()[span + 1];
            }
        }
    }

    /** A cursor at the next of the requested rows, which the caller then reads. */
    Cursor seek(int row) {
        if (cursor == null || row >= spanEndRow) {
            PageIndex pages = index();
            int span = pages.spanOf(row);
            nextRow = pages.firstRows()[span];
            spanEndRow = pages.firstRows()[span + 1];
            Window window = new Window(
                    file.stored(),
                    pages.starts()[span],
                    pages.starts()[span + 1],
                    spans.remove().bytes());
            cursor = new Cursor(new PageStream(chunk, window, nextRow, dictionary(), page));
        }
        cursor.skipRows(row - nextRow);
        nextRow = row + 1;
        return cursor;
    }

    private DictionaryKey dictionaryKey() {
        return new DictionaryKey(file.origin(), chunk.start());
    }

    private PageIndex loadIndex() {
        return indexBytes == null
                ? PageIndex.scan(file.stored(), chunk, SCAN_WINDOW_BYTES)
                : PageIndex.decode(file.stored(), chunk, indexBytes.bytes());
    }

    private @Nullable PlainValues dictionary() {
        if (dictionary == null && dictionaryBytes != null) {
            Window window = new Window(file.stored(), chunk.start(), index().starts()[0], dictionaryBytes.bytes());
            PageStream stream = new PageStream(chunk, window, 0, null, page);
            if (stream.next()) {
                throw stream.damaged("its offset index leaves out a page", null);
            }
            PlainValues read = stream.dictionary();
            dictionaryBytes = null;
            dictionary = read == null ? null : file.cache().get(dictionaryKey(), () -> read, PlainValues::sizeInBytes);
        }
        return dictionary;
    }
}
