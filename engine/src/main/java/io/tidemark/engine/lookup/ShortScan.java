package io.tidemark.engine.lookup;

import io.tidemark.core.ReadRoom;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A scan for a few rows. It takes them by position, as a lookup would, and so checks only their keys against the tail, and not
 * those of whole files.
 */
final class ShortScan implements ReadAhead.Reads {
    static final int MOST_ROWS = 1000;

    private final Iterator<DataFile> files;
    private final RowFetcher fetcher;
    private final Batches batches;
    private final ReadTrace trace;
    private final long after;
    private long fileId;
    private int next;
    private int end;

    private ShortScan(TableView view, RowFetcher fetcher, long after, long limit, ReadTrace trace) {
        this.files = view.filesFrom(Address.fileId(after)).iterator();
        this.fetcher = fetcher;
        this.batches = Batches.toFetch(view, limit);
        this.trace = trace;
        this.after = after;
    }

    static Iterator<Row> rows(
            TableView view, List<Column> columns, long after, long limit, ReadRoom room, ReadTrace trace) {
        return new ReadAhead(
                view.readers().scheduler(),
                0,
                new ShortScan(view, new RowFetcher(view, columns, room, trace), after, limit, trace));
    }

    @Override
    public @Nullable Supplier<Iterator<Row>> next(boolean early) {

        while (next == end) {
            if (!files.hasNext()) {
                return null;
            }
            DataFile file = files.next();
            trace.scannedFile(() -> "Scanned " + file.source().location());
            fileId = file.id();
            end = file.rows();
            next = fileId == Address.fileId(after) ? (int) Math.min(end, Address.position(after) + 1L) : 0;
        }
        int first = next;
        next = batches.endOfNext(first, end, position -> Address.of(fileId, position));
        long[] batch = LongStream.range(first, next)
                .map(position -> Address.of(fileId, (int) position))
                .toArray();
        return () -> fetcher.fetch(batch);
    }
}
