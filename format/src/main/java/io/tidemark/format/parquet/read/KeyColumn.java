package io.tidemark.format.parquet.read;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyedValues;
import io.tidemark.format.key.TextFunction;
import io.tidemark.format.key.TextMapper;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.page.PlainValues;
import io.tidemark.format.parquet.value.Conversion;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes one term's part of each key straight from its pages. */
final class KeyColumn {
    private static final int MOST_ENTRIES = 1 << 14;
    private static final int MOST_PENDING_BYTES = 1 << 20;

    private final FieldReader.@Nullable Flat flat;
    private final FieldReader.@Nullable Inner inner;
    private final @Nullable AssembledValues assembled;
    private final Type type;
    private final @Nullable TextMapper functions;
    private final boolean inList;
    private final boolean last;
    private boolean marksUnreadable;
    private boolean rounds;
    private final KeyBuffer keys;
    /** The encoded dictionary, or the one key of a constant. */
    private final KeyBuffer known;

    private final KeyBuffer unmapped;
    /** In a list, the first key of each row that has begun among the present keys. */
    private int[] rowStarts = {};

    private int[] boundsInPlace = {};
    private int rowsWanted;
    private int rowsBegun;
    private boolean rowsEnded;
    private int nextElement;
    private KeyBatch present;

    private int longestKnown;
    private @Nullable PlainValues knownDictionary;
    private @Nullable PageStream pages;
    private int entry;
    private int value;
    private int count;

    KeyColumn(
            Column column,
            @Nullable String key,
            List<TextFunction> functions,
            FieldReader reader,
            boolean last,
            Supplier<KeyBuffer> buffers) {
        this.keys = buffers.get();
        this.present = keys.batch();
        this.unmapped = buffers.get();
        this.known = buffers.get();
        this.functions = functions.isEmpty() ? null : new TextMapper(functions, keys.memory());
        this.type =
                key == null ? column.type() : KeyedValues.typeIn(column, key).orElseThrow();
        this.assembled = AssembledValues.of(reader, key == null ? value -> value : KeyedValues.reader(column, key));
        this.inList = column.inList();
        this.last = last;
        this.inner = reader instanceof FieldReader.Inner levels ? levels : null;
        FieldReader field = inner == null ? reader : inner.field();
        this.flat = field instanceof FieldReader.Flat stored ? stored : null;
        if (field instanceof FieldReader.Constant constant && (inner != null || !inList)) {
            Object same = constant.value();
            known.put(type, this.functions == null || same == null ? same : this.functions.apply(same), last);
            known.endKey();
            longestKnown = known.sizeInBytes();
        }
    }

    /** For a carried column, in which one value that cannot be read must not cost the whole file its entries. */
    void markUnreadable() {
        marksUnreadable = true;
    }

    void round() {
        rounds = true;
    }

    void start(GroupScan.OpenGroup group, int row) {
        if (assembled != null) {
            assembled.start(group, row);
        } else if (inner != null) {
            pages = group.columns().get(inner.cursor());
            walkTo(pages, row);
        } else if (flat != null) {
            pages = group.columns().get(flat.cursor());
            nextPage(pages, row);
            entry = row - (pages.rowsSeen() - count);
        }
        value = pages == null ? 0 : pages.page().valuesAmong(0, entry);
    }

    /** How many rows can be encoded next: at least one, all begun in one page, and not far over the budget. */
    int available(int budgetBytes) {
        if (assembled != null) {
            return assembled.available(budgetBytes);
        }
        int multiplied = 1 + budgetBytes / (longestKnown + 1);
        if (pages == null) {
            return multiplied;
        }
        if (entry == count) {
            nextPage(pages, 0);
        }
        int entries = flat == null || pages.page().usesDictionary()
                ? Math.min(count - entry, multiplied)
                : plainEntriesWithin(budgetBytes, pages.page().values());
        if (inner == null) {
            return entries;
        }
        int rows = 1;
        for (int i = 1; i < Math.min(entries, MOST_ENTRIES); i++) {
            rows += pages.page().repetition(entry + i) == 0 ? 1 : 0;
        }
        return rows;
    }

    private int plainEntriesWithin(int budgetBytes, PlainValues values) {
        int entries = count - entry;
        while (value < values.count()
                && values.start(Math.min(values.count(), value + entries) - 1) - values.start(value) > budgetBytes) {
            entries /= 2;
        }
        return entries;
    }

    /** A key for each row. In a list it only begins them, and {@link #hasElement} goes on. */
    KeyBuffer encode(int rows) {
        keys.clear();
        if (inner != null && rowStarts.length <= rows) {
            rowStarts = new int[2 * rows];
        }
        rowsWanted = rows;
        rowsBegun = 0;
        rowsEnded = true;
        if (assembled != null) {
            assembled.take(rows, next -> {
                keys.put(type, functions == null || next == null ? next : functions.apply(next), last);
                keys.endKey();
            });
        } else if (pages == null) {
            KeyBatch constant = known.batch();
            for (int i = 0; i < rows && !inList; i++) {
                keys.putEncoded(constant, 0);
                keys.endKey();
            }
        } else if (inner != null) {
            encodeByLevels(pages, inner);
        } else {
            encodeFlat(pages, rows);
        }
        showKeys();
        return keys;
    }

    /** In place of {@link #encode}, shows the keys in their page, with the lengths as gaps. Null if they need encoding. */
    @Nullable
    KeyBatch takeInPlace(int rows) {
        Page page = pages == null || inner != null || flat == null ? null : pages.page();
        if (page == null
                || page.usesDictionary()
                || page.nextNull(entry, entry + rows) < entry + rows
                || !picksFrom(page.values())
                || !KeyBuffer.areOwnKeys(
                        page.values().bytes(), page.values().bounds(), Integer.BYTES, value, value + rows)) {
            return null;
        }
        if (boundsInPlace.length <= rows) {
            boundsInPlace = new int[rows + 1];
        }
        System.arraycopy(page.values().bounds(), value, boundsInPlace, 0, rows + 1);
        entry += rows;
        value += rows;
        return new KeyBatch(page.values().bytes(), boundsInPlace, rows, rows, null, Integer.BYTES);
    }

    boolean inList() {
        return inList;
    }

    /** Whether the row has an element that was not {@linkplain #put put} yet. Those of all earlier rows must have been. */
    boolean hasElement(int row) {
        while (nextElement == keys.count() && row + 1 >= rowsBegun && !rowsEnded) {
            keys.clear();
            encodeByLevels(Objects.requireNonNull(pages), Objects.requireNonNull(inner));
            showKeys();
        }
        return nextElement < (row + 1 < rowsBegun ? rowStarts[row + 1] : keys.count());
    }

    void requireElement(int row, boolean expected) {
        if (inList && hasElement(row) != expected) {
            throw Objects.requireNonNull(pages)
                    .damaged("its lists differ in length from those of the field beside it", null);
        }
    }

    /** Puts its part of the key of a row's next element, or of a row that has none. */
    void put(int row, boolean ofElement, KeyBuffer target) {
        if (inList && !ofElement) {
            target.putNull(last);
        } else {
            target.putEncoded(present, inList ? nextElement++ : row);
        }
    }

    private void showKeys() {
        present = keys.batch();
        nextElement = 0;
    }

    /** Takes the values between two nulls in one go. */
    private void encodeFlat(PageStream stream, int rows) {
        Page page = stream.page();
        int firstValue = value;
        for (int end = entry + rows; entry < end; ) {
            int to = page.nextNull(entry, end);
            putValues(stream, to - entry);
            for (entry = to; entry < end && !page.hasValue(entry); entry++) {
                keys.putNull(last);
                keys.endKey();
            }
        }
        if (flat != null && flat.required() && value - firstValue < rows) {
            throw stream.damaged(Projection.NULL_IN_REQUIRED, null);
        }
    }

    /** A row may go on in the next page, so it ends only where another begins or the chunk ends. */
    private void encodeByLevels(PageStream stream, FieldReader.Inner levels) {
        do {
            encodeInPage(stream, levels);
        } while (!isFull() && entry == count && enter(stream, stream.next()));
        rowsEnded = !isFull();
        if (rowsEnded && rowsBegun < rowsWanted) {
            throw stream.damaged("it has fewer rows than its footer says", null);
        }
    }

    /** A list has no bound on its length, and a small page can repeat a long value without end. */
    private boolean isFull() {
        return inList && (keys.sizeInBytes() > MOST_PENDING_BYTES || keys.count() > MOST_ENTRIES);
    }

    private void encodeInPage(PageStream stream, FieldReader.Inner levels) {
        Page page = stream.page();
        int mostPending = Math.min(
                MOST_ENTRIES,
                flat == null || page.usesDictionary() || entry == count
                        ? 1 + MOST_PENDING_BYTES / (longestKnown + 1)
                        : plainEntriesWithin(MOST_PENDING_BYTES, page.values()));
        int pending = 0;
        for (; entry < count && (rowsBegun < rowsWanted || page.repetition(entry) > 0) && !isFull(); entry++) {
            if (page.repetition(entry) == 0) {
                rowStarts[rowsBegun++] = keys.count() + pending;
            }
            boolean stored = flat != null && page.hasValue(entry);
            boolean unstored = !stored
                    && page.repetition(entry) <= levels.repetition()
                    && page.definition(entry) >= levels.elementDefinition();
            pending += stored ? 1 : 0;
            if (unstored || pending == mostPending) {
                putValues(stream, pending);
                pending = 0;
            }
            if (unstored) {
                putUnstored(page.definition(entry) >= levels.parentDefinition());
            }
        }
        putValues(stream, pending);
    }

    private void putUnstored(boolean hasParent) {
        if (flat == null && hasParent) {
            keys.putEncoded(known.batch(), 0);
        } else {
            keys.putNull(last);
        }
        keys.endKey();
    }

    private void putValues(PageStream stream, int values) {
        if (values == 0) {
            return;
        }
        if (stream.page().usesDictionary() && picksFrom(stream.page().values())) {
            PlainValues dictionary = stream.page().values();
            keys.putPicked(
                    dictionary.bytes(),
                    dictionary.bounds(),
                    Integer.BYTES,
                    stream.page().ids(),
                    value,
                    value + values);
        } else if (stream.page().usesDictionary()) {
            keys.putAll(known, stream.page().ids(), value, value + values);
        } else {
            convert(stream, value, value + values, keys);
        }
        value += values;
    }

    private void convert(PageStream stream, int from, int to, KeyBuffer target) {
        Conversion exact = Objects.requireNonNull(flat).conversion();
        Conversion conversion = rounds ? exact.rounding() : exact;
        try {
            if (marksUnreadable) {
                convertOrMark(conversion, stream.page().values(), from, to, target);
            } else if (functions == null) {
                conversion.keys(stream.page().values(), from, to, target, last);
            } else {
                unmapped.clear();
                conversion.keys(stream.page().values(), from, to, unmapped, true);
                functions.putAll(unmapped.batch(), target, last);
            }
        } catch (RuntimeException e) {
            throw isOfAValue(e) ? Cursor.unfit(stream, e) : e;
        }
    }

    private void convertOrMark(Conversion conversion, PlainValues values, int from, int to, KeyBuffer target) {
        int before = target.count();
        for (int next = from; next < to; next = from + target.count() - before) {
            try {
                conversion.keys(values, next, to, target, last);
            } catch (RuntimeException e) {
                if (!isOfAValue(e)) {
                    throw e;
                }
                target.putUnreadable();
                target.endKey();
            }
        }
    }

    /** A buffer that grows may be refused its memory, or wait for it until the request ends. */
    private static boolean isOfAValue(RuntimeException failure) {
        return !(failure instanceof NoRoomException
                || (failure instanceof TidemarkException error && error.code() == ErrorCode.UNAVAILABLE));
    }

    /** The header of a list's page does not count its rows. */
    private void walkTo(PageStream stream, int row) {
        int begun;
        do {
            begun = stream.rowsSeen();
            nextPage(stream, 0);
        } while (stream.rowsSeen() <= row);
        for (; begun < row || stream.page().repetition(entry) > 0; entry++) {
            begun += stream.page().repetition(entry) == 0 ? 1 : 0;
        }
    }

    private void nextPage(PageStream stream, int fromRow) {
        if (!enter(stream, stream.nextFrom(fromRow))) {
            throw stream.damaged("it has fewer rows than its footer says", null);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean enter(PageStream stream, boolean hasPage) {
        Page page = stream.page();
        entry = 0;
        value = 0;
        count = hasPage ? page.count() : 0;
        if (hasPage && flat != null && page.usesDictionary() && page.values() != knownDictionary) {
            learn(stream, page.values());
        }
        return hasPage;
    }

    private void learn(PageStream stream, PlainValues dictionary) {
        known.clear();
        if (!picksFrom(dictionary)) {
            convert(stream, 0, dictionary.count(), known);
        }
        int[] bounds =
                picksFrom(dictionary) ? dictionary.bounds() : known.batch().offsets();
        int longest = 0;
        for (int i = 0; i < dictionary.count(); i++) {
            longest = Math.max(longest, bounds[i + 1] - bounds[i]);
        }
        longestKnown = longest;
        knownDictionary = dictionary;
    }

    /** Then the dictionary needs no encoding, which would copy each value once more. */
    private boolean picksFrom(PlainValues dictionary) {
        return last
                && functions == null
                && !dictionary.fixedWidth()
                && Objects.requireNonNull(flat).conversion().keepsBytes();
    }
}
