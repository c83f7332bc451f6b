package io.tidemark.format.parquet.page;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.tidemark.format.parquet.footer.Chunk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.format.CompressionCodec;
import org.roaringbitmap.RoaringBitmap;

/**
 * Cuts a chunk into pieces by its rows. Each is one read, and needs nothing else but perhaps the dictionary.
 *
 * @param nulls the rows of pieces of values that have none
 * @param fields of each piece in turn, those of a {@link Piece} after its rows
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChunkMap(
        int dictionaryLength, int dictionaryChecksum, RoaringBitmap nulls, int[] firstRows, int[] fields) {
    static final int FIELDS = 5;

    /** For a chunk that is better read without one. */
    static final ChunkMap NONE = new ChunkMap(0, 0, new RoaringBitmap(), new int[0], new int[0]);

    /**
     * Whole pages, or some plain values.
     *
     * @param start of its stored bytes, from the chunk's start
     * @param skip the decompressed bytes before its first value
     * @param size how much its stored bytes decompress to, or one of the constants
     */
    public record Piece(int firstRow, int endRow, int start, int length, int checksum, int skip, int size) {
        /** The stored bytes are the values. */
        static final int VERBATIM = 0;

        static final int PAGES = -1;
        static final int PAGES_OF_IDS = -2;

        public boolean isPages() {
            return size < 0;
        }

        public boolean isCompressed() {
            return size > 0;
        }

        public boolean needsDictionary() {
            return size == PAGES_OF_IDS;
        }

        /** Fills the target's first {@link #size} bytes. */
        public void decompress(Chunk chunk, ByteBuffer stored, byte[] target) throws IOException {
            if (chunk.codec() == CompressionCodec.SNAPPY) {
                SnappyDecoder.decompressTags(stored, target, size);
                return;
            }
            InputStream frame = new ByteArrayInputStream(stored.array(), stored.position(), stored.remaining());
            try (InputStream zstd = new ZstdInputStreamNoFinalizer(frame, RecyclingBufferPool.INSTANCE)) {
                if (zstd.readNBytes(target, 0, size) < size) {
                    throw new IOException("it is shorter than its map states");
                }
            }
        }
    }

    public Piece pieceOf(int row) {
        int found = Arrays.binarySearch(firstRows, row);
        return piece(found >= 0 ? found : -found - 2);
    }

    private Piece piece(int piece) {
        int at = piece * FIELDS;
        int endRow = piece + 1 < firstRows.length ? firstRows[piece + 1] : Integer.MAX_VALUE;
        return new Piece(
                firstRows[piece], endRow, fields[at], fields[at + 1], fields[at + 2], fields[at + 3], fields[at + 4]);
    }

    public int encodedLength() {
        return Integer.BYTES * (3 + firstRows.length + fields.length) + nulls.serializedSizeInBytes();
    }

    /** Each field of all the pieces comes together, as differences, which compress well. */
    public void encode(ByteBuffer out) {
        out.putInt(dictionaryLength).putInt(dictionaryChecksum).putInt(firstRows.length);
        putDifferences(out, firstRows, 0, 1);
        for (int field = 0; field < FIELDS; field++) {
            putDifferences(out, fields, field, FIELDS);
        }
        nulls.serialize(out);
    }

    public static ChunkMap decode(ByteBuffer in) throws IOException {
        int dictionaryLength = in.getInt();
        int dictionaryChecksum = in.getInt();
        int[] firstRows = new int[Objects.checkIndex(in.getInt(), in.capacity())];
        int[] fields = new int[FIELDS * firstRows.length];
        takeDifferences(in, firstRows, 0, 1);
        for (int field = 0; field < FIELDS; field++) {
            takeDifferences(in, fields, field, FIELDS);
        }
        RoaringBitmap nulls = new RoaringBitmap();
        nulls.deserialize(in);
        in.position(in.position() + nulls.serializedSizeInBytes());
        ChunkMap map = new ChunkMap(dictionaryLength, dictionaryChecksum, nulls, firstRows, fields);
        return map.isPlausible() ? map : NONE;
    }

    private boolean isPlausible() {
        for (int number = 0; number < firstRows.length; number++) {
            Piece piece = piece(number);
            if (piece.firstRow() > (number == 0 ? 0 : piece.endRow())
                    || piece.firstRow() < 0
                    || Codecs.isDoubtful(piece.length(), piece.size())) {
                return false;
            }
        }
        return true;
    }

    private static void putDifferences(ByteBuffer out, int[] values, int first, int step) {
        for (int i = first, before = 0; i < values.length; before = values[i], i += step) {
            out.putInt(values[i] - before);
        }
    }

    private static void takeDifferences(ByteBuffer in, int[] values, int first, int step) {
        for (int i = first, before = 0; i < values.length; before = values[i], i += step) {
            values[i] = before + in.getInt();
        }
    }
}
