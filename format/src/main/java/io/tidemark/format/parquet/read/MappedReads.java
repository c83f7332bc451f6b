package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import io.tidemark.core.Buffers;
import io.tidemark.core.ReadRoom;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.store.BulkReads;
import io.tidemark.store.Distance;
import io.tidemark.store.Excerpt;
import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Makes the reads of a fetch by maps. They go in calls of a bounded size, and all those of one row go at once. */
final class MappedReads {
    /** What a disk cache takes. */
    private static final int DISTANT_CALL_BYTES = 4 << 20;
    /** Enough work to be worth a thread. */
    private static final int NEAR_CALL_BYTES = 2 << 20;

    private static final int PARALLEL_CALLS_OF_ONE_ROW = 16;
    private static final int PARALLEL_CALLS = 8;

    private static final class Call {
        final List<MappedColumn.Read> reads = new ArrayList<>();
        long bytes;
        long end;
        int requests;
        int buffer;
    }

    private final OpenFile file;
    private final ReadRoom room;
    private final Allowance kept;

    MappedReads(OpenFile file, ReadRoom room, Allowance kept) {
        this.file = file;
        this.room = room;
        this.kept = kept;
    }

    void make(List<MappedColumn> columns, boolean oneRow) {
        List<MappedColumn.Read> reads = new ArrayList<>();
        columns.forEach(column -> column.listReads(reads));
        reads.sort(Comparator.comparingLong(read -> read.slice().offset()));
        Distance distance = file.stored().store().distance();
        int threads = distance.near()
                ? 2 * distance.usefulParallelism()
                : oneRow ? PARALLEL_CALLS_OF_ONE_ROW : PARALLEL_CALLS;
        boolean bulk = BulkReads.onThisThread();
        file.scheduler()
                .map(
                        calls(reads, distance),
                        room.frugal() ? 1 : threads,
                        call -> bulk ? BulkReads.during(() -> make(call)) : make(call));
    }

    private static List<Call> calls(List<MappedColumn.Read> reads, Distance distance) {
        int mostBytes = distance.near() ? NEAR_CALL_BYTES : DISTANT_CALL_BYTES;
        int mostRequests =
                distance.near() ? Integer.MAX_VALUE : distance.reads().parallelism();
        List<Call> calls = new ArrayList<>();
        Call call = new Call();
        for (MappedColumn.Read read : reads) {
            Slice slice = read.slice();
            long gap = Math.max(0, slice.offset() - call.end);
            boolean joins = !distance.near() && gap <= distance.reads().maxGapBytes();
            if (calls.isEmpty()
                    || call.bytes + (joins ? gap : 0) + slice.length() > mostBytes
                    || (!joins && call.requests == mostRequests)) {
                call = new Call();
                calls.add(call);
                joins = false;
            }
            call.reads.add(read);
            call.bytes += (joins ? gap : 0) + slice.length();
            call.end = slice.offset() + slice.length();
            call.requests += joins ? 0 : 1;
            call.buffer = Math.max(call.buffer, read.decompressedBytes());
        }
        return calls;
    }

    private Call make(Call call) {
        StoredFile stored = file.stored();
        Excerpt excerpt = new Excerpt(
                new Slice(stored.location(), 0, file.size()),
                stored.etag(),
                call.reads.stream().map(MappedColumn.Read::slice).toList());
        long[] keptBytes = {0};
        try (ReadRoom passing = room.part()) {
            byte[] buffer =
                    stored.limitOfPages().on(passing).spend(call.bytes + call.buffer, () -> Buffers.take(call.buffer));
            stored.store().visitParts(excerpt, file.scheduler(), (bytes, i) -> {
                keptBytes[0] += call.reads.get(i).take(bytes, buffer);
                if (keptBytes[0] > NEAR_CALL_BYTES) {
                    kept.take(keptBytes[0]);
                    keptBytes[0] = 0;
                }
            });
            Buffers.giveBack(buffer);
        }
        kept.take(keptBytes[0]);
        return call;
    }
}
