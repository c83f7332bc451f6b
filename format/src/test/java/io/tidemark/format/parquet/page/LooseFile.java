package io.tidemark.format.parquet.page;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.tidemark.format.fuzz.Damage;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.store.MemoryStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPOutputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;
import org.xerial.snappy.Snappy;

/** A Parquet file taken apart into its footer and its decompressed pages, to be changed and put together again. */
public final class LooseFile {
    /** Only version 2 keeps its levels apart from its body. */
    public static final class LoosePage {
        public final PageHeader header;
        private int rows;
        public byte[] levels;
        public byte[] body;

        /** Has the last word, once the sizes and the checksum are set. */
        public Consumer<PageHeader> headerChange = header -> {};

        public UnaryOperator<byte[]> storedChange = UnaryOperator.identity();

        public LoosePage(PageHeader header, byte[] levels, byte[] body) {
            this.header = header;
            this.levels = levels;
            this.body = body;
        }
    }

    public final List<List<LoosePage>> chunks = new ArrayList<>();
    public Consumer<FileMetaData> footerChange = footer -> {};
    public Consumer<OffsetIndex> indexChange = index -> {};
    private final FileMetaData metadata;

    public LooseFile(byte[] file) throws IOException {
        MemoryStore store = new MemoryStore();
        store.put("file", file);
        Trailer trailer = Trailer.find(new StoredFile(store, "file", null), file.length);
        metadata = trailer.decode();
        metadata.getRow_groups().removeIf(group -> group.getNum_rows() == 0);
        List<Chunk> stored = Footer.of(trailer, metadata).groups().stream()
                .flatMap(group -> group.chunks().stream())
                .toList();
        for (Chunk chunk : stored) {
            List<LoosePage> pages = new ArrayList<>();
            for (InputStream in = new ByteArrayInputStream(file, (int) chunk.start(), (int) chunk.length());
                    in.available() > 0; ) {
                pages.add(read(in, chunk.codec()));
            }
            PageStream decoded = new PageStream(
                    chunk,
                    new Window(new StoredFile(store, "file", null), chunk.start(), chunk.end(), ByteBuffer.allocate(0)),
                    0,
                    null,
                    new Page(bytes -> {}));
            for (LoosePage page : pages) {
                page.rows = PageDecoder.entries(page.header);
                if (page.rows > 0 && chunk.leaf().maxRepetition() > 0 && decoded.next()) {
                    page.rows = decoded.page().rowsStarted();
                }
            }
            chunks.add(pages);
        }
    }

    /** Compresses in ways that the codecs allow, and their usual compressors do not use.  */
    public byte[] write(CompressionCodec codec, boolean checksums, boolean indexes, Random random) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(Trailer.magic());
        List<ColumnChunk> entries = metadata.getRow_groups().stream()
                .flatMap(group -> group.getColumns().stream())
                .toList();
        for (int i = 0; i < entries.size(); i++) {
            int start = out.size();
            OffsetIndex index = new OffsetIndex(new ArrayList<>());
            long rows = 0;
            for (LoosePage page : chunks.get(i)) {
                if (page.header.isSetData_page_header() || page.header.isSetData_page_header_v2()) {
                    index.addToPage_locations(new PageLocation(out.size(), 0, rows));
                }
                rows += page.rows;
                write(page, codec, checksums, random, out);
            }
            ColumnChunk entry = entries.get(i).setOffset_index_offset(out.size());
            entry.getMeta_data()
                    .setCodec(codec)
                    .setDictionary_page_offset(start)
                    .setData_page_offset(index.getPage_locations().get(0).getOffset())
                    .setTotal_compressed_size(out.size() - start)
                    .unsetKey_value_metadata();
            if (indexes) {
                indexChange.accept(index);
                Util.writeOffsetIndex(index, out);
            }
            entry.setOffset_index_length(out.size() - (int) entry.getOffset_index_offset());
        }
        footerChange.accept(metadata);
        out.write(Trailer.encode("file", out.size(), metadata).bytes());
        return out.toByteArray();
    }

    private static LoosePage read(InputStream in, CompressionCodec codec) throws IOException {
        PageHeader header = Util.readPageHeader(in);
        DataPageHeaderV2 second = header.getData_page_header_v2();
        byte[] levels = in.readNBytes(
                second == null
                        ? 0
                        : second.getRepetition_levels_byte_length() + second.getDefinition_levels_byte_length());
        byte[] body = in.readNBytes(header.getCompressed_page_size() - levels.length);
        if (codec == CompressionCodec.UNCOMPRESSED || (second != null && !second.isIs_compressed())) {
            return new LoosePage(header, levels, body);
        }
        byte[] plain = new byte[header.getUncompressed_page_size() - levels.length];
        if (plain.length > 0) {
            Codecs.decompress(codec, ByteBuffer.wrap(body), plain, plain.length);
        }
        return new LoosePage(header, levels, plain);
    }

    private static void write(LoosePage page, CompressionCodec codec, boolean checksum, Random random, OutputStream out)
            throws IOException {
        PageHeader header = page.header;
        boolean compressed = !header.isSetData_page_header_v2()
                || header.getData_page_header_v2()
                        .setIs_compressed(random.nextInt(4) > 0)
                        .isIs_compressed();
        byte[] body = page.storedChange.apply(compressed ? compress(codec, page.body, random) : page.body);
        byte[] all = ByteBuffer.allocate(page.levels.length + body.length)
                .put(page.levels)
                .put(body)
                .array();
        header.setUncompressed_page_size(page.levels.length + page.body.length)
                .setCompressed_page_size(all.length)
                .setCrc(PageSeal.bodyChecksum(all, 0, all.length))
                .setCrcIsSet(checksum);
        page.headerChange.accept(header);
        Util.writePageHeader(header, out);
        out.write(all);
    }

    private static byte[] compress(CompressionCodec codec, byte[] plain, Random random) throws IOException {
        return switch (codec) {
            case UNCOMPRESSED -> plain;
            case SNAPPY -> random.nextBoolean() ? Snappy.compress(plain) : oddSnappy(plain, random);
            case LZ4, LZ4_RAW -> LZ4Factory.safeInstance().fastCompressor().compress(plain);
            case ZSTD, GZIP -> inFrames(codec, plain, random);
            case BROTLI, LZO -> throw new IllegalArgumentException("There is no compressor for " + codec);
        };
    }

    private static byte[] inFrames(CompressionCodec codec, byte[] plain, Random random) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        int from = 0;
        do {
            int to = random.nextInt(3) > 0 ? plain.length : random.nextInt(from, plain.length + 1);
            if (codec == CompressionCodec.ZSTD && random.nextBoolean()) {
                // Only this one states its size.
                out.write(Zstd.compress(Arrays.copyOfRange(plain, from, to), 1));
            } else {
                try (OutputStream frame = codec == CompressionCodec.GZIP
                        ? new GZIPOutputStream(out)
                        : new ZstdOutputStreamNoFinalizer(out, RecyclingBufferPool.INSTANCE, 1)
                                .setChecksum(random.nextBoolean())) {
                    frame.write(plain, from, to - from);
                }
            }
            from = to;
        } while (from < plain.length);
        return out.toByteArray();
    }

    /** Has every kind of tag, numbers that are wider than need be, and copies from beyond 64 KiB. */
    static byte[] oddSnappy(byte[] plain, Random random) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.writeBytes(Damage.varint(plain.length));
        int[] seen = new int[1 << 12];
        int longestLiteral = 1 << random.nextInt(19);
        int copyOneIn = 1 << 4 * random.nextInt(4);
        int pending = 0;
        for (int at = 0; at < plain.length - Integer.BYTES; ) {
            int slot = LittleEndian.getInt(plain, at) * 0x9E3779B1 >>> 20;
            int distance = at - seen[slot];
            seen[slot] = seen[slot] == 0 || random.nextInt(64) == 0 ? at : seen[slot];
            int most = distance > 0 && random.nextInt(copyOneIn) == 0
                    ? Math.min(plain.length - at, 1 + random.nextInt(64))
                    : 0;
            int length = 0;
            while (length < most && plain[at + length] == plain[at + length - distance]) {
                length++;
            }
            if (length > 0 || at - pending >= longestLiteral) {
                literal(plain, pending, at, random, out);
                pending = at + length;
            }
            if (length >= 4 && length < 12 && distance < 1 << 11 && random.nextBoolean()) {
                tag(1 | (length - 4) << 2 | distance >> 8 << 5, distance, 1, out);
            } else if (length > 0) {
                boolean far = distance >= 1 << 16 || random.nextInt(8) == 0;
                tag((far ? 3 : 2) | (length - 1) << 2, distance, far ? 4 : 2, out);
            }
            at += Math.max(1, length);
        }
        literal(plain, pending, plain.length, random, out);
        return out.toByteArray();
    }

    private static void literal(byte[] plain, int from, int to, Random random, ByteArrayOutputStream out) {
        int stated = to - from - 1;
        if (stated >= 0) {
            int bytes =
                    stated < 60 && random.nextInt(8) > 0 ? 0 : random.nextInt((Hybrid.bitWidth(stated | 1) + 7) / 8, 5);
            tag((bytes == 0 ? stated : 59 + bytes) << 2, stated, bytes, out);
            out.write(plain, from, to - from);
        }
    }

    private static void tag(int tag, int number, int bytes, ByteArrayOutputStream out) {
        out.write(tag);
        for (int i = 0; i < bytes; i++) {
            out.write(number >>> 8 * i);
        }
    }
}
