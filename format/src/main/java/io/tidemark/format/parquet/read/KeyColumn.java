package io.tidemark.format.parquet.read;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.page.PlainValues;
import io.tidemark.format.parquet.value.Conversion;
import io.tidemark.format.schema.Type;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes one flat column's part of each key straight from its pages. */
final class KeyColumn {
    private final FieldReader reader;
    private final boolean last;
    private final KeyBuffer keys;
    /** The encoded dictionary, or the one key of a constant. */
    private final KeyBuffer known;

    private int longestKnown;
    private @Nullable PlainValues knownDictionary;
    private @Nullable PageStream pages;
    private int entry;
    private int value;
    private int count;

    KeyColumn(Type type, FieldReader reader, boolean last, Supplier<KeyBuffer> buffers) {
        this.keys = buffers.get();
        this.known = buffers.get();
        this.reader = reader;
        this.last = last;
        if (reader instanceof FieldReader.Constant constant) {
            known.put(type, constant.value(), last);
            known.endKey();
            longestKnown = known.sizeInBytes();
        }
    }

    void start(GroupScan.OpenGroup group, int row) {
        if (reader instanceof FieldReader.Flat flat) {
            pages = group.columns().get(flat.cursor());
            nextPage(pages, flat, row);
            entry = row - (pages.rowsSeen() - count);
            value = pages.page().valuesAmong(0, entry);
        }
    }

    /** How many rows can be encoded next: at least one, all from one page, and not far over the budget. */
    int available(int budgetBytes) {
        if (pages != null && entry == count) {
            nextPage(pages, (FieldReader.Flat) reader, 0);
        }
        int rows = pages == null ? Integer.MAX_VALUE : count - entry;
        // Plain values are no larger than their page, but a dictionary multiplies its entries.
        boolean multiplies = pages == null || pages.page().usesDictionary();
        return multiplies ? Math.min(rows, 1 + budgetBytes / (longestKnown + 1)) : rows;
    }

    KeyBuffer encode(int rows) {
        keys.clear();
        if (pages == null) {
            KeyBatch constant = known.batch();
            for (int i = 0; i < rows; i++) {
                keys.putEncoded(constant, 0);
                keys.endKey();
            }
            return keys;
        }
        FieldReader.Flat flat = (FieldReader.Flat) reader;
        int firstValue = value;
        try {
            encode(pages.page(), flat.conversion(), entry + rows);
        } catch (RuntimeException e) {
            throw Cursor.unfit(pages, e);
        }
        if (flat.required() && value - firstValue < rows) {
            throw pages.damaged(Projection.NULL_IN_REQUIRED, null);
        }
        entry += rows;
        return keys;
    }

    /** Takes the values between two nulls in one go. */
    private void encode(Page page, Conversion conversion, int end) {
        for (int from = entry; from < end; ) {
            int to = page.nextNull(from, end);
            if (page.usesDictionary()) {
                keys.putAll(known, page.ids(), value, value + to - from);
            } else {
                conversion.keys(page.values(), value, value + to - from, keys, last);
            }
            value += to - from;
            for (from = to; from < end && !page.hasValue(from); from++) {
                keys.putNull(last);
                keys.endKey();
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void nextPage(PageStream stream, FieldReader.Flat flat, int fromRow) {
        if (!stream.nextFrom(fromRow)) {
            throw stream.damaged("it has fewer rows than its footer says", null);
        }
        Page page = stream.page();
        entry = 0;
        value = 0;
        count = page.count();
        if (page.usesDictionary() && page.values() != knownDictionary) {
            try {
                learn(page.values(), flat.conversion());
            } catch (RuntimeException e) {
                throw Cursor.unfit(stream, e);
            }
        }
    }

    private void learn(PlainValues dictionary, Conversion conversion) {
        known.clear();
        longestKnown = 0;
        conversion.keys(dictionary, 0, dictionary.count(), known, last);
        int[] offsets = known.batch().offsets();
        for (int i = 0; i < dictionary.count(); i++) {
            longestKnown = Math.max(longestKnown, offsets[i + 1] - offsets[i]);
        }
        knownDictionary = dictionary;
    }
}
