package io.tidemark.format.parquet.page;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;

/** Where the decompression of one page's body can begin and end. Each map takes a place in the body to one in its stored bytes. */
final class BodyCuts {
    /** Shorter literals would make a map three times as large, and a row only a little cheaper. */
    private static final int LEAST_VERBATIM_BYTES = 4 << 10;

    private static final int MOST_BYTES_BETWEEN_ENDS = 32 << 10;
    private static final int ZSTD_FEED_BYTES = 2 << 10;

    /** A part of the body that is stored as it is. */
    record Verbatim(int from, int to, int storedAt) {}

    private final NavigableMap<Integer, Integer> ends = new TreeMap<>();
    private final NavigableMap<Integer, Verbatim> verbatim = new TreeMap<>();
    /** Ascending, with the body's place in the high half. Nothing after such a place refers to what is before it. */
    private long[] starts = new long[64];

    private int startCount = 1;
    private int lastEnd;
    private int lastStoredEnd;

    private BodyCuts() {}

    /**
     * Null for a codec that allows none.
     *
     * @param step about how many stored bytes lie between two ends
     */
    static @Nullable BodyCuts of(CompressionCodec codec, ByteBuffer stored, int size, int step) throws IOException {
        BodyCuts cuts = new BodyCuts();
        switch (codec) {
            case UNCOMPRESSED -> cuts.verbatim.put(0, new Verbatim(0, stored.remaining(), 0));
            case SNAPPY -> {
                cuts.startCount = 0;
                SnappyDecoder.visitTags(
                        stored,
                        size,
                        (storedAt, storedEnd, at, length, distance) ->
                                cuts.addTag(storedAt, storedEnd, at, length, distance, step));
            }
            case ZSTD -> cuts.addZstdEnds(stored, size);
            default -> {
                return null;
            }
        }
        cuts.ends.put(size, stored.remaining());
        return cuts;
    }

    @Nullable
    Verbatim verbatimAround(int from, int to) {
        Map.Entry<Integer, Verbatim> before = verbatim.floorEntry(from);
        return before != null && to <= before.getValue().to() ? before.getValue() : null;
    }

    Map.Entry<Integer, Integer> startBefore(int place) {
        long start = starts[
                -Arrays.binarySearch(starts, 0, startCount, (long) place << Integer.SIZE | Integer.MAX_VALUE) - 2];
        return Map.entry((int) (start >>> Integer.SIZE), (int) start);
    }

    Map.Entry<Integer, Integer> endAfter(int place) {
        return Objects.requireNonNull(ends.ceilingEntry(place));
    }

    private void addTag(int storedAt, int storedEnd, int at, int length, int distance, int step) {
        if (storedAt - lastStoredEnd >= step
                || at - lastEnd >= MOST_BYTES_BETWEEN_ENDS
                || length >= LEAST_VERBATIM_BYTES) {
            ends.put(at, storedAt);
            lastEnd = at;
            lastStoredEnd = storedAt;
        }
        if (distance > 0) {
            while (starts[startCount - 1] >>> Integer.SIZE > at - distance) {
                startCount--;
            }
            return;
        }
        if (startCount == starts.length) {
            starts = Arrays.copyOf(starts, 2 * startCount);
        }
        starts[startCount++] = (long) at << Integer.SIZE | storedAt;
        if (length >= LEAST_VERBATIM_BYTES) {
            verbatim.put(at, new Verbatim(at, at + length, storedEnd - length));
        }
    }

    /** A block of zstd does not say how much it holds, so this watches how much the decompressor has asked for. */
    private void addZstdEnds(ByteBuffer stored, int size) throws IOException {
        InputStream frame = new ByteArrayInputStream(stored.array(), stored.position(), stored.remaining()) {
            @Override
            public synchronized int read(byte[] target, int offset, int length) {
                return super.read(target, offset, Math.min(length, ZSTD_FEED_BYTES));
            }
        };
        byte[] unwanted = new byte[MOST_BYTES_BETWEEN_ENDS];
        try (InputStream zstd = new ZstdInputStreamNoFinalizer(frame, RecyclingBufferPool.INSTANCE)) {
            for (int at = unwanted.length; at < size; at += unwanted.length) {
                zstd.readNBytes(unwanted, 0, unwanted.length);
                int taken = stored.remaining() - frame.available();
                ends.remove(at - unwanted.length, taken);
                ends.put(at, taken);
            }
        }
    }
}
