package io.tidemark.format.vector;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.format.sort.StableOrder;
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

    /** 0 if there is none. */
    public long firstInstant() {
        return Arrays.stream(instants).min().orElse(0);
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
        return count == allPositions.length
                ? new DeletionVector(allPositions, allInstants)
                : new DeletionVector(Arrays.copyOf(allPositions, count), Arrays.copyOf(allInstants, count));
    }

    public byte[] encode() {
        long base = firstInstant();
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        Varints.write(body, size());
        Varints.write(body, base);
        for (int i = 0; i < positions.length; i++) {
            Varints.write(body, i == 0 ? positions[0] : positions[i] - positions[i - 1] - 1);
            Varints.write(body, instants[i] - base);
        }
        return ENVELOPE.seal(body.toByteArray());
    }

    public static DeletionVector decode(byte[] sealed, String location) {
        ByteBuffer body = ENVELOPE.open(sealed, location);
        try {
            int count = (int) Objects.checkIndex(Varints.read(body), body.remaining());
            long base = Varints.read(body);
            int[] positions = new int[count];
            long[] instants = new long[count];
            for (int i = 0; i < count; i++) {
                positions[i] = Math.toIntExact(Varints.read(body) + (i == 0 ? 0 : positions[i - 1] + 1L));
                instants[i] = base + Varints.read(body);
            }
            return of(positions, instants);
        } catch (RuntimeException e) {
            throw new DamagedObjectException(location, "it holds a malformed deletion vector", e);
        }
    }

    /** Gathers deletes in any order. A row keeps its earliest. */
    public static final class Builder {
        private int[] positions = {};
        private long[] instants = {};
        private int size;

        public void add(int position, long instant) {
            if (size == positions.length) {
                positions = Arrays.copyOf(positions, 2 * size + 4);
                instants = Arrays.copyOf(instants, positions.length);
            }
            positions[size] = position;
            instants[size++] = instant;
        }

        /** Adds a file's deletes for a copy of it that lacks some rows and begins at {@code start}. */
        public void addMoved(DeletionVector dead, DeletionVector leftOut, int start) {
            for (int i = 0; i < dead.size(); i++) {
                int found = Arrays.binarySearch(leftOut.positions, dead.positions[i]);
                if (found < 0) {
                    add(start + dead.positions[i] + found + 1, dead.instants[i]);
                }
            }
        }

        public DeletionVector build() {
            if (size == 0) {
                return EMPTY;
            }
            int[] keptPositions = new int[size];
            long[] keptInstants = new long[size];
            int count = 0;
            for (int delete : StableOrder.of(size, i -> positions[i])) {
                if (count > 0 && keptPositions[count - 1] == positions[delete]) {
                    keptInstants[count - 1] = Math.min(keptInstants[count - 1], instants[delete]);
                } else {
                    keptPositions[count] = positions[delete];
                    keptInstants[count++] = instants[delete];
                }
            }
            return new DeletionVector(Arrays.copyOf(keptPositions, count), Arrays.copyOf(keptInstants, count));
        }
    }
}
