package io.tidemark.format.parquet.page;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.brotli.dec.BrotliInputStream;
import org.xerial.snappy.Snappy;

/** Page compression. */
public final class Codecs {

    // A zstd context costs more to make than a small page does to code, and threads come and go, so they are pooled.
    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

    private static final int UNDOUBTED_BYTES = 8 << 20;

    /** More than Snappy can achieve. */
    private static final long UNDOUBTED_RATIO = 32;

    private static final long MOST_LZ4_RATIO = 255;
    private static final int CLAIMED_BYTES_PER_BYTE_SHOWN = 8;

    private Codecs() {}

    /** For warming up: we write no Snappy, so the library makes what our decoder then reads. */
    public static void rehearseSnappy(byte[] sample) {
        try {
            SnappyDecoder.decompress(ByteBuffer.wrap(Snappy.compress(sample)), new byte[sample.length], sample.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static int zstdBound(int length) {
        return Math.toIntExact(Zstd.compressBound(length));
    }

    /** Returns the compressed length. */
    public static int compressZstd(int level, byte[] source, int length, byte[] target) {
        return compressZstd(level, source, length, target, false);
    }

    /** Adds zstd's own checksum, which every reader verifies. Few verify Parquet's. */
    public static int compressPage(int level, byte[] source, int length, byte[] target) {
        return compressZstd(level, source, length, target, true);
    }

    private static int compressZstd(int level, byte[] source, int length, byte[] target, boolean checksum) {
        ZstdCompressCtx context = Objects.requireNonNullElseGet(COMPRESSORS.poll(), ZstdCompressCtx::new);
        try {
            return context.setLevel(level)
                    .setChecksum(checksum)
                    .compressByteArray(target, 0, target.length, source, 0, length);
        } finally {
            COMPRESSORS.add(context);
        }
    }

    /** Whether so few stored bytes claim so much that nothing should be allocated on their word. */
    static boolean isDoubtful(int storedBytes, int size) {
        return size > Math.max(UNDOUBTED_BYTES, UNDOUBTED_RATIO * storedBytes);
    }

    /** No checksum covers another writer's header, so a body must show a share of a doubtful size before that is allocated. */
    static boolean mayHold(CompressionCodec codec, PageHeader header, ByteBuffer body) {
        int size = header.getUncompressed_page_size();
        if (!isDoubtful(body.remaining(), size)) {
            return true;
        }
        DataPageHeaderV2 second = header.getData_page_header_v2();
        int levels = second == null
                ? 0
                : second.getRepetition_levels_byte_length() + second.getDefinition_levels_byte_length();
        if (levels < 0 || levels > body.remaining()) {
            return false;
        }
        InputStream stored =
                new ByteArrayInputStream(body.array(), body.position() + levels, body.remaining() - levels);
        int share = size / CLAIMED_BYTES_PER_BYTE_SHOWN;
        try {
            return switch (codec) {
                case ZSTD ->
                    yields(
                            new ZstdInputStreamNoFinalizer(stored, RecyclingBufferPool.INSTANCE)
                                    .setLongMax(Zstd.windowLogMax()),
                            share);
                case GZIP -> yields(new GZIPInputStream(stored), share);
                case BROTLI -> yields(new BrotliInputStream(stored), share);
                case LZ4, LZ4_RAW -> size <= MOST_LZ4_RATIO * body.remaining();
                case UNCOMPRESSED, SNAPPY, LZO -> false;
            };
        } catch (IOException broken) {
            return false;
        }
    }

    private static boolean yields(InputStream stream, int bytes) throws IOException {
        try (stream) {
            stream.skipNBytes(bytes);
            return stream.read() >= 0;
        }
    }

    /** Fills {@code target[0, size)}, or throws. */
    static void decompress(CompressionCodec codec, ByteBuffer source, byte[] target, int size) throws IOException {
        byte[] bytes = source.array();
        int start = source.position();
        int length = source.remaining();
        int produced = switch (codec) {
            case ZSTD -> decompressZstd(bytes, start, length, target, size);
            case SNAPPY -> {
                SnappyDecoder.decompress(source, target, size);
                yield size;
            }
            case GZIP ->
                drain(new GZIPInputStream(new ByteArrayInputStream(bytes, start, length), 1 << 13), target, size);
            case BROTLI -> drain(new BrotliInputStream(new ByteArrayInputStream(bytes, start, length)), target, size);
            case LZ4_RAW -> lz4(bytes, start, length, target, 0, size);
            case LZ4 -> legacyLz4(source, target, size);
            case UNCOMPRESSED, LZO -> throw new IllegalArgumentException("there is no decompressor for " + codec);
        };
        if (produced != size) {
            throw new IOException("it does not decompress to its stated size");
        }
    }

    /** Returns how many bytes it made, which is at most {@code size}. */
    public static int decompressZstd(byte[] bytes, int start, int length, byte[] target, int size) {
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        try {
            return context.decompressByteArray(target, 0, size, bytes, start, length);
        } finally {
            DECOMPRESSORS.add(context);
        }
    }

    private static int drain(InputStream stream, byte[] target, int size) throws IOException {
        try (stream) {
            int produced = stream.readNBytes(target, 0, size);
            // Reading to the end makes gzip check its own checksum.
            return stream.read() < 0 ? produced : -1;
        }
    }

    private static int lz4(byte[] bytes, int start, int length, byte[] target, int offset, int size) {
        return LZ4Factory.safeInstance().safeDecompressor().decompress(bytes, start, length, target, offset, size);
    }

    /** Under this one name, Java writers used Hadoop's frames and old C++ writers a bare block. */
    private static int legacyLz4(ByteBuffer source, byte[] target, int size) {
        ByteBuffer frames = source.duplicate().order(ByteOrder.BIG_ENDIAN);
        int produced = 0;
        try {
            while (frames.hasRemaining()) {
                int blockEnd = produced + frames.getInt();
                while (produced < blockEnd) {
                    int length = frames.getInt();
                    int start = frames.position();
                    frames.position(start + length);
                    produced += lz4(frames.array(), start, length, target, produced, size - produced);
                }
            }
        } catch (LZ4Exception | IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException e) {
            produced = -1;
        }
        return produced == size ? size : lz4(source.array(), source.position(), source.remaining(), target, 0, size);
    }
}
