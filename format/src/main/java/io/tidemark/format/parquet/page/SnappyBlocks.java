package io.tidemark.format.parquet.page;

import io.tidemark.core.Buffers;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Snappy's usual compressors take 64 KB of input at a time, and refer to nothing outside it. So each such block can be
 * decompressed alone. The format does not promise that, and whatever breaks it is left to the library.
 *
 * <p>Keys compress to many short literals and copies in no order, and the library mispredicts a branch on most of them.
 * Here a block's input and output share an array, so that both kinds are the same move. See journal/other-writers-files.md.
 */
final class SnappyBlocks implements AutoCloseable {
    /** The most that those compressors make of a block. */
    static final int MAX_STORED_BYTES = 32 + PageBytes.BLOCK_BYTES + PageBytes.BLOCK_BYTES / 6;

    private static final int MAX_PREAMBLE_BYTES = 5;
    private static final int LONGEST_LITERAL_IN_TAG = 60;
    private static final int MOVE_BYTES = 4 * Long.BYTES;
    private static final int INPUT_AT = PageBytes.BLOCK_BYTES + 2 * MOVE_BYTES;

    // A tag's two low bits: a literal, or a copy whose distance takes 1, 2 or 4 bytes.
    private static final int LITERAL = 0;
    private static final int NEAR_COPY = 1;
    private static final int COPY = 2;

    /** For each tag: a mask for the distance's bytes (16 bits), the distance's bits in the tag (8), and the length (8). */
    private static final int[] TAGS =
            IntStream.range(0, 256).map(SnappyBlocks::describe).toArray();

    private final byte[] work = Buffers.take(INPUT_AT + MAX_STORED_BYTES + 2 * MOVE_BYTES);
    private int in;
    private int out;

    /** The bytes that Snappy puts before all blocks: their decompressed size, as a varint. */
    static ByteBuffer preamble(int size) {
        ByteBuffer bytes = ByteBuffer.allocate(MAX_PREAMBLE_BYTES);
        int rest = size;
        for (; rest >= 0x80; rest >>>= 7) {
            bytes.put((byte) (rest | 0x80));
        }
        return bytes.put((byte) rest).flip();
    }

    /** Fills {@code target[0, size)} from a whole stream, or returns false. */
    static boolean decompressAll(ByteBuffer stream, byte[] target, int size) {
        ByteBuffer preamble = preamble(size);
        ByteBuffer rest = stream.duplicate();
        if (rest.mismatch(preamble) != preamble.remaining()) {
            return false;
        }
        rest.position(rest.position() + preamble.remaining());
        try (SnappyBlocks blocks = new SnappyBlocks()) {
            for (int done = 0; done < size; done += PageBytes.BLOCK_BYTES) {
                int used = blocks.decompress(rest, target, done, Math.min(PageBytes.BLOCK_BYTES, size - done));
                if (used < 0) {
                    return false;
                }
                rest.position(rest.position() + used);
            }
        }
        return !rest.hasRemaining();
    }

    /** Returns how many of the stored bytes made the block, or -1 if they do not start with one of this size. */
    int decompress(ByteBuffer stored, byte[] target, int offset, int size) {
        int available = Math.min(stored.remaining(), MAX_STORED_BYTES);
        System.arraycopy(stored.array(), stored.position(), work, INPUT_AT, available);
        int end = INPUT_AT + available;
        in = INPUT_AT;
        out = 0;
        do {
            takeShortTags(end, size);
        } while (in < end && out < size && takeAnyTag(end, size));
        if (out != size || in > end) {
            return -1;
        }
        System.arraycopy(work, 0, target, offset, size);
        return in - INPUT_AT;
    }

    @Override
    public void close() {
        Buffers.giveBack(work);
    }

    /** Each tag moves the same number of bytes, and the next overwrites those that were too many. */
    private void takeShortTags(int end, int size) {
        byte[] bytes = work;
        int next = in;
        int made = out;
        while (next < end && made < size) {
            int word = LittleEndian.getInt(bytes, next);
            int tag = TAGS[word & 0xFF];
            int length = tag & 0xFF;
            int distance = distance(word, tag);
            int ifLiteral = ((word & 3) - 1) >> 31;
            int from = ((next + 1) & ifLiteral) | ((made - distance) & ~ifLiteral);
            if ((((distance - length) & ~ifLiteral) | (MOVE_BYTES - length) | from) < 0) {
                break;
            }
            long first = LittleEndian.getLong(bytes, from);
            long second = LittleEndian.getLong(bytes, from + 8);
            long third = LittleEndian.getLong(bytes, from + 16);
            long fourth = LittleEndian.getLong(bytes, from + 24);
            LittleEndian.putLong(bytes, made, first);
            LittleEndian.putLong(bytes, made + 8, second);
            LittleEndian.putLong(bytes, made + 16, third);
            LittleEndian.putLong(bytes, made + 24, fourth);
            made += length;
            // The length again, since the next tag would otherwise wait for the table.
            next += 1 + (word & 3) + ((((word >>> 2) & 63) + 1) & ifLiteral);
        }
        in = next;
        out = made;
    }

    private boolean takeAnyTag(int end, int size) {
        int word = LittleEndian.getInt(work, in++);
        int tag = TAGS[word & 0xFF];
        int kind = word & 3;
        if (kind == LITERAL) {
            return takeLiteral(tag & 0xFF, end, size);
        }
        in += kind;
        return kind <= COPY && takeCopy(distance(word, tag), tag & 0xFF, size);
    }

    private boolean takeLiteral(int lengthInTag, int end, int size) {
        long length = lengthInTag;
        if (lengthInTag > LONGEST_LITERAL_IN_TAG) {
            length = LittleEndian.getUpTo8(work, in, lengthInTag - LONGEST_LITERAL_IN_TAG) + 1;
            in += lengthInTag - LONGEST_LITERAL_IN_TAG;
        }
        if (length > Math.min(end - in, size - out)) {
            return false;
        }
        System.arraycopy(work, in, work, out, (int) length);
        in += (int) length;
        out += (int) length;
        return true;
    }

    /** One that overlaps itself repeats its start, twice as much of it each time. */
    private boolean takeCopy(int distance, int length, int size) {
        if (distance == 0 || distance > out || length > size - out) {
            return false;
        }
        int from = out - distance;
        for (int end = out + length; out < end; ) {
            int step = Math.min(out - from, end - out);
            System.arraycopy(work, from, work, out, step);
            out += step;
        }
        return true;
    }

    private static int distance(int word, int tag) {
        return ((word >>> 8) & (tag >>> 16)) | (tag & 0xFF00);
    }

    private static int describe(int tag) {
        return switch (tag & 3) {
            case LITERAL -> (tag >>> 2) + 1;
            case NEAR_COPY -> (0xFF << 16) | ((tag >>> 5) << 8) | (((tag >>> 2) & 7) + 4);
            case COPY -> (0xFFFF << 16) | ((tag >>> 2) + 1);
            // No block needs four bytes of distance.
            default -> 0xFF;
        };
    }
}
