package io.tidemark.format.run;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Some of a run's rows, by their ordinals. Once it is filled, threads may share it.
 *
 * <pre>mask = envelope "TMRM" (a portable 64-bit Roaring bitmap)</pre>
 */
public final class RowMask {
    private static final Envelope ENVELOPE = new Envelope("TMRM", 1);

    private final Roaring64NavigableMap ordinals = new Roaring64NavigableMap(false, false);

    public static RowMask of(long[] ordinals) {
        RowMask mask = new RowMask();
        mask.ordinals.add(ordinals);
        return mask;
    }

    /** @param start the ordinal of the file's first row */
    public void add(long start, RoaringBitmap positions) {
        positions.forEach((int position) -> ordinals.addLong(start + position));
    }

    public boolean contains(long ordinal) {
        return ordinals.contains(ordinal);
    }

    public long memoryBytes() {
        return ordinals.getLongSizeInBytes();
    }

    public byte[] encode() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            ordinals.serializePortable(new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ENVELOPE.seal(bytes.toByteArray());
    }

    public static RowMask decode(byte[] sealed, String location) {
        ByteBuffer body = ENVELOPE.open(sealed, location);
        RowMask mask = new RowMask();
        try {
            mask.ordinals.deserializePortable(new DataInputStream(
                    new ByteArrayInputStream(body.array(), body.arrayOffset() + body.position(), body.remaining())));
        } catch (IOException e) {
            throw new DamagedObjectException(location, "it holds a malformed mask of rows", e);
        }
        return mask;
    }

    /** Takes its rows' entries out of a block that has been renumbered. */
    void removeFrom(Block block) {
        for (int i = 0; i < block.size; i++) {
            if (contains(block.ordinals[i])) {
                block.ordinals[i] = -1;
            }
        }
        block.removeDropped();
    }
}
