package io.tidemark.engine.lookup;

import io.tidemark.core.HeapAccount;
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
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Reads the live rows of a view, file by file, with no index. */
final class Scan implements ReadAhead.Reads {
    private static final int FILES_AHEAD = 4;
    private static final Object[] NO_VALUES = {};

    private final TableView view;
    private final @Nullable Sieve sieve;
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
            @Nullable Sieve sieve,
            List<Column> columns,
            long after,
            long limit,
            ReadRoom answer,
            ReadTrace trace) {
        this.view = view;
        this.sieve = sieve;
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
        if (liveness.takesManyPasses(files, limit)) {
            view.readers().scheduler().awaitWhole(HeapAccount.SCANS_OF_STORED_TAILS);
        }
    }

    static Iterator<Row> rows(
            TableView view,
            LongPredicate files,
            List<Column> columns,
            long after,
            long limit,
            ReadRoom answer,
            ReadTrace trace) {
        return rows(view, files, null, columns, after, limit, answer, trace);
    }

    static Iterator<Row> rows(
            TableView view,
            LongPredicate files,
            @Nullable Sieve sieve,
            List<Column> columns,
            long after,
            long limit,
            ReadRoom answer,
            ReadTrace trace) {
        return new ReadAhead(
                view.readers().scheduler(),
                answer.frugal() ? 0 : FILES_AHEAD,
                new Scan(view, files, sieve, columns, after, limit, answer, trace));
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
                    view.readers()
                            .scheduler()
                            .awaitWhileWanted(vectors)
                            .get(index)
                            .deadAt(view.instant())));
        }
    }

    private Iterator<Row> read(DataFile file, RoaringBitmap dead) {
        trace.scannedFile(() -> "Scanned " + file.source().location());
        RoaringBitmap wanted = wantedOf(file, dead);
        ReadRoom pages = answer.part();
        Iterator<Object[]> stored = columns.isEmpty() || wanted.isEmpty()
                ? null
                : view.readers()
                        .parquet()
                        .open(file.source())
                        .rowsSkipping(
                                columns,
                                sieve == null ? dead::contains : position -> !wanted.contains(position),
                                pages);
        IntIterator positions = wanted.getIntIterator();
        Iterator<Row> live = new Lookahead<>() {
            private int rowsRead;

            @Override
            protected @Nullable Row read() {
                // Reading to the end notices columns that disagree on their rows.
                int position = positions.hasNext() ? positions.next() : file.rows();
                Object[] values = NO_VALUES;
                for (; stored != null && rowsRead <= position && stored.hasNext(); rowsRead++) {
                    values = stored.next();
                }
                if (position == file.rows()) {
                    pages.close();
                    return null;
                }
                return new Row(Address.of(file.id(), position), values);
            }
        };
        // Asking now fetches the first rows while earlier files are still being passed on.
        return live.hasNext() ? live : Collections.emptyIterator();
    }

    private RoaringBitmap wantedOf(DataFile file, RoaringBitmap dead) {
        RoaringBitmap wanted = RoaringBitmap.bitmapOfRange(0, file.rows());
        if (sieve != null) {
            try (ReadRoom room = answer.part()) {
                wanted = sieve.wantedOf(view.readers().parquet().open(file.source()), file.rows(), dead, room);
            }
        }
        wanted.andNot(dead);
        if (file.id() == Address.fileId(after)) {
            wanted.remove(0L, Address.position(after) + 1L);
        }
        return wanted;
    }
}
