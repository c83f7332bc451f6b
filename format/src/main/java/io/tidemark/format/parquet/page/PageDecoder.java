package io.tidemark.format.parquet.page;

import io.tidemark.core.Buffers;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Physical;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** Decodes pages of both versions. Damage that no checksum caught ends in some exception, never out of bounds later. */
final class PageDecoder {

    private PageDecoder() {}

    /** About what decoding takes, going by the header. A count that no page can have is left for decoding to report. */
    static long memoryFor(Chunk chunk, PageHeader header) {
        long entries = entries(header);
        long bytes = Page.withHeadroom(header.getUncompressed_page_size());
        if (header.isSetDictionary_page_header()) {
            // Its values, their bounds, and their encoding as keys.
            return 3 * bytes;
        }
        int arrays = chunk.leaf().maxRepetition() > 0 ? 3 : 2;
        return bytes + (entries > Math.min(chunk.values(), Page.MAX_ENTRIES) ? 0 : entries * arrays * Integer.BYTES);
    }

    /** How many values and nulls a page says that it has. */
    static int entries(PageHeader header) {
        if (header.isSetData_page_header()) {
            return header.getData_page_header().getNum_values();
        }
        return header.isSetData_page_header_v2()
                ? header.getData_page_header_v2().getNum_values()
                : 0;
    }

    static boolean needsDictionary(PageHeader header) {
        return (header.isSetData_page_header()
                        && isOfIds(header.getData_page_header().getEncoding()))
                || (header.isSetData_page_header_v2()
                        && isOfIds(header.getData_page_header_v2().getEncoding()));
    }

    private static boolean isOfIds(Encoding encoding) {
        return encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY;
    }

    /** The result shares no memory with the input, so it can be cached unless the page reuses dictionaries. */
    static PlainValues dictionary(Chunk chunk, PageHeader header, ByteBuffer body, Page page) throws IOException {
        DictionaryPageHeader details = header.getDictionary_page_header();
        if (details.getEncoding() != Encoding.PLAIN && details.getEncoding() != Encoding.PLAIN_DICTIONARY) {
            throw new IllegalArgumentException("a dictionary cannot be " + details.getEncoding());
        }
        int size = header.getUncompressed_page_size();
        byte[] bytes = chunk.codec() == CompressionCodec.UNCOMPRESSED
                ? Arrays.copyOfRange(body.array(), body.position(), body.limit())
                : page.roomForDictionary(size);
        if (chunk.codec() != CompressionCodec.UNCOMPRESSED && size > 0) {
            Codecs.decompress(chunk.codec(), body, bytes, size);
        }
        PlainValues dictionary = new PlainValues();
        plain(
                chunk.leaf(),
                ByteBuffer.wrap(bytes, 0, chunk.codec() == CompressionCodec.UNCOMPRESSED ? bytes.length : size),
                checkedCount(details.getNum_values(), Page.MAX_ENTRIES),
                dictionary);
        return dictionary;
    }

    static void data(Chunk chunk, PageHeader header, ByteBuffer body, @Nullable PlainValues dictionary, Page page)
            throws IOException {
        Leaf leaf = chunk.leaf();
        page.repeats = leaf.maxRepetition() > 0;
        page.maxDefinition = leaf.maxDefinition();
        int size = header.getUncompressed_page_size();
        if (header.getType() == PageType.DATA_PAGE) {
            DataPageHeader details = header.getData_page_header();
            page.count = checkedCount(details.getNum_values(), chunk.values());
            ByteBuffer data = decompress(chunk.codec(), body, size, page);
            ByteBuffer repetitions =
                    levelsV1(data, details.getRepetition_level_encoding(), leaf.maxRepetition(), page.count);
            ByteBuffer definitions =
                    levelsV1(data, details.getDefinition_level_encoding(), leaf.maxDefinition(), page.count);
            levels(leaf, repetitions, definitions, page);
            values(leaf, details.getEncoding(), data, dictionary, page);
        } else {
            DataPageHeaderV2 details = header.getData_page_header_v2();
            page.count = checkedCount(details.getNum_values(), chunk.values());
            ByteBuffer repetitions = take(body, details.getRepetition_levels_byte_length());
            ByteBuffer definitions = take(body, details.getDefinition_levels_byte_length());
            size -= repetitions.remaining() + definitions.remaining();
            levels(leaf, repetitions, definitions, page);
            ByteBuffer data = details.isIs_compressed() ? decompress(chunk.codec(), body, size, page) : body;
            values(leaf, details.getEncoding(), data, dictionary, page);
        }
    }

    private static int checkedCount(int count, long limit) {
        if (count < 0 || count > Math.min(limit, Page.MAX_ENTRIES)) {
            throw new IllegalArgumentException("it cannot hold " + count + " values");
        }
        return count;
    }

    private static ByteBuffer decompress(CompressionCodec codec, ByteBuffer body, int size, Page page)
            throws IOException {
        if (codec == CompressionCodec.UNCOMPRESSED) {
            return body;
        }
        if (page.decompressed.length < size) {
            page.decompressed = Buffers.grow(page.decompressed, 0, Page.withHeadroom(size));
        }
        if (size != 0) {
            Codecs.decompress(codec, body, page.decompressed, size);
        }
        return ByteBuffer.wrap(page.decompressed, 0, size).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Takes one kind of level off the front of the data, and returns it in the hybrid encoding. */
    private static ByteBuffer levelsV1(ByteBuffer data, Encoding encoding, int maxLevel, int count) throws IOException {
        if (maxLevel == 0) {
            return take(data, 0);
        }
        return switch (encoding) {
            case RLE -> take(data, data.getInt());
            case BIT_PACKED ->
                RareEncodings.bitPackedLevels(
                        take(data, (int) (((long) count * Hybrid.bitWidth(maxLevel) + 7) / 8)), maxLevel, count);
            default -> throw new IllegalArgumentException("levels cannot be " + encoding);
        };
    }

    private static void levels(Leaf leaf, ByteBuffer repetitions, ByteBuffer definitions, Page page) {
        int count = page.count;
        page.rowsStarted = count;
        page.valueCount = count;
        if (page.repeats) {
            page.repetitions = Page.atLeast(page.repetitions, count);
            Hybrid.decode(
                    repetitions, Hybrid.bitWidth(leaf.maxRepetition()), page.repetitions, count, leaf.maxRepetition());
            page.rowsStarted = Page.occurrences(page.repetitions, 0, count, 0);
        }
        int max = leaf.maxDefinition();
        if (max > 0 && !Hybrid.isOneRun(definitions, max, count)) {
            page.definitions = Page.atLeast(page.definitions, count);
            Hybrid.decode(definitions, Hybrid.bitWidth(max), page.definitions, count, max);
            page.valueCount = Page.occurrences(page.definitions, 0, count, max);
        }
    }

    private static void values(
            Leaf leaf, Encoding encoding, ByteBuffer data, @Nullable PlainValues dictionary, Page page)
            throws IOException {
        page.dictionary = null;
        int count = page.valueCount;
        if (count == 0) {
            return;
        }
        switch (encoding) {
            case PLAIN -> plain(leaf, data, count, page.plain);
            case PLAIN_DICTIONARY, RLE_DICTIONARY -> {
                page.dictionary = Objects.requireNonNull(dictionary, "its dictionary is missing");
                page.idBitWidth = data.get();
                page.packedIds = page.fewValuesWanted ? data : null;
                if (!page.fewValuesWanted) {
                    page.ids = Page.atLeast(page.ids, count);
                    Hybrid.decode(data, page.idBitWidth, page.ids, count, page.dictionary.count() - 1);
                }
            }
            default ->
                page.plain.wrap(
                        RareEncodings.toPlain(leaf, encoding, data, count, page.expandedMemory), leaf.width(), count);
        }
    }

    private static void plain(Leaf leaf, ByteBuffer data, int count, PlainValues target) {
        target.wrap(leaf.physical() == Physical.BOOLEAN ? unpackBooleans(data, count) : data, leaf.width(), count);
    }

    private static ByteBuffer unpackBooleans(ByteBuffer bits, int count) {
        if (count > (long) Byte.SIZE * bits.remaining()) {
            throw new IllegalArgumentException("it is too short for " + count + " values");
        }
        byte[] bytes = new byte[count];
        for (int i = 0; i < count; i++) {
            bytes[i] = (byte) ((bits.get(bits.position() + i / 8) >> (i % 8)) & 1);
        }
        return ByteBuffer.wrap(bytes);
    }

    private static ByteBuffer take(ByteBuffer data, int length) {
        if (length < 0 || length > data.remaining()) {
            throw new IllegalArgumentException("its levels run past its end");
        }
        ByteBuffer front = ByteBuffer.wrap(data.array(), data.position(), length);
        data.position(data.position() + length);
        return front;
    }
}
