package io.tidemark.format.parquet.page;

import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HighWater;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.ThriftBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.jspecify.annotations.Nullable;

/** Reads consecutive pages of a chunk, and checks them before anything in them is believed. */
public final class PageStream implements Pages {
    private static final int USUAL_HEADER_BYTES = 2 << 10;
    private static final int CHECK_READ_BYTES = 4 << 20;
    private static final int MAX_HEADER_BYTES = 16 << 20;
    /** The most that zstd can achieve. Of the other codecs only Brotli can do better. */
    private static final long MAX_COMPRESSION_RATIO = 1 << 15;

    private final Chunk chunk;
    private final Window window;
    private final Page page;
    private @Nullable PlainValues dictionary;
    private Supplier<@Nullable PlainValues> lateDictionary = () -> null;
    private long rowsBefore;
    private long pageStart;
    private IntConsumer onChecksummedPage = firstRow -> {};

    /**
     * @param firstRow the row of the group at which the window starts
     * @param dictionary the chunk's, if it has one and the window starts after it
     * @param page receives each page in turn
     */
    public PageStream(Chunk chunk, Window window, int firstRow, @Nullable PlainValues dictionary, Page page) {
        this.chunk = chunk;
        this.window = window;
        this.rowsBefore = firstRow;
        this.dictionary = dictionary;
        this.page = page;
    }

    /** Asked only by a page that needs it. Writers give a dictionary up once it is full, and many pages then do not. */
    public PageStream withDictionaryFrom(Supplier<@Nullable PlainValues> source) {
        lateDictionary = source;
        return this;
    }

    /** Whether the file's writer gave its pages checksums, as its first page shows. */
    public static boolean hasChecksums(StoredFile file, Footer footer) {
        return footer.groups().stream()
                .flatMap(group -> group.chunks().stream())
                .limit(1)
                .allMatch(chunk -> {
                    Window window = new Window(file, chunk.start(), chunk.end(), ByteBuffer.allocate(0));
                    window.readInStepsOf(USUAL_HEADER_BYTES);
                    return chunk.seal() != null
                            || new PageStream(chunk, window, 0, null, new Page(Allowance.CLAIMED))
                                    .readHeader()
                                    .isSetCrc();
                });
    }

    /** Decodes a chunk's pages. One that the heap has no room for ends the check, since that says nothing against its bytes. */
    public static void requireSound(StoredFile file, Chunk chunk, Scheduler scheduler) {
        Window window = new Window(file, chunk.start(), chunk.end(), ByteBuffer.allocate(0));
        window.readInStepsOf(CHECK_READ_BYTES);
        ReadRoom room = ReadRoom.ofReader(scheduler);
        Page page = new Page(file.limitOfPages().on(room));
        try (room) {
            PageStream pages = new PageStream(chunk, window, 0, null, page);
            while (pages.next()) {
                scheduler.giveWay();
            }
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
        } finally {
            page.release();
        }
    }

    /**
     * As {@link #requireSound}, but it decodes only the pages that need it: those with no checksum, and those of a repeated column,
     * whose rows no header counts. Returns where the data pages lie, unless the heap has ended the check.
     */
    static Optional<List<PageLocation>> requireIntact(StoredFile file, Chunk chunk, Scheduler scheduler) {
        Window window = new Window(file, chunk.start(), chunk.end(), ByteBuffer.allocate(0));
        window.readInStepsOf(CHECK_READ_BYTES / 4);
        ReadRoom room = ReadRoom.ofReader(scheduler);
        Page page = new Page(file.limitOfPages().on(room));
        PageStream pages = new PageStream(chunk, window, 0, null, page);
        List<PageLocation> locations = new ArrayList<>();
        try (room) {
            while (pages.hasHeader()) {
                long firstRow = pages.rowsBefore;
                PageHeader header = pages.readHeader();
                ByteBuffer body = pages.readBody(header);
                if (header.isSetCrc() && chunk.leaf().maxRepetition() == 0) {
                    pages.addRows(PageDecoder.entries(header));
                } else {
                    pages.take(header, body);
                }
                if (!header.isSetDictionary_page_header()) {
                    locations.add(
                            new PageLocation(pages.pageStart, (int) (window.position() - pages.pageStart), firstRow));
                }
                scheduler.giveWay();
            }
            pages.requireEndAt(chunk.rows());
            return Optional.of(locations);
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
            return Optional.empty();
        } finally {
            page.release();
        }
    }

    @Override
    public Page page() {
        return page;
    }

    @Override
    public Chunk chunk() {
        return chunk;
    }

    /** The check gets the first row of each page that it has just decoded, if that has a checksum. */
    public void onChecksummedPage(IntConsumer check) {
        onChecksummedPage = check;
    }

    /** The pages after the current one, for a look ahead that ends before this stream goes on. */
    public PageStream rest(Allowance memory) {
        return new PageStream(chunk, window.rest(), rowsSeen(), dictionary, new Page(memory));
    }

    public void readInStepsOf(int bytes) {
        window.readInStepsOf(bytes);
    }

    /** The file offset of the current page. */
    public long pageStart() {
        return pageStart;
    }

    /** The rows of the group that start before the next page. */
    public int rowsSeen() {
        return (int) rowsBefore;
    }

    public @Nullable PlainValues dictionary() {
        return dictionary;
    }

    @Override
    public boolean next() {
        return nextFrom(0);
    }

    /** As {@link #next}, but passes over the pages that end before this row. Only a flat column's headers show that. */
    public boolean nextFrom(int row) {
        while (hasHeader()) {
            PageHeader header = readHeader();
            int entries = row > rowsBefore ? PageDecoder.entries(header) : 0;
            if (entries > 0 && rowsBefore + entries <= row) {
                passOver(header);
                continue;
            }
            if (dictionary == null && PageDecoder.needsDictionary(header)) {
                dictionary = lateDictionary.get();
            }
            if (take(header, readBody(header))) {
                return true;
            }
        }
        return false;
    }

    /** Decodes a page, and returns whether it has entries. */
    boolean take(PageHeader header, ByteBuffer body) {
        if (!Codecs.mayHold(chunk.codec(), header, body)) {
            throw damagedPage("has an impossible size", null);
        }
        HighWater memory = header.isSetDictionary_page_header() ? page.dictionaryMemory : page.decodedMemory;
        boolean hasEntries = memory.reach(PageDecoder.memoryFor(chunk, header), () -> decode(header, body));
        if (hasEntries) {
            addRows(page.rowsStarted());
            if (header.isSetCrc()) {
                onChecksummedPage.accept(rowsSeen() - page.rowsStarted());
            }
        }
        return hasEntries;
    }

    /** Reads the pages that are left, which must end just before this row. */
    public void requireEndAt(int row) {
        while (next()) {}
        if (rowsBefore != row) {
            throw damaged("its offset index and its pages differ about their rows", null);
        }
    }

    /** Reads only the header of a flat column's next page, and returns the length of its body, or -1 at the end. */
    public int skip() {
        return hasHeader() ? passOver(readHeader()) : -1;
    }

    /** Whether a checksummed page follows the last row, so that an earlier header has claimed its rows. Writers leave other bytes there. */
    public boolean hasPageLeftOver() {
        try {
            while (window.remaining() > 0) {
                PageHeader header = readHeader();
                if (PageDecoder.entries(header) > 0) {
                    return header.isSetCrc();
                }
                passOver(header);
            }
            return false;
        } catch (DamagedObjectException noPage) {
            return false;
        }
    }

    @Override
    public DamagedObjectException damaged(String problem, @Nullable Throwable cause) {
        return window.file().damaged(chunk.leaf(), problem, cause);
    }

    boolean hasHeader() {
        return window.remaining() > 0
                && !(rowsBefore == chunk.rows() && chunk.leaf().maxRepetition() == 0);
    }

    private int passOver(PageHeader header) {
        window.advance(header.getCompressed_page_size());
        addRows(PageDecoder.entries(header));
        return header.getCompressed_page_size();
    }

    private void addRows(int rows) {
        rowsBefore += rows;
        if (rows < 0 || rowsBefore > chunk.rows()) {
            throw damaged("it has more rows than its footer says", null);
        }
    }

    PageHeader readHeader() {
        return readHeader(stored -> {});
    }

    PageHeader readHeader(Consumer<ByteBuffer> storedBytes) {
        pageStart = window.position();
        // A header does not state its length, so one that fails to parse may just be cut off by the window.
        for (int wanted = 1; ; ) {
            ByteBuffer view = window.view(wanted);
            PageHeader header = new PageHeader();
            int length;
            try {
                length = ThriftBytes.decode(view, header);
            } catch (IOException e) {
                if (view.remaining() >= Math.min(window.remaining(), MAX_HEADER_BYTES)) {
                    throw damagedPage("has an unreadable header", e);
                }
                wanted = (int) Math.min(window.remaining(), 2L * view.remaining());
                continue;
            }
            Integer seal = chunk.seal();
            if (seal != null && !PageSeal.matches(view.array(), view.position(), length, seal, pageStart, rowsBefore)) {
                throw damagedPage("is not the one that was written there", null);
            }
            storedBytes.accept(view.limit(view.position() + length));
            window.advance(length);
            checkSizes(header);
            return header;
        }
    }

    private void checkSizes(PageHeader header) {
        int length = header.getCompressed_page_size();
        int decompressed = header.getUncompressed_page_size();
        boolean plausible = length >= 0
                && length <= window.remaining()
                && decompressed >= 0
                && Math.max(length, decompressed) <= Page.MAX_BYTES
                && (decompressed <= length * MAX_COMPRESSION_RATIO || chunk.codec() == CompressionCodec.BROTLI);
        if (!plausible) {
            throw damagedPage("has an impossible size", null);
        }
        if (chunk.codec() == CompressionCodec.UNCOMPRESSED) {
            // No reader holds a writer to it, and it must not decide how much memory is set aside.
            header.setUncompressed_page_size(length);
        }
    }

    ByteBuffer readBody(PageHeader header) {
        int length = header.getCompressed_page_size();
        page.storedMemory.reach(length);
        ByteBuffer body = window.view(length);
        window.advance(length);
        if (header.isSetCrc() && header.getCrc() != PageSeal.bodyChecksum(body.array(), body.position(), length)) {
            throw damagedPage("does not match its checksum", null);
        }
        return body.limit(body.position() + length).order(ByteOrder.LITTLE_ENDIAN);
    }

    private boolean decode(PageHeader header, ByteBuffer body) {
        try {
            switch (header.getType()) {
                case DICTIONARY_PAGE -> dictionary = PageDecoder.dictionary(chunk, header, body, page);
                case DATA_PAGE, DATA_PAGE_V2 -> {
                    PageDecoder.data(chunk, header, body, dictionary, page);
                    return page.count() > 0;
                }
                case INDEX_PAGE -> {}
            }
            // A walk over the headers would count these rows.
            if (PageDecoder.entries(header) > 0) {
                throw new IOException("it has values, but is no data page");
            }
            return false;
        } catch (TidemarkException noRoom) {
            throw noRoom;
        } catch (IOException | RuntimeException e) {
            throw damagedPage("cannot be decoded: " + e.getMessage(), e);
        }
    }

    private DamagedObjectException damagedPage(String problem, @Nullable Throwable cause) {
        return damaged("the page at byte " + pageStart + " " + problem, cause);
    }
}
