package io.tidemark.format.parquet.write;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.footer.Physical;
import io.tidemark.format.parquet.page.Hybrid;
import io.tidemark.format.parquet.page.LittleEndian;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.parquet.page.PlainValues;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one stored column of a row group into version 1 pages. Values gather in PLAIN layout; a full page becomes
 * dictionary ids if the chunk's first page showed that this pays, and the dictionary still has room.
 */
final class LeafWriter {
    /** A fetch decodes one page of each column, so pages of long values, which fill wide rows, are small. */
    private static final int LONG_VALUE_PAGE_BYTES = 8 << 10;

    /** Short values are the ones that get indexed, and zstd decodes pages of this size much faster. */
    private static final int SHORT_VALUE_PAGE_BYTES = 32 << 10;

    private static final int SHORT_VALUE_BYTES = 64;

    private static final int DICTIONARY_PAGE_PLAIN_BYTES = 64 << 10;
    private static final int PAGE_ENTRIES = 4096;
    private static final int LEAST_DICTIONARY_VALUES = 16;

    private final Leaf leaf;
    private final int width;
    private final ChunkBuffer chunk;
    private final Bounds bounds;
    private final Bytes plain = new Bytes();
    private final GroupWriter.Workspace workspace;
    private final Bytes body;
    private final PlainValues values;
    private int[] repetitions = new int[8];
    private int[] definitions = new int[8];
    private @Nullable DictionaryBuilder dictionary;
    private boolean triesDictionary;
    private boolean usedDictionary;
    private int entries;
    private int valueCount;
    private int rows;
    private long nulls;

    LeafWriter(Leaf leaf, GroupWriter.Workspace workspace) {
        this.leaf = leaf;
        this.width = leaf.width();
        this.chunk = new ChunkBuffer(leaf, workspace);
        this.workspace = workspace;
        this.body = workspace.body;
        this.values = workspace.values;
        this.bounds = new Bounds(leaf);
        this.triesDictionary = leaf.physical() != Physical.BOOLEAN;
    }

    /** A boolean, an integer, or the bits of a float. */
    void writeNumber(long bits, int repetition) {
        addEntry(repetition, leaf.maxDefinition());
        plain.putNumber(bits, width);
        valueCount++;
        // Iceberg Java skips a chunk whose dictionary lacks 0.0, though engines take -0.0 for that. One plain page
        // stops it.
        if (bits == (width == Float.BYTES ? Integer.MIN_VALUE : Long.MIN_VALUE)
                && (leaf.physical() == Physical.FLOAT || leaf.physical() == Physical.DOUBLE)) {
            triesDictionary = false;
        }
    }

    void writeBytes(byte[] value, int repetition) {
        addEntry(repetition, leaf.maxDefinition());
        if (width == 0) {
            plain.putNumber(value.length, Integer.BYTES);
        }
        plain.put(value, 0, value.length);
        valueCount++;
    }

    /** Java's readers compare text once they have replaced its bad bytes, and would skip rows by true bounds. */
    void omitBounds() {
        bounds.omit();
    }

    void writeNull(int repetition, int definition) {
        addEntry(repetition, definition);
        nulls++;
    }

    long sizeInBytes() {
        return chunk.sizeInBytes() + plain.size();
    }

    long memoryBytes() {
        return chunk.memoryBytes()
                + plain.array().length
                + (long) Integer.BYTES * (repetitions.length + definitions.length)
                + (dictionary == null ? 0 : dictionary.memoryBytes());
    }

    void finish(FileWriter file) throws IOException {
        endPage();
        if (dictionary != null) {
            values.wrap(dictionary.plain().view(), width, dictionary.count());
            bounds.include(values);
            chunk.addDictionary(dictionary.plain(), dictionary.count());
            dictionary = null;
        }
        file.addChunk(chunk, bounds.statistics(nulls));
    }

    private void addEntry(int repetition, int definition) {
        if (repetition == 0) {
            if (pageIsFull()) {
                endPage();
            }
            rows++;
        }
        if (entries == definitions.length) {
            growLevels();
        }
        if (entries < repetitions.length) {
            repetitions[entries] = repetition;
        }
        definitions[entries++] = definition;
    }

    private boolean pageIsFull() {
        int bytes = plain.size();
        if (bytes < LONG_VALUE_PAGE_BYTES || entries >= PAGE_ENTRIES) {
            return entries >= PAGE_ENTRIES;
        }
        return usedDictionary
                ? bytes >= DICTIONARY_PAGE_PLAIN_BYTES
                : bytes >= SHORT_VALUE_PAGE_BYTES || bytes > valueCount * SHORT_VALUE_BYTES;
    }

    private void growLevels() {
        if (entries >= Page.MAX_ENTRIES) {
            throw ErrorCode.TOO_LARGE.error("Cannot write " + entries + " values to one column of one row");
        }
        definitions = Arrays.copyOf(definitions, Math.min(Page.MAX_ENTRIES, entries * 2));
        if (leaf.maxRepetition() > 0) {
            repetitions = Arrays.copyOf(repetitions, definitions.length);
        }
    }

    private void endPage() {
        body.truncate(0);
        putLevels(repetitions, leaf.maxRepetition());
        putLevels(definitions, leaf.maxDefinition());
        values.wrap(plain.view(), width, valueCount);
        boolean usesDictionary = triesDictionary && valueCount > 0 && putIds();
        if (!usesDictionary) {
            putPlain();
        }
        chunk.addData(body, entries, rows, usesDictionary);
        usedDictionary = usesDictionary;
        plain.truncate(0);
        entries = 0;
        valueCount = 0;
        rows = 0;
    }

    private void putLevels(int[] levels, int maxLevel) {
        if (maxLevel > 0) {
            int lengthAt = body.size();
            body.putNumber(0, Integer.BYTES);
            body.putRun(levels, entries, Hybrid.bitWidth(maxLevel));
            LittleEndian.putInt(body.array(), lengthAt, body.size() - lengthAt - Integer.BYTES);
        }
    }

    private void putPlain() {
        if (leaf.physical() == Physical.BOOLEAN) {
            int[] bits = new int[valueCount];
            Arrays.setAll(bits, i -> plain.array()[i]);
            body.putBits(bits, valueCount, 1);
        } else {
            bounds.include(values);
            body.put(plain.array(), 0, plain.size());
        }
    }

    private boolean putIds() {
        triesDictionary = false;
        if (dictionary == null && valueCount < LEAST_DICTIONARY_VALUES) {
            return false;
        }
        DictionaryBuilder builder = dictionary == null ? new DictionaryBuilder(leaf) : dictionary;
        if (workspace.ids.length < valueCount) {
            workspace.ids = new int[definitions.length];
        }
        int[] ids = workspace.ids;
        // If most of the first page is distinct, the rest will be too.
        if (!builder.encode(values, ids) || (dictionary == null && builder.count() > valueCount * 3L / 4)) {
            return false;
        }
        dictionary = builder;
        triesDictionary = true;
        int bitWidth = Math.max(1, Hybrid.bitWidth(builder.count() - 1));
        body.putNumber(bitWidth, 1);
        body.putRun(ids, valueCount, bitWidth);
        return true;
    }
}
