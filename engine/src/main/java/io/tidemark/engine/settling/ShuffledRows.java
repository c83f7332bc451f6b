package io.tidemark.engine.settling;

import io.tidemark.core.Envelope;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapGate;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.Output;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.HashRange;
import io.tidemark.store.Slice;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Rows that are keyed by hash, stored so that each of a round's ranges is one read.
 *
 * @param objects for each, the slice of every range, which is empty if it has no rows there
 */
public record ShuffledRows(List<List<Slice>> objects) {
    /** A row takes 32, and is held as it was read, joined, sorted and encoded. */
    private static final int HEAP_BYTES_PER_ROW = 160;

    /** For a task that holds up to so many rows. */
    static <T> T inTurn(Storage node, long rows, Supplier<T> task) {
        Heap heap = node.scheduler().heap();
        long bytes = Math.min(rows * HEAP_BYTES_PER_ROW, heap.sizeOf(HeapAccount.SETTLING));
        return HeapGate.during(node.scheduler(), heap.claim(HeapAccount.SETTLING), bytes, task);
    }

    public static ShuffledRows join(Stream<ShuffledRows> parts) {
        return new ShuffledRows(parts.flatMap(part -> part.objects().stream()).toList());
    }

    public static ShuffledRows write(DigestRows sorted, int ranges, Storage node, Output output) {
        if (sorted.size() == 0) {
            return new ShuffledRows(List.of());
        }
        String location = output.names(node, "dealt").get();
        ByteArrayOutputStream bytes =
                new ByteArrayOutputStream(sorted.size() * DigestRows.BYTES + ranges * Envelope.OVERHEAD_BYTES);
        List<Slice> slices = new ArrayList<>();
        for (int number = 0; number < ranges; number++) {
            HashRange range = HashRange.share(number, ranges);
            int from = sorted.firstFrom(range.from());
            int to = sorted.firstFrom(range.to());
            byte[] section = from == to ? new byte[0] : sorted.encode(from, to);
            slices.add(new Slice(location, bytes.size(), section.length));
            bytes.writeBytes(section);
        }
        node.store().put(location, bytes.toByteArray());
        return new ShuffledRows(List.of(slices));
    }

    public static DigestRows read(Slice slice, Storage node) {
        return DigestRows.decode(node.store().read(slice), slice.location());
    }

    /** The slices of one object, in one request. */
    static List<DigestRows> readAll(List<Slice> slices, Storage node) {
        String location = slices.getFirst().location();
        byte[] bytes = node.store().get(location);
        return slices.stream()
                .filter(slice -> slice.length() > 0)
                .map(slice -> DigestRows.decode(
                        Arrays.copyOfRange(bytes, (int) slice.offset(), (int) (slice.offset() + slice.length())),
                        location))
                .toList();
    }

    public Stream<Slice> slices() {
        return objects.stream().flatMap(List::stream);
    }

    /** In the order of the objects. */
    public List<Slice> range(int number) {
        return objects.stream()
                .map(slices -> slices.get(number))
                .filter(slice -> slice.length() > 0)
                .toList();
    }
}
