package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.page.PlainValues;
import io.tidemark.format.parquet.page.Window;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** Visits the stored values of one chunk, with no regard for rows. */
public final class ChunkValues {
    /** Small, because an import looks at hundreds of files at a time. */
    private static final long READ_BYTES = 512 << 10;

    public interface Visitor {
        void visit(byte[] bytes, int start, int length);
    }

    private ChunkValues() {}

    /** A dictionary's entries come once each. Returns the definition levels at which a value is missing. */
    public static BitSet visit(StoredFile file, Chunk chunk, Allowance memory, Visitor visitor) {
        byte[] first = file.read(chunk.start(), Math.min(chunk.end(), chunk.start() + READ_BYTES));
        Page page = new Page(memory);
        PageStream pages = new PageStream(
                chunk,
                new Window(file, chunk.start(), chunk.end(), ByteBuffer.wrap(first)).overwritingLoaded(),
                0,
                null,
                page);
        BitSet nulls = new BitSet();
        boolean dictionarySeen = false;
        while (pages.next()) {
            int present = page.valuesAmong(0, page.count());
            for (int entry = page.nextNull(0, page.count());
                    entry < page.count();
                    entry = page.nextNull(entry + 1, page.count())) {
                nulls.set(page.definition(entry));
            }
            PlainValues values = page.values();
            int count = !page.usesDictionary() ? present : dictionarySeen ? 0 : values.count();
            dictionarySeen |= page.usesDictionary();
            for (int i = 0; i < count; i++) {
                visitor.visit(values.bytes(), values.start(i), values.length(i));
            }
        }
        page.release();
        return nulls;
    }
}
