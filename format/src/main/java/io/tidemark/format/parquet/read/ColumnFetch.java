package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import io.tidemark.core.CacheKey;
import io.tidemark.core.Origin;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.page.LongPage;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.parquet.page.PageMap;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.page.Pages;
import io.tidemark.format.parquet.page.PlainValues;
import io.tidemark.format.parquet.page.Window;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One chunk's share of a fetch, in the steps between which all the chunks' reads go out together. */
final class ColumnFetch implements FetchedColumn {
    /** Below this, finding the page costs more than reading them all. */
    private static final int WHOLE_CHUNK_BYTES = 8 << 10;

    private static final int FEW_ROWS_PER_PAGE = 8;

    /** A footer does not tell files apart: the same values in another order can have the same one. */
    private record IndexKey(Origin origin, long chunkStart) implements CacheKey {}

    record DictionaryKey(Origin origin, long chunkStart) implements CacheKey {}

    private record MapKey(Origin origin, long pageStart) implements CacheKey {}

    /** A span of the page index that has wanted rows. */
    private static final class Span {
        final LongPage.Extent extent;
        final int firstRow;
        List<RangeReads.Range> reads = List.of();
        /** Whether the first read begins at the span's start. */
        boolean readFromStart = true;

        @Nullable
        LongPage longPage;

        @Nullable
        Pages picked;

        Span(PageIndex pages, int number) {
            firstRow = pages.firstRows()[number];
            extent = new LongPage.Extent(
                    pages.starts()[number], pages.starts()[number + 1], pages.firstRows()[number + 1] - firstRow);
        }

        int endRow() {
            return firstRow + extent.rows();
        }
    }

    private final OpenFile file;
    private final Chunk chunk;
    private final Allowance memory;
    private final IndexKey key;
    private final Page page;
    private final Deque<Span> spans = new ArrayDeque<>();
    private RangeReads.@Nullable Range indexBytes;
    private RangeReads.@Nullable Range dictionaryBytes;
    private @Nullable PageIndex index;
    private @Nullable PlainValues dictionary;
    private @Nullable Cursor cursor;
    private @Nullable PageStream unchecked;
    private boolean dictionaryRequested;
    private boolean hasOnlyWantedRows;
    private int nextRow;
    private int spanEndRow;

    ColumnFetch(OpenFile file, Chunk chunk, Allowance memory) {
        this.page = new Page(memory);
        this.file = file;
        this.chunk = chunk;
        this.memory = memory;
        this.key = new IndexKey(file.origin(), chunk.start());
    }

    void requestIndex(RangeReads reads) {
        index = isTiny() ? PageIndex.whole(chunk) : file.cache().ifPresent(key);
        if (index == null && chunk.indexLength() > 0) {
            indexBytes = reads.add(chunk.indexStart(), chunk.indexStart() + chunk.indexLength());
        }
    }

    private boolean isTiny() {
        return chunk.length() <= WHOLE_CHUNK_BYTES && chunk.values() <= WHOLE_CHUNK_BYTES;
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
        page.expectFewReads(
                chunk.leaf().maxRepetition() == 0 && rows.length <= FEW_ROWS_PER_PAGE * (pages.starts().length - 1));
        for (int first = 0, next = 0; first < rows.length; first = next) {
            Span span = new Span(pages, pages.spanOf(rows[first]));
            while (next < rows.length && rows[next] < span.endRow()) {
                next++;
            }
            request(span, rows, first, next, reads);
            spans.add(span);
        }
    }

    /** Whether {@link #pickFromLongPages} is worth a thread of its own. */
    boolean explores() {
        return spans.stream().anyMatch(span -> span.longPage != null && span.longPage.explores());
    }

    ColumnFetch pickFromLongPages() {
        spans.forEach(this::pick);
        return this;
    }

    @Override
    public Cursor seek(int row) {
        if (cursor == null || row >= spanEndRow) {
            checkSpan();
            Span span = spans.remove();
            pick(span);
            nextRow = span.firstRow;
            spanEndRow = span.endRow();
            hasOnlyWantedRows = span.picked != null;
            cursor = new Cursor(span.picked != null ? span.picked : whole(span));
        }
        cursor.skipRows(hasOnlyWantedRows ? 0 : row - nextRow);
        nextRow = row + 1;
        return cursor;
    }

    /** No checksum covers an offset index, so the rows read from a span count only once it has the stated number. */
    @Override
    public void checkSpan() {
        if (unchecked != null) {
            unchecked.requireEndAt(spanEndRow);
            unchecked = null;
        }
    }

    private void request(Span span, int[] rows, int from, int to, RangeReads reads) {
        LongPage.Extent extent = span.extent;
        boolean mayBeLong = LongPage.mayBe(chunk, extent.end() - extent.start());
        PageMap map = mayBeLong ? file.cache().ifPresent(mapKey(span)) : null;
        if (!mayBeLong || (map != null && map.unsuited())) {
            requestDictionary(reads);
            span.reads = List.of(reads.add(extent.start(), extent.end()));
            return;
        }
        if (map == null && chunk.indexLength() > 0) {
            // Finding out later that the page needs it would add a third round to a fetch of two.
            requestDictionary(reads);
        }
        int[] wanted = Arrays.stream(rows, from, to)
                .map(row -> row - span.firstRow)
                .distinct()
                .toArray();
        span.longPage = new LongPage(file.stored(), chunk, extent, wanted, map);
        span.readFromStart = map == null;
        span.reads = span.longPage.firstReads().stream()
                .map(slice -> reads.add(slice.offset(), slice.offset() + slice.length()))
                .toList();
    }

    private void pick(Span span) {
        LongPage longPage = span.longPage;
        if (longPage == null) {
            return;
        }
        span.longPage = null;
        span.picked =
                longPage.pick(span.reads.stream().map(RangeReads.Range::bytes).toList(), memory);
        PageMap map = longPage.learnt();
        if (map != null) {
            file.cache().put(mapKey(span), map, map.sizeInBytes());
        }
    }

    private Pages whole(Span span) {
        ByteBuffer first = span.readFromStart ? span.reads.get(0).bytes() : ByteBuffer.allocate(0);
        Window window = new Window(file.stored(), span.extent.start(), span.extent.end(), first);
        PageStream before = beforeFirstPage();
        if (before != null) {
            while (before.skip() >= 0) {}
            if (before.rowsSeen() > 0) {
                throw before.damaged("its offset index leaves out a page", null);
            }
        }
        PageStream pages =
                new PageStream(chunk, window, span.firstRow, null, page).withDictionaryFrom(this::dictionary);
        // Any other index comes from a scan, which has counted the rows.
        unchecked = (chunk.indexLength() > 0 || isTiny()) && chunk.seal() == null ? pages : null;
        return pages;
    }

    private void requestDictionary(RangeReads reads) {
        long firstPage = index().starts()[0];
        if (!dictionaryRequested && firstPage > chunk.start()) {
            dictionary = file.cache().ifPresent(dictionaryKey());
            dictionaryBytes = dictionary == null ? reads.add(chunk.start(), firstPage) : null;
        }
        dictionaryRequested = true;
    }

    private MapKey mapKey(Span span) {
        return new MapKey(file.origin(), span.extent.start());
    }

    private DictionaryKey dictionaryKey() {
        return new DictionaryKey(file.origin(), chunk.start());
    }

    private PageIndex loadIndex() {
        return indexBytes == null
                ? file.stored().withRoomForPages(file.scheduler(), pages -> PageIndex.scan(file.stored(), chunk, pages))
                : PageIndex.decode(file.stored(), chunk, indexBytes.bytes());
    }

    /** Null if nothing lies there, or the dictionary is decoded already. */
    private @Nullable PageStream beforeFirstPage() {
        if (!dictionaryRequested) {
            RangeReads late = new RangeReads(file);
            requestDictionary(late);
            late.readAsExcerpt();
        }
        if (dictionaryBytes == null) {
            return null;
        }
        Window window = new Window(file.stored(), chunk.start(), index().starts()[0], dictionaryBytes.bytes());
        return new PageStream(chunk, window, 0, null, page);
    }

    private @Nullable PlainValues dictionary() {
        PageStream stream = beforeFirstPage();
        if (stream != null) {
            stream.requireEndAt(0);
            PlainValues read = stream.dictionary();
            dictionaryBytes = null;
            dictionary = read == null ? null : file.cache().get(dictionaryKey(), () -> read, PlainValues::sizeInBytes);
        }
        return dictionary;
    }
}
