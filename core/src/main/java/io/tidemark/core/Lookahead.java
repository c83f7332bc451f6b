package io.tidemark.core;

import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** An iterator over a source that can only tell of its end by being read. A failure repeats, so it never looks like the end. */
public abstract class Lookahead<T> implements Iterator<T> {
    private @Nullable T ahead;
    private boolean ended;
    private @Nullable RuntimeException failure;

    /** Returns null at the end. */
    protected abstract @Nullable T read();

    @Override
    public final boolean hasNext() {
        if (failure != null) {
            throw failure;
        }
        if (ahead == null && !ended) {
            try {
                ahead = read();
            } catch (RuntimeException e) {
                failure = e;
                throw e;
            }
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
