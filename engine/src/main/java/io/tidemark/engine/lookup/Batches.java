package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.timeline.state.DataFile;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;

/** Divides an answer's candidates into batches, which start small, for an early first row, and grow to a bound. */
final class Batches {
    static final int AHEAD = 2;

    private static final int MAX_ROWS = 1 << 13;
    private static final int GROWTH = 4;
    private static final long MAX_BYTES = 8 << 20;
    private static final int FIRST_WITH_NO_FETCH = 2048;

    private final long limit;
    private final LongUnaryOperator bytesAt;
    private int size;
    private long planned;

    private Batches(long limit, int first, LongUnaryOperator bytesAt) {
        this.limit = limit;
        this.bytesAt = bytesAt;
        this.size = (int) Math.min(first - 1, limit) + 1;
    }

    static Batches toFetch(TableView view, long limit) {
        return toFetch(view, limit, Lookup.FIRST_BATCH);
    }

    static Batches toFetch(TableView view, long limit, int first) {
        return new Batches(limit, first, address -> {
            DataFile file = Objects.requireNonNull(view.file(Address.fileId(address)));
            return file.source().size() / file.rows();
        });
    }

    static Batches withNoFetch(long limit) {
        return new Batches(limit, FIRST_WITH_NO_FETCH, _ -> 0);
    }

    long limit() {
        return limit;
    }

    /** Whether the batches so far would fill the answer, if all their rows were live. */
    boolean pastLimit() {
        return planned > limit;
    }

    /** Where the batch that begins with the candidate {@code first} ends. */
    int endOfNext(int first, int candidates, IntToLongFunction addressOf) {
        // A limited answer asks for little more than it lacks; one row more tells whether another page follows.
        long lacking = planned > limit ? (planned - limit) * 2 : limit - planned;
        int most = (int) Math.min(size - 1, lacking) + 1;
        int end = first;
        for (long bytes = 0; end < candidates && end - first < most && bytes < MAX_BYTES; end++) {
            bytes += bytesAt.applyAsLong(addressOf.applyAsLong(end));
        }
        end = end - first > lacking ? end : withWholeFiles(first, end, candidates, addressOf);
        planned += end - first;
        size = Math.min(MAX_ROWS, size * GROWTH);
        return end;
    }

    /** Two batches that shared a file might read the same pages. */
    private static int withWholeFiles(int first, int end, int candidates, IntToLongFunction addressOf) {
        for (int cut = end; cut < candidates && cut > first + (end - first) / 2; cut--) {
            if (Address.fileId(addressOf.applyAsLong(cut - 1)) != Address.fileId(addressOf.applyAsLong(cut))) {
                return cut;
            }
        }
        return end;
    }
}
