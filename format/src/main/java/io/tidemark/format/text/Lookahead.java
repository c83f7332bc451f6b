package io.tidemark.format.text;

import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** An iterator over a source that can only tell of its end by being read. */
public abstract class Lookahead<T> implements Iterator<T> {
    private @Nullable T ahead;
    private boolean ended;

    /** Returns null at the end. */
    protected abstract @Nullable T read();

    @Override
    public final boolean hasNext() {
        if (ahead == null && !ended) {
            ahead = read();
            ended = ahead == null;
        }
        return !ended;
    }

    @Override
    public final T next() {
        T item = hasNext() ? ahead : null;
        if (item == null) {
            throw new NoSuchElementException();
        }
        ahead = null;
        return item;
    }
}
