package io.tidemark.engine.lookup;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Address;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a scan, lookup or query at one instant, read as they are asked for. If {@link #hasNext} throws, the answer is
 * incomplete and must not be passed on as whole.
 */
public final class Answer implements Iterator<Object[]>, AutoCloseable {
    static final List<Column> ADDRESS_COLUMNS = List.of(
            new Column(1, "file", Type.Primitive.LONG, true), new Column(2, "position", Type.Primitive.LONG, true));

    private PageToken start;
    private final List<Column> columns;
    private final ReadOptions options;
    private final ReadTrace trace;
    private final RowStream source;
    private final Consumer<Runnable> whenStuck;
    private Iterator<Row> rows;
    private UnaryOperator<TidemarkException> explanation;
    private long returned;
    private @Nullable Row last;
    private boolean morePages;

    Answer(PageToken start, List<Column> columns, ReadOptions options, ReadTrace trace, ResumingRows rows) {
        this(start, columns, options, trace, rows, rows::whenStuckOnALargeRow);
    }

    Answer(
            PageToken start,
            List<Column> columns,
            ReadOptions options,
            ReadTrace trace,
            RowStream rows,
            Consumer<Runnable> whenStuck) {
        this.whenStuck = whenStuck;
        this.start = start;
        this.columns = options.addresses() ? ADDRESS_COLUMNS : columns;
        this.options = options;
        this.trace = trace;
        this.source = rows;
        this.rows = rows;
        this.explanation = LatestRead.isOne(options) ? LatestRead::failure : UnaryOperator.identity();
    }

    /** Before the first row, for another name of the same snapshot. */
    Answer withInstant(long name) {
        start = start.withInstant(name);
        return this;
    }

    /** Before the first row. */
    Answer explaining(UnaryOperator<TidemarkException> failures) {
        explanation = failures;
        return this;
    }

    public long instant() {
        return start.instant();
    }

    public List<Column> columns() {
        return columns;
    }

    @Override
    public boolean hasNext() {
        boolean more;
        try {
            more = rows.hasNext();
        } catch (TidemarkException e) {
            throw explanation.apply(e);
        }
        morePages |= more && returned == options.limit();
        return more && !morePages;
    }

    @Override
    public Object[] next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        Row row = rows.next();
        returned++;
        last = row;
        return options.addresses()
                ? new Object[] {Address.fileId(row.address()), (long) Address.position(row.address())}
                : row.values();
    }

    /** Of the row that it gave last. */
    public long lastAddress() {
        return Objects.requireNonNull(last).address();
    }

    public long lastFileId() {
        return Address.fileId(lastAddress());
    }

    /** Once drained: what to pass as {@code after}, if the limit cut the answer short. */
    public Optional<String> nextPage() {
        return morePages ? Optional.of(start.after(last).text()) : Optional.empty();
    }

    /** How many rows a lookup has found to check so far, up to its limit. It tells early that an answer will be long. */
    public long candidates() {
        return Math.min(trace.candidates(), options.limit());
    }

    public ReadStats stats() {
        return trace.stats();
    }

    /** Empty unless it was asked for. */
    public List<String> explain() {
        return trace.lines();
    }

    /** @param action is run, on another thread, if other reads need the memory of a large row that is not being passed on */
    public void whenStuckOnALargeRow(Runnable action) {
        whenStuck.accept(action);
    }

    /** Reads that are under way end by themselves, and no more begin. */
    @Override
    public void close() {
        rows = Collections.emptyIterator();
        source.close();
    }
}
