package io.tidemark.format.parquet.read;

import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.footer.StoredFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Byte ranges of one file that are wanted together. Near ones share a request, and requests go out in parallel. */
final class RangeReads {
    private static final int MAX_JOINED_BYTES = 8 << 20;
    private static final int PARALLEL_REQUESTS = 32;

    static final class Range {
        private final long start;
        private final long end;
        private @Nullable ByteBuffer bytes;

        private Range(long start, long end) {
            this.start = start;
            this.end = end;
        }

        ByteBuffer bytes() {
            return Objects.requireNonNull(bytes, "The range has not been read");
        }
    }

    private record Request(long start, long end, List<Range> ranges) {}

    private final StoredFile file;
    private final List<Range> ranges = new ArrayList<>();

    RangeReads(StoredFile file) {
        this.file = file;
    }

    Range add(long start, long end) {
        Range range = new Range(start, end);
        ranges.add(range);
        return range;
    }

    /** @param maxGapBytes how many unwanted bytes are worth reading to save a request */
    void read(Scheduler scheduler, int maxGapBytes) {
        read(scheduler, maxGapBytes, byte[]::new);
    }

    /** Reads into arrays of at least the wanted length, and returns them. */
    List<byte[]> read(Scheduler scheduler, int maxGapBytes, IntFunction<byte[]> buffers) {
        return scheduler.map(requests(maxGapBytes), PARALLEL_REQUESTS, request -> {
            int length = Math.toIntExact(request.end() - request.start());
            byte[] bytes = buffers.apply(length);
            file.read(request.start(), bytes, 0, length);
            for (Range range : request.ranges()) {
                range.bytes =
                        ByteBuffer.wrap(bytes, (int) (range.start - request.start()), (int) (range.end - range.start));
            }
            return bytes;
        });
    }

    private List<Request> requests(int maxGapBytes) {
        ranges.sort(Comparator.comparingLong(range -> range.start));
        List<Request> requests = new ArrayList<>();
        for (int first = 0, next; first < ranges.size(); first = next) {
            long start = ranges.get(first).start;
            long end = ranges.get(first).end;
            for (next = first + 1; next < ranges.size(); next++) {
                Range range = ranges.get(next);
                if (range.start - end > maxGapBytes || range.end - start > MAX_JOINED_BYTES) {
                    break;
                }
                end = Math.max(end, range.end);
            }
            requests.add(new Request(start, end, ranges.subList(first, next)));
        }
        return requests;
    }
}
