package io.tidemark.format.parquet.page;

import io.tidemark.core.Allowance;
import io.tidemark.core.Envelope;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Physical;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.page.ChunkMap.Piece;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Makes a {@link ChunkMap} in one pass, which decodes and checks every page. */
public final class ChunkMapper {
    private static final int READ_BYTES = 8 << 20;
    /** A reader holds all that it decompresses for a piece. Longer pages are better left to a {@link LongPage}. */
    private static final int MOST_SKIPPED_BYTES = 4 << 20;
    /** A page whose nulls would take more of the map than this share of its size stays whole. */
    private static final int PAGE_BYTES_PER_BYTE_OF_NULLS = 256;
    /** A smaller one is cheaper to cache than to read in parts. */
    private static final int LEAST_DICTIONARY_TO_CUT = 64 << 10;

    /**
     * @param start of the stored bytes, from the chunk's start
     * @param base where the body begins in the values' array
     */
    private record Body(int start, ByteBuffer stored, BodyCuts cuts, PlainValues values, int base) {
        int placeOf(int value) {
            return (values.fixedWidth() ? values.start(value) : values.bounds()[value]) - base;
        }

        BodyCuts.@Nullable Verbatim verbatimAround(int value) {
            return cuts.verbatimAround(placeOf(value), placeOf(value + 1));
        }
    }

    private final Chunk chunk;
    private final int pieceBytes;
    private final Window window;
    private final Page page;
    private final PageStream pages;
    private final List<Piece> pieces = new ArrayList<>();
    private final RoaringBitmap nulls = new RoaringBitmap();
    private @Nullable Body dictionary;
    private int dictionaryLength;
    private int dictionaryChecksum;
    /** Of all that is stored from the last page on that began with a row. */
    private CRC32C ofSpan = new CRC32C();

    private ChunkMapper(StoredFile file, Chunk chunk, int pieceBytes, Allowance memory) {
        this.chunk = chunk;
        this.pieceBytes = pieceBytes;
        this.window = new Window(file, chunk.start(), chunk.end(), ByteBuffer.allocate(0));
        this.page = new Page(memory);
        this.pages = new PageStream(chunk, window, 0, null, page);
        window.readInStepsOf(READ_BYTES);
    }

    /** It has no pieces if the chunk is better read without it. */
    public static ChunkMap map(StoredFile file, Chunk chunk, int pieceBytes, Allowance memory, Runnable betweenPages) {
        ChunkMapper mapper = new ChunkMapper(file, chunk, pieceBytes, memory);
        try {
            boolean suited = chunk.length() <= Integer.MAX_VALUE;
            while (suited && mapper.pages.hasHeader()) {
                betweenPages.run();
                suited = mapper.addPage();
            }
            return suited && mapper.pieces.stream().allMatch(piece -> piece.skip() <= MOST_SKIPPED_BYTES)
                    ? mapper.finish()
                    : ChunkMap.NONE;
        } catch (IOException e) {
            throw mapper.pages.damaged("a page cannot be decompressed again", e);
        } finally {
            mapper.page.release();
        }
    }

    /** Returns false for a dictionary that is not the first page. */
    private boolean addPage() throws IOException {
        int firstRow = pages.rowsSeen();
        int start = position();
        CRC32C ofPage = new CRC32C();
        Consumer<ByteBuffer> summing = bytes -> {
            ofPage.update(bytes.duplicate());
            ofSpan.update(bytes.duplicate());
        };
        PageHeader header = pages.readHeader(summing);
        ByteBuffer stored = pages.readBody(header);
        summing.accept(stored);
        boolean hasEntries = pages.take(header, stored.duplicate().order(stored.order()));
        if (header.getType() == PageType.DICTIONARY_PAGE) {
            dictionaryLength = position();
            dictionaryChecksum = (int) ofPage.getValue();
            if (stored.remaining() >= LEAST_DICTIONARY_TO_CUT) {
                ByteBuffer kept =
                        ByteBuffer.wrap(Arrays.copyOfRange(stored.array(), stored.position(), stored.limit()));
                dictionary = bodyOf(header, kept, Objects.requireNonNull(pages.dictionary()));
            }
            return start == 0;
        }
        if (!hasEntries || addValues(header, stored, firstRow)) {
            return true;
        }
        int kind = page.usesDictionary() ? Piece.PAGES_OF_IDS : Piece.PAGES;
        if (page.repetition(0) == 0) {
            ofSpan = ofPage;
        } else if (pieces.isEmpty()) {
            throw pages.damaged("it does not begin with a row", null);
        } else {
            // Old writers let a row run on into the next page.
            Piece begun = pieces.remove(pieces.size() - 1);
            firstRow = begun.firstRow();
            start = begun.start();
            kind = begun.needsDictionary() ? begun.size() : kind;
        }
        pieces.add(new Piece(firstRow, 0, start, position() - start, (int) ofSpan.getValue(), 0, kind));
        return true;
    }

    /** Returns false if the page must stay whole. */
    private boolean addValues(PageHeader header, ByteBuffer stored, int firstRow) throws IOException {
        Leaf leaf = chunk.leaf();
        if (page.repeats
                || page.valueCount == 0
                || leaf.physical() == Physical.BOOLEAN
                || (leaf.maxDefinition() > 1 && page.valueCount < page.count)) {
            return false;
        }
        boolean plain = header.getType() == PageType.DATA_PAGE
                && header.getData_page_header().getEncoding() == Encoding.PLAIN;
        Body body = plain && stored.remaining() > pieceBytes
                ? bodyOf(header, stored, page.values())
                : idsOnlyCountUp() ? dictionary : null;
        if (body == null) {
            return false;
        }
        RoaringBitmap absent = new RoaringBitmap();
        for (int entry = page.nextNull(0, page.count);
                entry < page.count;
                entry = page.nextNull(entry + 1, page.count)) {
            absent.add(firstRow + entry);
        }
        absent.runOptimize();
        if (!absent.isEmpty()
                && absent.serializedSizeInBytes() > body.stored().remaining() / PAGE_BYTES_PER_BYTE_OF_NULLS) {
            return false;
        }
        nulls.or(absent);
        int end = page.slot(0) + page.valueCount;
        for (int value = page.slot(0), entry = 0; value < end; ) {
            for (int next = addPiece(body, value, end, firstRow + entry); value < next; entry++) {
                value += page.hasValue(entry) ? 1 : 0;
            }
        }
        return true;
    }

    /** Distinct values fill a dictionary in the order of their rows, so those rows can be read from it with no ids. */
    private boolean idsOnlyCountUp() {
        return page.usesDictionary()
                && IntStream.range(0, page.valueCount).allMatch(value -> page.slot(value) == page.slot(0) + value);
    }

    /** Returns the value after the piece's last. */
    private int addPiece(Body body, int first, int end, int firstRow) {
        int from = body.placeOf(first);
        int next = first + 1;
        BodyCuts.Verbatim verbatim = body.verbatimAround(first);
        if (verbatim != null) {
            while (next < end && body.placeOf(next + 1) <= Math.min(verbatim.to(), from + pieceBytes)) {
                next++;
            }
            add(
                    body,
                    firstRow,
                    verbatim.storedAt() + from - verbatim.from(),
                    body.placeOf(next) - from,
                    0,
                    Piece.VERBATIM);
            return next;
        }
        Map.Entry<Integer, Integer> start = body.cuts().startBefore(from);
        Map.Entry<Integer, Integer> stop = body.cuts().endAfter(body.placeOf(next));
        while (next < end
                && body.placeOf(next + 1) <= Math.max(stop.getKey(), from + pieceBytes / 2)
                && body.verbatimAround(next) == null) {
            if (body.placeOf(++next) > stop.getKey()) {
                stop = body.cuts().endAfter(body.placeOf(next));
            }
        }
        add(
                body,
                firstRow,
                start.getValue(),
                stop.getValue() - start.getValue(),
                from - start.getKey(),
                stop.getKey() - start.getKey());
        return next;
    }

    private void add(Body body, int firstRow, int storedAt, int length, int skip, int size) {
        int checksum = Envelope.checksum(body.stored().array(), body.stored().position() + storedAt, length);
        pieces.add(new Piece(firstRow, 0, body.start() + storedAt, length, checksum, skip, size));
    }

    private @Nullable Body bodyOf(PageHeader header, ByteBuffer stored, PlainValues values) throws IOException {
        BodyCuts cuts = BodyCuts.of(chunk.codec(), stored, header.getUncompressed_page_size(), pieceBytes);
        int base = chunk.codec() == CompressionCodec.UNCOMPRESSED ? stored.position() : 0;
        return cuts == null ? null : new Body(position() - stored.remaining(), stored, cuts, values, base);
    }

    private int position() {
        return (int) (window.position() - chunk.start());
    }

    private ChunkMap finish() {
        if (pages.rowsSeen() != chunk.rows()) {
            throw pages.damaged("it has other rows than its footer says", null);
        }
        return new ChunkMap(
                dictionaryLength,
                dictionaryChecksum,
                nulls,
                pieces.stream().mapToInt(Piece::firstRow).toArray(),
                pieces.stream()
                        .flatMapToInt(piece -> IntStream.of(
                                piece.start(), piece.length(), piece.checksum(), piece.skip(), piece.size()))
                        .toArray());
    }
}
