package io.tidemark.format.parquet.read;

import com.github.luben.zstd.Zstd;
import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.HeapLimit;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.page.ChunkMap;
import io.tidemark.format.parquet.page.ChunkMapper;
import io.tidemark.format.parquet.page.Codecs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The maps of all of a file's chunks.
 *
 * <pre>
 * stored = Envelope("TMPM", 1) of: identity:32 size:u32 zstd(chunk*), by row group and then by column
 * chunk  = dictionaryLength:u32 dictionaryCrc:u32 n:u32 firstRows starts lengths crc32cs skips sizes nulls:roaring
 * </pre>
 *
 * Each list has n numbers, as i32 differences from the one before. All are little-endian.
 */
public record FileMap(List<ChunkMap> chunks) {
    private static final Envelope ENVELOPE = new Envelope("TMPM", 1);
    private static final int LEAST_PIECE_BYTES = 4 << 10;
    /** A cold reader takes the whole map in one request, so a larger file gets larger pieces. */
    private static final int USUAL_MOST_PIECES = 1 << 16;

    private static final int BYTES_PER_PIECE_WHILE_DECODED = 56;
    private static final int FINE_PIECE_BYTES = 16 << 10;
    private static final int BYTES_PER_CHUNK = 200;
    private static final int ZSTD_LEVEL = 3;

    public static FileMap of(OpenFile file) {
        return new FileMap(file.footer().groups().stream()
                .flatMap(group -> group.chunks().stream())
                .map(chunk -> file.stored()
                        .withRoomForPages(
                                file.scheduler(),
                                memory -> ChunkMapper.map(
                                        file.stored(),
                                        chunk,
                                        pieceBytes(file.size()),
                                        memory,
                                        file.scheduler()::giveWay)))
                .toList());
    }

    /** About how much heap it takes to load the map of such a file. */
    public static long bytesToLoad(long fileSize) {
        return fileSize / pieceBytes(fileSize) * BYTES_PER_PIECE_WHILE_DECODED;
    }

    private static int pieceBytes(long fileSize) {
        return Math.toIntExact(Math.max(LEAST_PIECE_BYTES, fileSize / USUAL_MOST_PIECES));
    }

    /** False if one of these columns is better read without it. */
    public boolean serves(Projection projection, Footer footer) {
        int leaves = footer.schema().leaves().size();
        if (chunks.size() != leaves * footer.groups().size()) {
            return false;
        }
        for (Projection.Source source : projection.sources()) {
            for (int chunk = source.leaf().index(); chunk < chunks.size(); chunk += leaves) {
                if (chunks.get(chunk).firstRows().length == 0) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Whether a row costs far less than its pages would, which zstd does not allow. */
    public boolean isFineFor(long fileSize) {
        return chunks.stream().mapToLong(chunk -> chunk.firstRows().length).sum() * FINE_PIECE_BYTES >= fileSize;
    }

    public long sizeInBytes() {
        return chunks.stream()
                .mapToLong(chunk -> BYTES_PER_CHUNK + chunk.encodedLength())
                .sum();
    }

    public byte[] encode(byte[] identity) {
        int size = chunks.stream().mapToInt(ChunkMap::encodedLength).reduce(0, Math::addExact);
        ByteBuffer plain = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
        chunks.forEach(chunk -> chunk.encode(plain));
        byte[] packed = new byte[Codecs.zstdBound(size)];
        int length = Codecs.compressZstd(ZSTD_LEVEL, plain.array(), size, packed);
        return ENVELOPE.seal(
                identity.length + Integer.BYTES + length,
                body -> body.put(identity).putInt(size).put(packed, 0, length));
    }

    public static FileMap decode(byte[] sealed, String location, byte[] identity, Allowance memory) {
        ByteBuffer body = ENVELOPE.open(sealed, location);
        try {
            if (!body.slice(0, identity.length).equals(ByteBuffer.wrap(identity))) {
                throw new IOException("it is about another file");
            }
            int size = body.position(identity.length).getInt();
            if (size != Zstd.getFrameContentSize(sealed, body.arrayOffset() + body.position(), body.remaining())) {
                throw new IOException("it states two sizes");
            }
            byte[] plain = new HeapLimit("the map " + location).on(memory).spend(2L * size, () -> new byte[size]);
            Codecs.decompressZstd(sealed, body.arrayOffset() + body.position(), body.remaining(), plain, size);
            ByteBuffer in = ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN);
            List<ChunkMap> chunks = new ArrayList<>();
            while (in.hasRemaining()) {
                chunks.add(ChunkMap.decode(in));
            }
            return new FileMap(chunks);
        } catch (IOException | RuntimeException e) {
            throw new DamagedObjectException(location, "it cannot be used as a map: " + e.getMessage(), e);
        }
    }
}
