package io.tidemark.timeline.state;

import java.util.BitSet;
import java.util.Iterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Joins loose files and chosen places of pages in id order. A file is decoded only when it is taken. */
final class FileWalk extends Spliterators.AbstractSpliterator<DataFile> {
    private final Iterator<DataFile> loose;
    private final Iterator<FilePage> pages;
    private final Function<FilePage, BitSet> choice;
    private final boolean descending;
    private @Nullable DataFile nextLoose;
    private @Nullable FilePage page;
    private BitSet places = new BitSet();
    private int place = -1;

    FileWalk(
            Iterator<DataFile> loose, Iterator<FilePage> pages, Function<FilePage, BitSet> choice, boolean descending) {
        super(Long.MAX_VALUE, ORDERED | NONNULL);
        this.loose = loose;
        this.pages = pages;
        this.choice = choice;
        this.descending = descending;
    }

    @Override
    public boolean tryAdvance(Consumer<? super DataFile> taker) {
        if (nextLoose == null && loose.hasNext()) {
            nextLoose = loose.next();
        }
        FilePage paged = pageOfNext();
        if (nextLoose instanceof DataFile file) {
            long order = paged == null ? -1 : (file.id() - paged.idAt(place)) * (descending ? -1 : 1);
            if (order == 0) {
                step();
            }
            if (order <= 0) {
                nextLoose = null;
                taker.accept(file);
                return true;
            }
        }
        if (paged == null) {
            return false;
        }
        taker.accept(paged.fileAt(place));
        step();
        return true;
    }

    private @Nullable FilePage pageOfNext() {
        while (place < 0 && pages.hasNext()) {
            page = pages.next();
            places = choice.apply(page);
            if (!places.isEmpty()) {
                page.expired().forEach(places::clear);
            }
            place = descending ? places.length() - 1 : places.nextSetBit(0);
        }
        return place < 0 ? null : page;
    }

    private void step() {
        place = descending ? places.previousSetBit(place - 1) : places.nextSetBit(place + 1);
    }
}
