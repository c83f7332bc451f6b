package io.tidemark.format.parquet.page;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Decompresses Snappy. Keys compress to millions of short literals and copies, and the library calls a routine or
 * mispredicts a branch for most of them. Here they move as whole words. See journal/decisions/other-writers-files.md.
 *
 * <pre>
 * stream  = size:varint {literal | copy}
 * literal = tag [length, in 1 to 4 bytes] bytes
 * copy    = tag distance, in 1, 2 or 4 bytes
 * </pre>
 */
final class SnappyDecoder {
    static final int MAX_PREAMBLE_BYTES = 5;

    // A tag's two low bits.
    private static final int KIND = 3;
    private static final int LITERAL = 0;
    private static final int NEAR_COPY = 1;
    private static final int COPY = 2;

    private static final int LONGEST_LITERAL_IN_TAG = 60;
    private static final int USUAL_LITERAL = 2 * Long.BYTES;
    private static final int SHORT_LITERAL = 6 * Long.BYTES;
    private static final int SHORT_COPY = 2 * Long.BYTES;
    /** More than a short literal and a short copy read or write. */
    private static final int MARGIN = SHORT_LITERAL + SHORT_COPY + Long.BYTES;

    private static final int LENGTH = 0xFF;
    private static final int DISTANCE_IN_TAG = 0x700;
    private static final int MASK_SHIFT = 16;
    /** For each tag: a mask for the distance's bytes, the distance's bits in the tag, and the length. */
    private static final int[] COPIES =
            IntStream.range(0, 256).map(SnappyDecoder::describe).toArray();

    private final byte[] source;
    private final int end;
    private final byte[] target;
    private final int size;
    private int taken;
    private int made;

    private SnappyDecoder(ByteBuffer stored, byte[] target, int size) {
        this.source = stored.array();
        this.taken = stored.position();
        this.end = stored.limit();
        this.target = target;
        this.size = size;
    }

    /** Fills {@code target[0, size)} from a whole stream, or throws. */
    static void decompress(ByteBuffer stream, byte[] target, int size) throws IOException {
        ByteBuffer tags = stream.duplicate();
        tags.position(tags.position() + preambleLength(tags, size));
        if (decompressTags(tags, target, size) != tags.remaining()) {
            throw new IOException("it is longer than it states");
        }
    }

    /** How many of a stream's first bytes state its size. Throws if they state another. */
    static int preambleLength(ByteBuffer stream, int size) throws IOException {
        long stated = 0;
        for (int length = 0; length < Math.min(stream.remaining(), MAX_PREAMBLE_BYTES); length++) {
            byte next = stream.get(stream.position() + length);
            stated |= (next & 0x7FL) << (7 * length);
            if (next >= 0) {
                if (stated == size) {
                    return length + 1;
                }
                break;
            }
        }
        throw new IOException("it states two sizes");
    }

    /**
     * Fills {@code target[0, size)}, and returns how many stored bytes that took. Throws unless the last tag ends just there,
     * and none refers to anything before.
     */
    static int decompressTags(ByteBuffer stored, byte[] target, int size) throws IOException {
        SnappyDecoder decoder = new SnappyDecoder(stored, target, size);
        while (decoder.made < size) {
            decoder.takeShortTags();
            decoder.takeAnyTag();
        }
        return decoder.taken - stored.position();
    }

    interface TagVisitor {
        /** @param distance 0 for a literal, whose bytes end the tag */
        void visit(int storedAt, int storedEnd, int at, int length, int distance);
    }

    /** For a stream that has been decompressed without fault. */
    static void visitTags(ByteBuffer stream, int size, TagVisitor visitor) throws IOException {
        SnappyDecoder tags = new SnappyDecoder(stream, new byte[0], size);
        tags.taken += preambleLength(stream, size);
        while (tags.made < size) {
            int storedAt = tags.taken - stream.position();
            int tag = (int) tags.takeNumber(1);
            boolean literal = (tag & KIND) == LITERAL;
            int length = literal ? (int) tags.takeLiteralLength(tag) : copyLength(tag);
            int distance = literal ? 0 : (int) tags.takeDistance(tag);
            tags.taken += literal ? length : 0;
            visitor.visit(storedAt, tags.taken - stream.position(), tags.made, length, distance);
            tags.made += length;
        }
    }

    /** Takes a literal, if there is one, and then a copy. Each moves too many bytes, which the next overwrites. */
    private void takeShortTags() {
        byte[] from = source;
        byte[] to = target;
        int lastIn = end - MARGIN;
        int lastOut = size - MARGIN;
        int in = taken;
        int out = made;
        while (in < lastIn && out < lastOut) {
            int tag = from[in] & 0xFF;
            if ((tag & KIND) == LITERAL) {
                int length = (tag >>> 2) + 1;
                moveTwoWords(from, in + 1, to, out);
                if (length > USUAL_LITERAL) {
                    if (length > SHORT_LITERAL) {
                        break;
                    }
                    moveTwoWords(from, in + 1 + USUAL_LITERAL, to, out + USUAL_LITERAL);
                    moveTwoWords(from, in + 1 + 2 * USUAL_LITERAL, to, out + 2 * USUAL_LITERAL);
                }
                in += 1 + length;
                out += length;
            }
            int word = LittleEndian.getInt(from, in);
            int copy = COPIES[word & 0xFF];
            int length = copy & LENGTH;
            int distance = ((word >>> Byte.SIZE) & (copy >>> MASK_SHIFT)) + (copy & DISTANCE_IN_TAG);
            if (distance < length || distance > out || length > SHORT_COPY) {
                break;
            }
            moveTwoWords(to, out - distance, to, out);
            in += 1 + (word & KIND);
            out += length;
        }
        taken = in;
        made = out;
    }

    private static void moveTwoWords(byte[] from, int start, byte[] to, int at) {
        long first = LittleEndian.getLong(from, start);
        long second = LittleEndian.getLong(from, start + Long.BYTES);
        LittleEndian.putLong(to, at, first);
        LittleEndian.putLong(to, at + Long.BYTES, second);
    }

    private void takeAnyTag() throws IOException {
        int tag = (int) takeNumber(1);
        if ((tag & KIND) == LITERAL) {
            takeLiteral(takeLiteralLength(tag));
        } else {
            takeCopy(takeDistance(tag), copyLength(tag));
        }
    }

    private long takeLiteralLength(int tag) throws IOException {
        int length = (tag >>> 2) + 1;
        return length > LONGEST_LITERAL_IN_TAG ? takeNumber(length - LONGEST_LITERAL_IN_TAG) + 1 : length;
    }

    private long takeDistance(int tag) throws IOException {
        return switch (tag & KIND) {
            case NEAR_COPY -> (COPIES[tag] & DISTANCE_IN_TAG) + takeNumber(1);
            case COPY -> takeNumber(2);
            default -> takeNumber(4);
        };
    }

    private static int copyLength(int tag) {
        return (tag & KIND) == NEAR_COPY ? COPIES[tag] & LENGTH : (tag >>> 2) + 1;
    }

    private long takeNumber(int bytes) throws IOException {
        requireStored(bytes);
        taken += bytes;
        return LittleEndian.getUpTo8(source, taken - bytes, bytes);
    }

    private void takeLiteral(long length) throws IOException {
        requireStored(length);
        requireRoom(length);
        System.arraycopy(source, taken, target, made, (int) length);
        taken += (int) length;
        made += (int) length;
    }

    private void takeCopy(long distance, int length) throws IOException {
        requireRoom(length);
        if (distance == 0 || distance > made) {
            throw new IOException("it refers to bytes that it does not have");
        }
        int start = made - (int) distance;
        // A copy that is longer than its distance repeats itself, so each step can be twice the last.
        for (int last = made + length; made < last; ) {
            int step = Math.min(last - made, made - start);
            System.arraycopy(target, start, target, made, step);
            made += step;
        }
    }

    private void requireStored(long length) throws IOException {
        if (length > end - taken) {
            throw new IOException("it is shorter than it states");
        }
    }

    private void requireRoom(long length) throws IOException {
        if (length > size - made) {
            throw new IOException("it is longer than it states");
        }
    }

    /** Any other tag gets a distance of zero, which no copy has. */
    private static int describe(int tag) {
        return switch (tag & KIND) {
            case NEAR_COPY -> (0xFF << MASK_SHIFT) | ((tag >>> 5) << Byte.SIZE) | (4 + ((tag >>> 2) & 7));
            case COPY -> (0xFFFF << MASK_SHIFT) | ((tag >>> 2) + 1);
            default -> LENGTH;
        };
    }
}
