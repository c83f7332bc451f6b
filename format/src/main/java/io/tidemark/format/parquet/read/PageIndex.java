package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.ThriftBytes;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.page.Window;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;

/**
 * Cuts a chunk into spans of pages that start at a row. Span {@code i} is the bytes {@code [starts[i], starts[i + 1])}
 * and the rows {@code [firstRows[i], firstRows[i + 1])}. Whatever lies before the first span is the dictionary.
 */
@SuppressWarnings("ArrayRecordComponent")
record PageIndex(long[] starts, int[] firstRows) {
    private static final int HEADER_READ_BYTES = 2 << 10;
    private static final int BULK_READ_BYTES = 1 << 20;

    /** One span, dictionary and all. */
    static PageIndex whole(Chunk chunk) {
        return new PageIndex(new long[] {chunk.start(), chunk.end()}, new int[] {0, chunk.rows()});
    }

    static PageIndex decode(StoredFile file, Chunk chunk, ByteBuffer offsetIndex) {
        try {
            OffsetIndex index = new OffsetIndex();
            ThriftBytes.decode(offsetIndex, index);
            return of(chunk, index.getPage_locations());
        } catch (IOException | RuntimeException e) {
            throw file.damaged(chunk.leaf(), "its offset index is damaged", e);
        }
    }

    /** For files with no offset index. It goes to the chunk's end, since only their sum vouches for the pages' rows. */
    static PageIndex scan(StoredFile file, Chunk chunk, Allowance memory) {
        Window window = new Window(file, chunk.start(), chunk.end(), ByteBuffer.allocate(0));
        PageStream pages = new PageStream(chunk, window, 0, null, new Page(memory));
        List<PageLocation> locations = walkToEnd(file, pages);
        if (locations.isEmpty() || locations.get(0).getFirst_row_index() != 0) {
            throw otherRows(pages);
        }
        return of(chunk, locations);
    }

    /** The pages that are left and start at a row. It throws unless they end at the chunk's last row. */
    static List<PageLocation> walkToEnd(StoredFile file, PageStream pages) {
        List<PageLocation> locations = pages.chunk().leaf().maxRepetition() == 0
                ? byHeaders(pages, file.store().distance().reads().maxGapBytes())
                : byLevels(pages);
        if (pages.rowsSeen() != pages.chunk().rows() || pages.hasPageLeftOver()) {
            throw otherRows(pages);
        }
        return locations;
    }

    private static DamagedObjectException otherRows(PageStream pages) {
        return pages.damaged("it has other rows than its footer says", null);
    }

    private static List<PageLocation> byHeaders(PageStream pages, int worthSkippingBytes) {
        List<PageLocation> locations = new ArrayList<>();
        pages.readInStepsOf(pages.chunk().length() <= worthSkippingBytes ? BULK_READ_BYTES : HEADER_READ_BYTES);
        for (int firstRow = 0, length; (length = pages.skip()) >= 0; firstRow = pages.rowsSeen()) {
            if (pages.rowsSeen() > firstRow) {
                locations.add(new PageLocation(pages.pageStart(), 0, firstRow));
                // Going by the mean, because a few pages of dictionary ids often come before large ones.
                long likelyLength = Math.max(
                        length,
                        pages.chunk().length()
                                * (pages.rowsSeen() - firstRow)
                                / pages.chunk().rows());
                pages.readInStepsOf(likelyLength <= worthSkippingBytes ? BULK_READ_BYTES : HEADER_READ_BYTES);
            }
        }
        return locations;
    }

    private static List<PageLocation> byLevels(PageStream pages) {
        List<PageLocation> locations = new ArrayList<>();
        pages.readInStepsOf(BULK_READ_BYTES);
        for (int firstRow = 0; pages.next(); firstRow = pages.rowsSeen()) {
            // Old writers let a row run on into the next page.
            if (pages.page().repetition(0) == 0) {
                locations.add(new PageLocation(pages.pageStart(), 0, firstRow));
            }
        }
        return locations;
    }

    int spanOf(int row) {
        int found = Arrays.binarySearch(firstRows, row);
        return found >= 0 ? found : -found - 2;
    }

    boolean hasSpan(long start, int firstRow, int endRow) {
        int span = spanOf(firstRow);
        return starts[span] == start && firstRows[span] == firstRow && firstRows[span + 1] == endRow;
    }

    long sizeInBytes() {
        return (long) starts.length * (Long.BYTES + Integer.BYTES);
    }

    private static PageIndex of(Chunk chunk, List<PageLocation> locations) {
        long[] starts = new long[locations.size() + 1];
        int[] firstRows = new int[starts.length];
        int spans = 0;
        for (PageLocation location : locations) {
            int firstRow = Math.toIntExact(location.getFirst_row_index());
            boolean ordered = spans == 0
                    ? firstRow == 0 && location.getOffset() >= chunk.start()
                    : firstRow >= firstRows[spans - 1] && location.getOffset() > starts[spans - 1];
            if (!ordered || firstRow > chunk.rows() || location.getOffset() >= chunk.end()) {
                throw new IllegalArgumentException("Pages are out of order");
            }
            // A page with no rows joins the span before it, where it shifts no row if it has some after all.
            if (spans > 0 && firstRow == firstRows[spans - 1]) {
                starts[spans - 1] = location.getOffset();
            } else if (spans == 0 || firstRow < chunk.rows()) {
                starts[spans] = location.getOffset();
                firstRows[spans++] = firstRow;
            }
        }
        if (spans == 0) {
            throw new IllegalArgumentException("There are no pages");
        }
        starts[spans] = chunk.end();
        firstRows[spans] = chunk.rows();
        return new PageIndex(Arrays.copyOf(starts, spans + 1), Arrays.copyOf(firstRows, spans + 1));
    }
}
