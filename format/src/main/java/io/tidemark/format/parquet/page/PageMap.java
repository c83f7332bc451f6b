package io.tidemark.format.parquet.page;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * What reading a {@link LongPage} has shown of it: enough to go straight to a value's block, and to check that block.
 *
 * @param size of the page's body, decompressed
 * @param end the file offset at which the body ends
 * @param nulls the rows that have no value
 * @param blocks the first ones, or all
 * @param marks ascending. The values from one to the next lie in one block, or are one value. The last ends what is known.
 */
public record PageMap(int size, long end, RoaringBitmap nulls, List<Block> blocks, List<Mark> marks) {
    /** For a page that must be decoded whole. */
    public static final PageMap UNSUITED = new PageMap(0, 0, new RoaringBitmap(), List.of(), List.of());

    private static final int BYTES_PER_ELEMENT = 32;

    /** The stored form of {@link PageBytes#BLOCK_BYTES} of the body. */
    record Block(long start, int length, int checksum) {
        static Block of(long start, ByteBuffer stored) {
            int length = stored.remaining();
            return new Block(start, length, PageSeal.bodyChecksum(stored.array(), stored.position(), length));
        }

        long end() {
            return start + length;
        }
    }

    /** Where in the decompressed body a value starts. */
    record Mark(int value, int at) {
        int block() {
            return at / PageBytes.BLOCK_BYTES;
        }
    }

    public boolean unsuited() {
        return marks.isEmpty();
    }

    public long sizeInBytes() {
        return nulls.getLongSizeInBytes() + (long) BYTES_PER_ELEMENT * (blocks.size() + marks.size());
    }

    /** The place of the last mark that is not after the value. */
    int markOf(int value) {
        int found = Collections.binarySearch(marks, new Mark(value, 0), Comparator.comparingInt(Mark::value));
        return found >= 0 ? found : -found - 2;
    }

    /** The file offset of a known block, or of the one after them. */
    long startOf(int block) {
        return block < blocks.size()
                ? blocks.get(block).start()
                : blocks.get(block - 1).end();
    }
}
