package io.tidemark.format.parquet.page;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.tidemark.core.Buffers;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.page.PageMap.Block;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;

/** A page's body, decompressed a block at a time and only as far as it is read. Throws {@link IOException} if it is amiss. */
final class PageBytes implements AutoCloseable {
    static final int BLOCK_BYTES = 64 << 10;
    static final int LEAST_READ_BYTES = 128 << 10;
    static final int MOST_READ_BYTES = 2 << 20;

    /**
     * The most that Snappy's usual compressors make of a block. They refer to nothing outside it, so it can be decompressed
     * alone. The format does not promise this, and what breaks it throws here.
     */
    private static final int MOST_SNAPPY_BYTES = 32 + BLOCK_BYTES + BLOCK_BYTES / 6;

    private static final int ZSTD_FLAGS_AT = 4;
    private static final int ZSTD_CHECKSUM_FLAG = 4;

    private final Chunk chunk;
    private final Window window;
    private final int size;
    private final long end;
    private final List<Block> blocks;
    private final CRC32 checksum = new CRC32();
    private final byte[] block = Buffers.take(BLOCK_BYTES);
    private @Nullable InputStream zstd;
    private boolean frameHasChecksum;
    private long likelyEnd;
    private int blockStart;
    private int blockEnd;
    private int position;

    /**
     * @param window at the block that holds the position
     * @param end the file offset at which the body ends
     * @param blocks those known so far, to which it adds
     */
    PageBytes(Chunk chunk, Window window, int size, long end, List<Block> blocks, int position) {
        this.chunk = chunk;
        this.window = window;
        this.size = size;
        this.end = end;
        this.blocks = blocks;
        this.position = position;
        this.blockEnd = position / BLOCK_BYTES * BLOCK_BYTES;
        this.likelyEnd = window.position();
    }

    /** Takes what comes before the first block. */
    void begin() throws IOException {
        if (chunk.codec() == CompressionCodec.SNAPPY) {
            take(SnappyDecoder.preambleLength(peek(SnappyDecoder.MAX_PREAMBLE_BYTES), size));
        } else if (chunk.codec() == CompressionCodec.ZSTD) {
            ByteBuffer frame = peek(ZSTD_FLAGS_AT + 1);
            frameHasChecksum = (frame.get(frame.position() + ZSTD_FLAGS_AT) & ZSTD_CHECKSUM_FLAG) != 0;
            zstd = new ZstdInputStreamNoFinalizer(new Stored(), RecyclingBufferPool.INSTANCE);
        }
    }

    boolean endsInChecksum() {
        return frameHasChecksum;
    }

    /** Sizes the reads that follow. */
    void expectToReadTo(long fileOffset) {
        likelyEnd = fileOffset;
    }

    int position() {
        return position;
    }

    /** Reads the length of what follows. */
    int readLength() throws IOException {
        int length;
        if (position <= blockEnd - Integer.BYTES) {
            length = LittleEndian.getInt(block, position - blockStart);
            position += Integer.BYTES;
        } else {
            byte[] parted = new byte[Integer.BYTES];
            read(parted, 0, parted.length);
            length = LittleEndian.getInt(parted, 0);
        }
        return require(length);
    }

    void skip(int length) throws IOException {
        position += require(length);
    }

    void read(byte[] target, int offset, int length) throws IOException {
        require(length);
        for (int done = 0; done < length; ) {
            loadTo(position + 1);
            int step = Math.min(length - done, blockEnd - position);
            System.arraycopy(block, position - blockStart, target, offset + done, step);
            position += step;
            done += step;
        }
    }

    /** Reads the rest, and returns the checksum of all the stored bytes that it has read. */
    int finish() throws IOException {
        loadTo(size);
        if ((zstd != null && zstd.read() >= 0) || window.position() != end) {
            throw new IOException("it is longer than it states");
        }
        return (int) checksum.getValue();
    }

    /** As {@link #finish}, but decompresses no further. */
    int sumRest() throws IOException {
        while (window.position() < end) {
            take(peek(1).remaining());
        }
        return (int) checksum.getValue();
    }

    @Override
    public void close() throws IOException {
        Buffers.giveBack(block);
        if (zstd != null) {
            zstd.close();
        }
    }

    private int require(int length) throws IOException {
        if (length < 0 || length > size - position) {
            throw new IOException("a value runs past its end");
        }
        return length;
    }

    private void loadTo(int wantedEnd) throws IOException {
        while (blockEnd < wantedEnd) {
            int length = Math.min(BLOCK_BYTES, size - blockEnd);
            if (zstd == null) {
                loadBlock(length);
            } else if (zstd.readNBytes(block, 0, length) < length) {
                throw new IOException("it is shorter than it states");
            }
            blockStart = blockEnd;
            blockEnd += length;
        }
    }

    private void loadBlock(int length) throws IOException {
        int number = blockEnd / BLOCK_BYTES;
        long start = window.position();
        boolean snappy = chunk.codec() == CompressionCodec.SNAPPY;
        if (number == blocks.size() && snappy) {
            blocks.add(Block.of(start, take(SnappyDecoder.decompressTags(peek(MOST_SNAPPY_BYTES), block, length))));
            return;
        }
        ByteBuffer stored = take(number < blocks.size() ? blocks.get(number).length() : length);
        Block found = Block.of(start, stored);
        if (number == blocks.size()) {
            blocks.add(found);
        } else if (!found.equals(blocks.get(number))) {
            throw window.file()
                    .damaged(chunk.leaf(), "the bytes at " + start + " have changed since they were last read", null);
        }
        if (snappy) {
            SnappyDecoder.decompressTags(stored, block, length);
        } else {
            stored.get(block, 0, length);
        }
    }

    /** The next stored bytes: at least this many, unless the body ends first. */
    private ByteBuffer peek(int length) {
        // Past the likely end, each read is as long as the error so far.
        long step = Math.abs(likelyEnd - window.position());
        window.readInStepsOf((int) Math.max(LEAST_READ_BYTES, Math.min(step, MOST_READ_BYTES)));
        long left = end - window.position();
        ByteBuffer view = window.view((int) Math.min(length, left));
        return view.limit(view.position() + (int) Math.min(view.remaining(), left));
    }

    private ByteBuffer take(int length) throws IOException {
        ByteBuffer view = peek(length);
        if (view.remaining() < length) {
            throw new IOException("it is shorter than it states");
        }
        window.advance(length);
        checksum.update(view.array(), view.position(), length);
        return view.limit(view.position() + length);
    }

    private final class Stored extends InputStream {
        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            int count = Math.min(length, peek(1).remaining());
            take(count).get(target, offset, count);
            return count == 0 && length > 0 ? -1 : count;
        }

        @Override
        public int read() throws IOException {
            return window.position() == end ? -1 : take(1).get() & 0xFF;
        }
    }
}
