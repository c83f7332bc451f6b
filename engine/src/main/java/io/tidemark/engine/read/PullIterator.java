package io.tidemark.engine.read;

import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An iterator over whatever {@link #pull} returns until that is null. A failure repeats, so it never looks like the end. */
abstract class PullIterator<T> implements Iterator<T> {
    private @Nullable T pulled;
    private boolean ended;
    private @Nullable RuntimeException failure;

    abstract @Nullable T pull();

    @Override
    public final boolean hasNext() {
        if (failure != null) {
            throw failure;
        }
        if (pulled == null && !ended) {
            try {
                pulled = pull();
            } catch (RuntimeException e) {
                failure = e;
                throw e;
            }
            ended = pulled == null;
        }
        return !ended;
    }

    @Override
    public final T next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        T next = Objects.requireNonNull(pulled);
        pulled = null;
        return next;
    }
}
