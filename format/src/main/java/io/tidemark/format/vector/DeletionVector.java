package io.tidemark.format.vector;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;

/**
 * The dead rows of one file, each with the instant of the first commit that superseded it.
 *
 * <pre>
 * vector = envelope "TMKV" (count:varint base:varint (gap:varint age:varint) * count)
 * </pre>
 *
 * A gap is the number of live rows since the previous dead one, and an instant is {@code base + age}.
 */
public final class DeletionVector {
    public static final DeletionVector EMPTY = new DeletionVector(new int[0], new long[0]);

    private static final Envelope ENVELOPE = new Envelope("TMKV", 1);

    private final int[] positions;
    private final long[] instants;

    private DeletionVector(int[] positions, long[] instants) {
        this.positions = positions;
        this.instants = instants;
    }

    /** Takes over both arrays. Positions must ascend. */
    public static DeletionVector of(int[] positions, long[] instants) {
        if (positions.length != instants.length) {
            throw new IllegalArgumentException("Each position needs one instant");
        }
        for (int i = 0; i < positions.length; i++) {
            if (positions[i] <= (i == 0 ? -1 : positions[i - 1]) || instants[i] < 0) {
                throw new IllegalArgumentException("Invalid position " + positions[i] + " at instant " + instants[i]);
            }
        }
        return new DeletionVector(positions, instants);
    }

    public int size() {
        return positions.length;
    }

    public long memoryBytes() {
        return (long) positions.length * (Integer.BYTES + Long.BYTES);
    }

    public boolean kills(int position, long instant) {
        int found = Arrays.binarySearch(positions, position);
        return found >= 0 && instants[found] <= instant;
    }

    public RoaringBitmap deadAt(long instant) {
        RoaringBitmap dead = new RoaringBitmap();
        for (int i = 0; i < positions.length; i++) {
            if (instants[i] <= instant) {
                dead.add(positions[i]);
            }
        }
        return dead;
    }

    /** A row that is in both keeps the earlier instant. */
    public DeletionVector union(DeletionVector other) {
        if (size() == 0 || other.size() == 0) {
            return size() == 0 ? other : this;
        }
        int[] allPositions = new int[size() + other.size()];
        long[] allInstants = new long[allPositions.length];
        int count = 0;
        for (int mine = 0, theirs = 0; mine < size() || theirs < other.size(); count++) {
            long myNext = mine < size() ? positions[mine] : Long.MAX_VALUE;
            long theirNext = theirs < other.size() ? other.positions[theirs] : Long.MAX_VALUE;
            allPositions[count] = (int) Math.min(myNext, theirNext);
            allInstants[count] = Math.min(
                    myNext <= theirNext ? instants[mine++] : Long.MAX_VALUE,
                    theirNext <= myNext ? other.instants[theirs++] : Long.MAX_VALUE);
        }
        return new DeletionVector(Arrays.copyOf(allPositions, count), Arrays.copyOf(allInstants, count));
    }

    public byte[] encode() {
        long base = Arrays.stream(instants).min().orElse(0);
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        writeVarint(body, size());
        writeVarint(body, base);
        for (int i = 0; i < positions.length; i++) {
            writeVarint(body, i == 0 ? positions[0] : positions[i] - positions[i - 1] - 1);
            writeVarint(body, instants[i] - base);
        }
        return ENVELOPE.seal(body.toByteArray());
    }

    public static DeletionVector decode(byte[] sealed, String location) {
        ByteBuffer body = ENVELOPE.open(sealed, location);
        try {
            int count = (int) Objects.checkIndex(readVarint(body), body.remaining());
            long base = readVarint(body);
            int[] positions = new int[count];
            long[] instants = new long[count];
            for (int i = 0; i < count; i++) {
                positions[i] = Math.toIntExact(readVarint(body) + (i == 0 ? 0 : positions[i - 1] + 1L));
                instants[i] = base + readVarint(body);
            }
            return of(positions, instants);
        } catch (RuntimeException e) {
            throw new DamagedObjectException(location, "it holds a malformed deletion vector", e);
        }
    }

    private static void writeVarint(ByteArrayOutputStream out, long value) {
        long rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            out.write((int) rest | 0x80);
        }
        out.write((int) rest);
    }

    private static long readVarint(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
