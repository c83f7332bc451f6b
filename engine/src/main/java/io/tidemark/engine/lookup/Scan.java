package io.tidemark.engine.lookup;

import io.tidemark.core.Lookahead;
import io.tidemark.core.ReadRoom;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.schema.Column;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.timeline.state.DataFile;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads every live row of a view, file by file, with no index. */
final class Scan implements ReadAhead.Reads {
    private static final int FILES_AHEAD = 4;

    private final TableView view;
    private final List<Column> columns;
    private final long after;
    private final ReadRoom answer;
    private final ReadTrace trace;
    private final Iterator<List<DataFile>> groups;
    private final Liveness liveness;
    private final boolean limited;
    private final Deque<Supplier<Iterator<Row>>> planned = new ArrayDeque<>();

    private Scan(
            TableView view,
            LongPredicate among,
            List<Column> columns,
            long after,
            long limit,
            ReadRoom answer,
            ReadTrace trace) {
        this.view = view;
        this.columns = columns;
        this.after = after;
        this.answer = answer;
        this.trace = trace;
        List<DataFile> files = view.filesFrom(Address.fileId(after))
                .filter(file -> among.test(file.id()))
                .toList();
        long rows = files.stream().mapToLong(DataFile::rows).sum();
        this.groups = Liveness.groups(files).iterator();
        this.liveness = view.liveness().forRows(Math.min(rows, limit));
        this.limited = limit < rows;
    }

    static Iterator<Row> rows(
            TableView view,
            LongPredicate files,
            List<Column> columns,
            long after,
            long limit,
            ReadRoom answer,
            ReadTrace trace) {
        return new ReadAhead(
                view.readers().scheduler(),
                answer.frugal() ? 0 : FILES_AHEAD,
                new Scan(view, files, columns, after, limit, answer, trace));
    }

    @Override
    public @Nullable Supplier<Iterator<Row>> next(boolean early) {
        if (early && limited) {
            return null;
        }
        if (planned.isEmpty() && groups.hasNext()) {
            plan(groups.next());
        }
        return planned.pollFirst();
    }

    private void plan(List<DataFile> group) {
        CompletableFuture<List<DeletionVector>> vectors =
                view.readers().scheduler().fork(() -> liveness.vectors(group));
        for (int i = 0; i < group.size(); i++) {
            int index = i;
            planned.add(() -> read(
                    group.get(index),
                    view.readers().scheduler().await(vectors).get(index).deadAt(view.instant())));
        }
    }

    private Iterator<Row> read(DataFile file, RoaringBitmap dead) {
        trace.scannedFile(() -> "Scanned " + file.source().location());
        ReadRoom pages = answer.part();
        Iterator<Object[]> stored = columns.isEmpty()
                ? Collections.nCopies(file.rows(), new Object[0]).iterator()
                : view.readers().parquet().open(file.source()).rowsSkipping(columns, dead::contains, pages);
        Iterator<Row> live = new Lookahead<>() {
            private int position = -1;

            @Override
            protected @Nullable Row read() {
                while (stored.hasNext()) {
                    Object[] values = stored.next();
                    long address = Address.of(file.id(), ++position);
                    if (address > after && !dead.contains(position)) {
                        return new Row(address, values);
                    }
                }
                pages.close();
                return null;
            }
        };
        // Asking now fetches the first rows while earlier files are still being passed on.
        return live.hasNext() ? live : Collections.emptyIterator();
    }
}
