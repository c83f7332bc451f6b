package io.tidemark.format.parquet.read;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.page.Pages;
import io.tidemark.format.parquet.page.PlainValues;
import io.tidemark.format.parquet.value.Conversion;
import org.jspecify.annotations.Nullable;

/** Walks the entries of one stored column across its pages. */
final class Cursor {
    private final Pages pages;
    private final Page page;
    private int entry;
    private int value;
    private int count;

    Cursor(Pages pages) {
        this.pages = pages;
        this.page = pages.page();
    }

    /** The level at which the next entry repeats; 0, as for a new row, after the last one. */
    int repetition() {
        return hasEntry() ? page.repetition(entry) : 0;
    }

    int definition() {
        requireEntry();
        return page.definition(entry);
    }

    void skip() {
        requireEntry();
        page.assemble(entry, 0);
        value += page.hasValue(entry++) ? 1 : 0;
    }

    /** Skips an entry, and those after it that repeat more deeply than the level. */
    void skipThrough(int level) {
        do {
            skip();
        } while (pages.chunk().leaf().maxRepetition() > level && repetition() > level);
    }

    void skipRows(int rows) {
        if (repeats()) {
            for (int i = 0; i < rows; i++) {
                skipThrough(0);
            }
            return;
        }
        for (int left = rows; left > 0; ) {
            requireEntry();
            int step = Math.min(left, count - entry);
            value += page.valuesAmong(entry, entry + step);
            entry += step;
            left -= step;
        }
    }

    /** As {@link #skipRows}, but decodes no page of a flat column that holds only these rows, since it may be broken. */
    void passOverRows(int rows) {
        int inPage = count - entry;
        if (rows > inPage && pages.chunk().leaf().maxRepetition() == 0 && pages instanceof PageStream stream) {
            int row = stream.rowsSeen() + rows - inPage;
            enter(stream.nextFrom(row));
            skipRows(row - (stream.rowsSeen() - count));
        } else {
            skipRows(rows);
        }
    }

    @Nullable
    Object read(Conversion conversion) {
        requireEntry();
        if (!page.hasValue(entry)) {
            page.assemble(entry++, 0);
            return null;
        }
        PlainValues values = page.values();
        Object read;
        int length;
        try {
            int slot = page.slot(value++);
            length = values.length(slot);
            read = conversion.value(values.bytes(), values.start(slot), length);
        } catch (RuntimeException e) {
            throw unfit(pages, e);
        }
        page.assemble(entry++, length);
        return read;
    }

    boolean repeats() {
        return pages.chunk().leaf().maxRepetition() > 0;
    }

    /** Fetches and key scans count rows by these levels alone, so a scan must not divide them in another way. */
    void requireRowStart() {
        if (repetition() > 0) {
            throw damaged("its levels go on with a row that has ended");
        }
    }

    /** Called where the rows end, so that columns which disagree do not go unnoticed. */
    void requireEnd() {
        if (hasEntry()) {
            throw damaged("it has more values than its rows need");
        }
    }

    DamagedObjectException damaged(String problem) {
        return pages.damaged(problem, null);
    }

    DamagedObjectException unfit(RuntimeException cause) {
        return unfit(pages, cause);
    }

    static DamagedObjectException unfit(Pages pages, RuntimeException cause) {
        return pages.damaged("a value does not fit the table's type: " + cause.getMessage(), cause);
    }

    private boolean hasEntry() {
        return entry < count || enter(pages.next());
    }

    private boolean enter(boolean hasPage) {
        entry = 0;
        value = 0;
        count = hasPage ? page.count() : 0;
        return count > 0;
    }

    private void requireEntry() {
        if (!hasEntry()) {
            throw damaged("it has fewer rows than its footer says");
        }
    }
}
