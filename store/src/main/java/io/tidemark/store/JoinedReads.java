package io.tidemark.store;

import io.tidemark.core.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads several parts of one object. Near ones share a request.
 *
 * @param maxGapBytes how many unwanted bytes are worth reading to save a request
 */
public record JoinedReads(int maxGapBytes, int parallelism) {
    /** For a store that charges and waits by the request. */
    public static final JoinedReads DISTANT = new JoinedReads(256 << 10, 32);

    private static final int MAX_JOINED_BYTES = 8 << 20;

    private static final int PARALLEL_BULK_READS = 32;
    private static final int BULK_BYTES_PER_GAP_BYTE = 4;

    private record Request(Slice slice, List<Integer> parts) {}

    /** For work that goes through a whole table, whose bytes count too. Only a gap that is small beside the parts is read. */
    public JoinedReads inBulk(long usualPartBytes) {
        return new JoinedReads(
                (int) Math.min(maxGapBytes, usualPartBytes / BULK_BYTES_PER_GAP_BYTE), PARALLEL_BULK_READS);
    }

    /** The bytes of each part, in the order given, as windows on arrays. */
    public List<ByteBuffer> read(ObjectStore store, @Nullable String etag, List<Slice> parts, Scheduler scheduler) {
        return read(store, etag, parts, scheduler, byte[]::new);
    }

    /** {@code buffers} gives arrays of at least the wanted length. */
    public List<ByteBuffer> read(
            ObjectStore store,
            @Nullable String etag,
            List<Slice> parts,
            Scheduler scheduler,
            IntFunction<byte[]> buffers) {
        ByteBuffer[] found = new ByteBuffer[parts.size()];
        scheduler.map(requests(parts), parallelism, request -> {
            byte[] bytes = buffers.apply(Math.toIntExact(request.slice().length()));
            store.read(request.slice(), etag, bytes, 0);
            for (int i : request.parts()) {
                Slice part = parts.get(i);
                found[i] = ByteBuffer.wrap(
                        bytes, (int) (part.offset() - request.slice().offset()), (int) part.length());
            }
            return request;
        });
        return List.of(found);
    }

    /** The reads that would be made. */
    public List<Slice> join(List<Slice> parts) {
        return requests(parts).stream().map(Request::slice).toList();
    }

    private List<Request> requests(List<Slice> parts) {
        List<Integer> order = new ArrayList<>(parts.size());
        for (int i = 0; i < parts.size(); i++) {
            order.add(i);
        }
        order.sort(Comparator.comparingLong(i -> parts.get(i).offset()));
        List<Request> requests = new ArrayList<>();
        for (int first = 0, next; first < order.size(); first = next) {
            Slice start = parts.get(order.get(first));
            long end = start.offset() + start.length();
            for (next = first + 1; next < order.size(); next++) {
                Slice part = parts.get(order.get(next));
                long partEnd = part.offset() + part.length();
                if (part.offset() - end > maxGapBytes || partEnd - start.offset() > MAX_JOINED_BYTES) {
                    break;
                }
                end = Math.max(end, partEnd);
            }
            requests.add(new Request(
                    new Slice(start.location(), start.offset(), end - start.offset()), order.subList(first, next)));
        }
        return requests;
    }
}
