package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.page.ChunkMap;
import io.tidemark.format.parquet.page.ChunkMap.Piece;
import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.parquet.page.LoneValues;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.page.PlainValues;
import io.tidemark.format.parquet.page.Window;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** One chunk's share of a fetch by its map. Its reads can be made in any order, on any threads. */
final class MappedColumn implements FetchedColumn {
    /** The rows among the wanted ones, from one index up to another, that a piece holds. */
    private record Wanted(Piece piece, int from, int to) {}

    /** The dictionary, some pages, or pieces of values that begin at the same byte, of which the last is the longest. */
    final class Read {
        private final List<Wanted> wanted = new ArrayList<>(1);
        private Slice slice;
        private int checksum;
        private byte[] kept = NOTHING;

        private Read(int start, int length, int checksum) {
            this.slice = new Slice(file.stored().location(), chunk.start() + start, length);
            this.checksum = checksum;
            if (start < 0 || length <= 0 || length > chunk.length() - start) {
                throw damaged(UNLIKE_THE_MAP, null);
            }
        }

        Slice slice() {
            return slice;
        }

        /** How long a buffer {@link #take} needs. */
        int decompressedBytes() {
            return wanted.isEmpty() ? 0 : Math.max(0, last().size());
        }

        /** Returns how many bytes it has kept. */
        long take(ByteBuffer stored, byte[] buffer) {
            if (Envelope.checksum(stored.array(), stored.position(), stored.remaining()) != checksum) {
                throw damaged("have changed since they were mapped", null);
            }
            if (wanted.isEmpty() || last().isPages()) {
                kept = Arrays.copyOfRange(stored.array(), stored.position(), stored.limit());
                return kept.length;
            }
            try {
                return takeValues(stored, buffer);
            } catch (IOException e) {
                throw damaged("cannot be decompressed", e);
            } catch (IndexOutOfBoundsException e) {
                throw damaged(UNLIKE_THE_MAP, e);
            }
        }

        private long takeValues(ByteBuffer stored, byte[] buffer) throws IOException {
            if (!last().isCompressed()) {
                return pick(wanted.get(0), stored.array(), stored.position());
            }
            last().decompress(chunk, stored, buffer);
            long bytes = 0;
            for (Wanted some : wanted) {
                bytes += pick(some, buffer, some.piece().skip());
            }
            return bytes;
        }

        private Piece last() {
            return wanted.get(wanted.size() - 1).piece();
        }

        private PageStream pages(int firstRow) {
            Window window =
                    new Window(file.stored(), slice.offset(), slice.offset() + kept.length, ByteBuffer.wrap(kept));
            return new PageStream(chunk, window, firstRow, dictionary, page);
        }

        private DamagedObjectException damaged(String problem, @Nullable Throwable cause) {
            return file.stored().damaged(chunk.leaf(), "the bytes at " + slice.offset() + " " + problem, cause);
        }
    }

    private static final String UNLIKE_THE_MAP = "are not as the file's map says";
    private static final byte[] NOTHING = {};
    private static final int FEW_ROWS_PER_PAGE = 8;

    private final OpenFile file;
    private final Chunk chunk;
    private final ChunkMap map;
    private final int[] rows;
    private final byte[] @Nullable [] values;
    private final List<Read> reads = new ArrayList<>();
    private final Deque<Read> ofPages = new ArrayDeque<>(1);
    private final Page page;
    private final LoneValues lone;
    private final Cursor inValues;
    private @Nullable Cursor inPages;
    private @Nullable PlainValues dictionary;
    private @Nullable Read ofDictionary;
    private int sought;

    /** @param rows ascending and distinct */
    MappedColumn(OpenFile file, Chunk chunk, ChunkMap map, int[] rows, Allowance memory) {
        this.file = file;
        this.chunk = chunk;
        this.map = map;
        this.rows = rows;
        this.values = new byte[rows.length][];
        this.page = new Page(memory);
        this.lone = new LoneValues(file.stored(), chunk, memory);
        this.inValues = new Cursor(lone);
        for (int from = 0, to; from < rows.length; from = to) {
            to = from + 1;
            if (!map.nulls().contains(rows[from])) {
                Piece piece = map.pieceOf(rows[from]);
                while (to < rows.length && rows[to] < piece.endRow()) {
                    to++;
                }
                plan(new Wanted(piece, from, to));
            }
        }
    }

    void listReads(List<Read> all) {
        if (ofDictionary != null) {
            all.add(ofDictionary);
        }
        all.addAll(reads);
    }

    @Override
    public Cursor seek(int row) {
        int index = sought++;
        Read pages = ofPages.peek();
        if (pages == null || index < pages.wanted.get(0).from()) {
            lone.offer(values[index]);
            return inValues;
        }
        Wanted wanted = pages.wanted.get(0);
        if (inPages == null || index == wanted.from()) {
            decodeDictionary();
            page.expectFewReads(chunk.leaf().maxRepetition() == 0 && wanted.to() - index <= FEW_ROWS_PER_PAGE);
            inPages = new Cursor(pages.pages(wanted.piece().firstRow()));
        }
        inPages.skipRows(row - (index == wanted.from() ? wanted.piece().firstRow() : rows[index - 1] + 1));
        if (sought == wanted.to()) {
            ofPages.remove();
        }
        return inPages;
    }

    private void plan(Wanted wanted) {
        Piece piece = wanted.piece();
        Read read = new Read(piece.start(), piece.length(), piece.checksum());
        Read before = reads.isEmpty() ? null : reads.get(reads.size() - 1);
        if (before != null
                && piece.isCompressed()
                && before.last().start() == piece.start()
                && before.last().size() <= piece.size()) {
            before.slice = read.slice;
            before.checksum = read.checksum;
            before.wanted.add(wanted);
            return;
        }
        read.wanted.add(wanted);
        reads.add(read);
        if (piece.isPages()) {
            ofPages.add(read);
        }
        if (piece.needsDictionary() && dictionary == null && ofDictionary == null) {
            dictionary = file.cache().ifPresent(dictionaryKey());
            ofDictionary = dictionary == null ? new Read(0, map.dictionaryLength(), map.dictionaryChecksum()) : null;
        }
    }

    /** Copies the wanted values out of a piece's, which begin there, and returns their length. */
    private long pick(Wanted wanted, byte[] plain, int start) {
        RoaringBitmap nulls = map.nulls();
        long bytes = 0;
        int at = start;
        for (int i = wanted.from(), row = wanted.piece().firstRow(); i < wanted.to(); row = rows[i++] + 1) {
            for (long before = rows[i] - row - nulls.rangeCardinality(row, rows[i]); before > 0; before--) {
                at += lengthAt(plain, at);
            }
            if (!nulls.contains(rows[i])) {
                int length = lengthAt(plain, at);
                values[i] =
                        Arrays.copyOfRange(plain, Objects.checkFromIndexSize(at, length, plain.length), at + length);
                at += length;
                bytes += length;
            }
        }
        return bytes;
    }

    private int lengthAt(byte[] plain, int at) {
        return chunk.leaf().width() > 0
                ? chunk.leaf().width()
                : Integer.BYTES + Objects.checkIndex(LittleEndian.getInt(plain, at), plain.length);
    }

    private void decodeDictionary() {
        if (ofDictionary != null) {
            PageStream stream = ofDictionary.pages(0);
            stream.requireEndAt(0);
            dictionary = Objects.requireNonNull(stream.dictionary());
            file.cache().put(dictionaryKey(), dictionary, dictionary.sizeInBytes());
            ofDictionary = null;
        }
    }

    private CacheKey dictionaryKey() {
        return new ColumnFetch.DictionaryKey(file.origin(), chunk.start());
    }
}
