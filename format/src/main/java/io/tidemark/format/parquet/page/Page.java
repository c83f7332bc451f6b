package io.tidemark.format.parquet.page;

import io.tidemark.core.Allowance;
import io.tidemark.core.Buffers;
import io.tidemark.core.HighWater;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A decoded data page: a pair of levels for each entry, and a value for each entry that is not null. One instance is
 * refilled for page after page, so its arrays are allocated once.
 */
public final class Page {
    /** Bounds what a damaged header can make a reader allocate. */
    public static final int MAX_ENTRIES = 1 << 26;

    static final int MAX_BYTES = 1 << 30;

    private static final int BYTES_PER_ELEMENT = 24;
    private static final int[] NO_INTS = {};

    final PlainValues plain = new PlainValues();
    byte[] decompressed = {};
    private byte @Nullable [] reusedForDictionaries;
    int[] repetitions = NO_INTS;
    int[] definitions = NO_INTS;
    int[] ids = NO_INTS;

    @Nullable
    PlainValues dictionary;

    boolean repeats;
    int maxDefinition;
    int count;
    int valueCount;
    int rowsStarted;

    /** While set, dictionary ids stay packed, and {@link #slot} finds each one by itself. */
    boolean fewValuesWanted;

    @Nullable
    ByteBuffer packedIds;

    int idBitWidth;

    final HighWater storedMemory;
    final HighWater decodedMemory;
    final HighWater dictionaryMemory;
    final HighWater expandedMemory;
    private final HighWater rowMemory;
    private long rowBytes;

    public Page(Allowance allowance) {
        storedMemory = new HighWater(allowance);
        decodedMemory = new HighWater(allowance);
        dictionaryMemory = new HighWater(allowance);
        expandedMemory = new HighWater(allowance);
        rowMemory = new HighWater(allowance);
    }

    /** Counts what an entry adds to its row. A list can repeat a dictionary's value, or a null, without end. */
    public void assemble(int entry, int valueBytes) {
        rowBytes = (repetition(entry) == 0 ? 0 : rowBytes) + BYTES_PER_ELEMENT + valueBytes;
        rowMemory.reach(2 * rowBytes);
    }

    /** Makes later pages cheap to open, and their values dear to read. */
    public void expectFewReads(boolean few) {
        fewValuesWanted = few;
    }

    /** From now on each dictionary spoils the one before. Some writers put nearly all values there. */
    public void reuseDictionaries() {
        reusedForDictionaries = new byte[0];
    }

    /** Spoils the page, and lets others use its memory. */
    public void release() {
        Buffers.giveBack(decompressed);
        decompressed = new byte[0];
        if (reusedForDictionaries != null) {
            Buffers.giveBack(reusedForDictionaries);
            reuseDictionaries();
        }
    }

    byte[] roomForDictionary(int size) {
        if (reusedForDictionaries == null) {
            return new byte[size];
        }
        if (reusedForDictionaries.length < size) {
            reusedForDictionaries = Buffers.grow(reusedForDictionaries, 0, withHeadroom(size));
        }
        return reusedForDictionaries;
    }

    public int count() {
        return count;
    }

    public int repetition(int entry) {
        return repeats ? repetitions[entry] : 0;
    }

    public int definition(int entry) {
        return valueCount == count ? maxDefinition : definitions[entry];
    }

    public boolean hasValue(int entry) {
        return valueCount == count || definitions[entry] == maxDefinition;
    }

    /** The first of these entries that has no value, or the end. */
    public int nextNull(int fromEntry, int toEntry) {
        int entry = valueCount == count ? toEntry : fromEntry;
        while (entry < toEntry && definitions[entry] == maxDefinition) {
            entry++;
        }
        return entry;
    }

    public int valuesAmong(int fromEntry, int toEntry) {
        return valueCount == count ? toEntry - fromEntry : occurrences(definitions, fromEntry, toEntry, maxDefinition);
    }

    /** The {@link #slot} of each value, if the page uses a dictionary. */
    public int[] ids() {
        return ids;
    }

    public boolean usesDictionary() {
        return dictionary != null;
    }

    /** The chunk's dictionary, or the page's own values. */
    public PlainValues values() {
        return dictionary != null ? dictionary : plain;
    }

    /** Where in {@link #values} the page's n-th value is. */
    public int slot(int value) {
        if (dictionary == null) {
            return value;
        }
        return packedIds == null ? ids[value] : Hybrid.valueAt(packedIds, idBitWidth, value, dictionary.count() - 1);
    }

    int rowsStarted() {
        return rowsStarted;
    }

    static int occurrences(int[] levels, int from, int to, int level) {
        int found = 0;
        for (int i = from; i < to; i++) {
            found += ((levels[i] ^ level) - 1) >>> 31;
        }
        return found;
    }

    static int[] atLeast(int[] array, int length) {
        return array.length >= length ? array : new int[withHeadroom(length)];
    }

    /** Pages of a column differ a little in size. */
    static int withHeadroom(int length) {
        return length + length / 8 + 1;
    }
}
