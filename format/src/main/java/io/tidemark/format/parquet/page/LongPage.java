package io.tidemark.format.parquet.page;

import io.tidemark.core.Allowance;
import io.tidemark.core.HighWater;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Physical;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.page.PageMap.Block;
import io.tidemark.format.parquet.page.PageMap.Mark;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Picks rows from a large page of plain values, holding only a few blocks of it. The first reading stops after the last
 * wanted row, unless the rest could show damage. It leaves a {@link PageMap}, by which later ones read only their rows'
 * blocks. Whatever is unusual or amiss is left to the {@link PageDecoder}, which reads the page or says what is wrong.
 */
public final class LongPage {
    private static final Set<CompressionCodec> CODECS =
            Set.of(CompressionCodec.UNCOMPRESSED, CompressionCodec.SNAPPY, CompressionCodec.ZSTD);

    /** Damage that shifts the values makes nonsense of the next lengths. */
    private static final int LENGTHS_CHECKED_AFTER = 4;

    /** Up to this size, zstd is better given all of a page at once. */
    private static final int SMALL_ZSTD_BYTES = 4 << 20;

    /** The file offsets of a page, header included, and how many rows it has. */
    public record Extent(long start, long end, int rows) {}

    /** Consecutive stored bytes, which hold the wanted values from a mark through the last. */
    private record Stretch(Mark from, int lastValue, long start, long end, long likelyEnd) {}

    private final StoredFile file;
    private final Chunk chunk;
    private final Extent extent;
    private final int[] rows;
    private final @Nullable PageMap known;
    private final List<Block> blocks = new ArrayList<>();
    private final List<Mark> marks = new ArrayList<>();
    private final List<Stretch> stretches = new ArrayList<>();
    private @Nullable PageMap learnt;
    private int[] values = {};
    private int nextValue;

    /** @param rows of the page, ascending and distinct */
    public LongPage(StoredFile file, Chunk chunk, Extent extent, int[] rows, @Nullable PageMap known) {
        this.file = file;
        this.chunk = chunk;
        this.extent = extent;
        this.rows = rows;
        this.known = known;
        if (known != null) {
            blocks.addAll(known.blocks());
            marks.addAll(known.marks());
            plan(known);
        }
    }

    /** Whether a page of this many stored bytes is worth trying. */
    public static boolean mayBe(Chunk chunk, long storedBytes) {
        Leaf leaf = chunk.leaf();
        return storedBytes > PageBytes.LEAST_READ_BYTES
                && chunk.seal() == null
                && CODECS.contains(chunk.codec())
                && leaf.maxRepetition() == 0
                && leaf.maxDefinition() <= 1
                && leaf.physical() != Physical.BOOLEAN;
    }

    /**
     * Gives each value of a chunk of such pages, with its length. Returns the definition levels at which a value is
     * missing, or null if the chunk must be decoded whole after all.
     */
    public static @Nullable BitSet visitAll(
            StoredFile file, Chunk chunk, Allowance memory, ObjIntConsumer<byte[]> visitor) {
        if (!mayBe(chunk, chunk.end() - chunk.start())) {
            return null;
        }
        BitSet levels = new BitSet();
        HighWater valueMemory = new HighWater(memory);
        long start = chunk.start();
        try {
            for (int rowsLeft = chunk.rows(); rowsLeft > 0; ) {
                byte[] first = file.read(start, Math.min(chunk.end(), start + PageBytes.LEAST_READ_BYTES));
                Window window = new Window(file, start, chunk.end(), ByteBuffer.wrap(first));
                PageHeader header = new PageStream(chunk, window, 0, null, new Page(memory)).readHeader();
                Extent extent = new Extent(
                        start, window.position() + header.getCompressed_page_size(), PageDecoder.entries(header));
                rowsLeft -= extent.rows();
                if (extent.rows() <= 0 || rowsLeft < 0 || (rowsLeft > 0 && extent.end() == chunk.end())) {
                    return null;
                }
                if (new LongPage(file, chunk, extent, new int[0], null)
                        .visit(header, window, memory, valueMemory, visitor)) {
                    levels.set(0);
                }
                start = extent.end();
            }
            return levels;
        } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException amiss) {
            return null;
        }
    }

    /** Returns whether the page has nulls. */
    private boolean visit(
            PageHeader header, Window window, Allowance memory, HighWater valueMemory, ObjIntConsumer<byte[]> visitor)
            throws IOException {
        requirePlain(header);
        try (PageBytes bytes =
                new PageBytes(chunk, window, header.getUncompressed_page_size(), extent.end(), blocks, 0)) {
            bytes.expectToReadTo(extent.end());
            bytes.begin();
            RoaringBitmap nulls = readNulls(bytes, memory);
            byte[] value = {};
            for (int left = extent.rows() - nulls.getCardinality(); left > 0; left--) {
                int length = chunk.leaf().width() > 0 ? chunk.leaf().width() : bytes.readLength();
                if (length > value.length) {
                    value = valueMemory.reach(length, () -> new byte[length]);
                }
                bytes.read(value, 0, length);
                visitor.accept(value, length);
            }
            if (bytes.finish() != header.getCrc() && header.isSetCrc()) {
                throw new IOException("it does not match its checksum");
            }
            return !nulls.isEmpty();
        }
    }

    /** What {@link #pick} needs. With no map it is one read, from the page's start. */
    public List<Slice> firstReads() {
        if (known != null) {
            return stretches.stream()
                    .map(stretch -> firstRead(stretch.start(), stretch.likelyEnd()))
                    .toList();
        }
        // Writers that give an offset index mostly give checksums too.
        boolean likelyWhole = chunk.indexLength() > 0 || chunk.leaf().width() > 0;
        return List.of(firstRead(extent.start(), likelyWhole ? extent.end() : likelyEnd()));
    }

    /** Whether {@link #pick} may have to wait for the store, or has more than a few blocks to decompress. */
    public boolean explores() {
        return known == null
                || stretches.stream()
                        .anyMatch(stretch -> stretch.lastValue() >= lastMark().value());
    }

    /** The rows as a page of their own, or null if the page must be decoded whole. It leaves the bytes as they are. */
    public @Nullable Pages pick(List<ByteBuffer> firstBytes, Allowance memory) {
        try {
            return known == null ? pickAfresh(firstBytes.get(0), memory) : pickByMap(known, firstBytes, memory);
        } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException amiss) {
            learnt = PageMap.UNSUITED;
            return null;
        }
    }

    /** A better map than it was given, if {@link #pick} has made one. */
    public @Nullable PageMap learnt() {
        return learnt;
    }

    private void plan(PageMap map) {
        findValues(map.nulls());
        for (int value : values) {
            int place = map.markOf(value);
            Mark from = marks.get(place);
            long start = map.startOf(from.block());
            boolean mapped = place + 1 < marks.size();
            long end = mapped
                    ? blocks.get((marks.get(place + 1).at() - 1) / PageBytes.BLOCK_BYTES)
                            .end()
                    : map.end();
            long likelyEnd = mapped ? end : Math.min(end, Math.max(likelyEnd(), start + PageBytes.LEAST_READ_BYTES));
            if (!stretches.isEmpty()
                    && start <= stretches.get(stretches.size() - 1).end()) {
                Stretch joined = stretches.remove(stretches.size() - 1);
                from = joined.from();
                start = joined.start();
            }
            stretches.add(new Stretch(from, value, start, end, likelyEnd));
        }
    }

    private Pages pickByMap(PageMap map, List<ByteBuffer> firstBytes, Allowance memory) throws IOException {
        PickedRows picked = new PickedRows(file, chunk, memory, rows, map.nulls());
        for (int i = 0; i < stretches.size(); i++) {
            Stretch stretch = stretches.get(i);
            Window window = new Window(file, stretch.start(), stretch.end(), firstBytes.get(i));
            try (PageBytes bytes = new PageBytes(
                    chunk,
                    window,
                    map.size(),
                    stretch.end(),
                    blocks,
                    stretch.from().at())) {
                bytes.expectToReadTo(stretch.likelyEnd());
                walk(bytes, stretch.from().value(), stretch.lastValue() + 1, picked);
                if (stretch.lastValue()
                        >= map.marks().get(map.marks().size() - 1).value()) {
                    stopAt(bytes, stretch.lastValue() + 1, map.nulls());
                    learnt = new PageMap(map.size(), map.end(), map.nulls(), blocks, marks);
                }
            }
        }
        return picked;
    }

    private Pages pickAfresh(ByteBuffer firstBytes, Allowance memory) throws IOException {
        Window window = new Window(file, extent.start(), extent.end(), firstBytes);
        PageHeader header = new PageStream(chunk, window, 0, null, new Page(memory)).readHeader();
        requirePlain(header);
        int size = header.getUncompressed_page_size();
        long end = window.position() + header.getCompressed_page_size();
        boolean zstd = chunk.codec() == CompressionCodec.ZSTD;
        // A checksum is of the stored bytes, so only a map gains from decompressing the rest, and zstd can have none.
        boolean sumsRest = header.isSetCrc() && zstd;
        // Values of one width have no lengths to show a shift.
        boolean whole = !sumsRest && (header.isSetCrc() || chunk.leaf().width() > 0);
        if (whole && zstd && size <= SMALL_ZSTD_BYTES) {
            throw new IOException("nothing is gained");
        }
        try (PageBytes bytes = new PageBytes(chunk, window, size, end, blocks, 0)) {
            bytes.begin();
            RoaringBitmap nulls = readNulls(bytes, memory);
            // Only the number of values can show that a null has become one.
            whole |= !sumsRest && (!nulls.isEmpty() || bytes.endsInChecksum());
            bytes.expectToReadTo(whole || sumsRest ? end : likelyEnd());
            findValues(nulls);
            PickedRows picked = new PickedRows(file, chunk, memory, rows, nulls);
            int endValue = whole ? extent.rows() - nulls.getCardinality() : rows[rows.length - 1] + 1;
            marks.add(new Mark(0, bytes.position()));
            walk(bytes, 0, endValue, picked);
            stopAt(bytes, endValue, nulls);
            if (sumsRest
                    ? bytes.sumRest() != header.getCrc()
                    : whole && bytes.finish() != header.getCrc() && header.isSetCrc()) {
                throw new IOException("it does not match its checksum");
            }
            // A block of zstd needs those before it.
            learnt = zstd ? null : new PageMap(size, end, nulls, blocks, marks);
            return picked;
        }
    }

    private void requirePlain(PageHeader header) throws IOException {
        DataPageHeader details = header.getData_page_header();
        if (header.getType() != PageType.DATA_PAGE
                || details == null
                || details.getEncoding() != Encoding.PLAIN
                || details.getNum_values() != extent.rows()
                || extent.rows() > Page.MAX_ENTRIES
                || (chunk.leaf().maxDefinition() > 0 && details.getDefinition_level_encoding() != Encoding.RLE)) {
            throw new IOException("it is not one page of plain values");
        }
    }

    private RoaringBitmap readNulls(PageBytes bytes, Allowance memory) throws IOException {
        RoaringBitmap nulls = new RoaringBitmap();
        if (chunk.leaf().maxDefinition() == 0) {
            return nulls;
        }
        HighWater levelMemory = new HighWater(memory);
        int length = bytes.readLength();
        ByteBuffer encoded = levelMemory.reach(length, () -> ByteBuffer.allocate(length));
        bytes.read(encoded.array(), 0, length);
        if (!Hybrid.isOneRun(encoded, 1, extent.rows())) {
            int[] levels =
                    levelMemory.reach(length + (long) Integer.BYTES * extent.rows(), () -> new int[extent.rows()]);
            Hybrid.decode(encoded, 1, levels, levels.length, 1);
            for (int row = 0; row < levels.length; row++) {
                if (levels[row] == 0) {
                    nulls.add(row);
                }
            }
        }
        return nulls;
    }

    private void findValues(RoaringBitmap nulls) {
        values = Arrays.stream(rows)
                .filter(row -> !nulls.contains(row))
                .map(row -> row - nulls.rank(row))
                .toArray();
    }

    /** Takes the wanted values among these, and marks the new ones. */
    private void walk(PageBytes bytes, int from, int to, PickedRows picked) throws IOException {
        int width = chunk.leaf().width();
        Mark last = lastMark();
        for (int value = from; value < to; value++) {
            int at = bytes.position();
            int length = width > 0 ? width : bytes.readLength();
            if (nextValue < values.length && values[nextValue] == value) {
                picked.add(bytes, length);
                nextValue++;
            } else {
                bytes.skip(length);
            }
            if (value > last.value() && (bytes.position() - 1) / PageBytes.BLOCK_BYTES != last.block()) {
                last = new Mark(value, at);
                marks.add(last);
            }
        }
    }

    /** Ends the map before this value. */
    private void stopAt(PageBytes bytes, int value, RoaringBitmap nulls) throws IOException {
        if (value > lastMark().value()) {
            marks.add(new Mark(value, bytes.position()));
        }
        int left = extent.rows() - nulls.getCardinality() - value;
        for (int i = 0; i < Math.min(left, LENGTHS_CHECKED_AFTER); i++) {
            bytes.skip(bytes.readLength());
        }
    }

    private Mark lastMark() {
        return marks.get(marks.size() - 1);
    }

    /** Where the last wanted row's block ends if all rows are alike. */
    private long likelyEnd() {
        long share = (extent.end() - extent.start()) * (rows[rows.length - 1] + 1) / extent.rows();
        return Math.min(extent.end(), extent.start() + share + PageBytes.LEAST_READ_BYTES);
    }

    private Slice firstRead(long start, long likelyEnd) {
        return new Slice(file.location(), start, Math.min(likelyEnd - start, PageBytes.MOST_READ_BYTES));
    }
}
