package io.tidemark.format.vector;

import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.HighWater;
import io.tidemark.format.sort.StableOrder;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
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
    public static final DeletionVector EMPTY = new DeletionVector(PackedLongs.EMPTY, PackedLongs.EMPTY);

    static final int WINDOW_BYTES = 4 << 20;

    private static final int ROWS_PER_STEP = 1 << 19;
    private static final int PIECE_BYTES = 16 << 10;
    private static final Envelope ENVELOPE = new Envelope("TMKV", 1);

    /** For each dead row, the live rows before it. The more rows are dead, the fewer bits these take. */
    private final PackedLongs liveBefore;

    private final PackedLongs instants;

    private DeletionVector(PackedLongs liveBefore, PackedLongs instants) {
        this.liveBefore = liveBefore;
        this.instants = instants;
    }

    /** Positions must ascend. */
    public static DeletionVector of(int[] positions, long[] instants) {
        if (positions.length != instants.length) {
            throw new IllegalArgumentException("Each position needs one instant");
        }
        Appender all = new Appender(EMPTY, 0);
        for (int i = 0; i < positions.length; i++) {
            all.add(positions[i], instants[i]);
        }
        return all.finish();
    }

    public static DeletionVector of(RoaringBitmap positions, long instant) {
        Appender all = new Appender(EMPTY, 0);
        positions.forEach((int position) -> all.add(position, instant));
        return all.finish();
    }

    public int size() {
        return instants.size();
    }

    /** 0 if there is none. */
    public long firstInstant() {
        return instants.least();
    }

    public long memoryBytes() {
        return liveBefore.memoryBytes() + instants.memoryBytes();
    }

    public boolean kills(int position, long instant) {
        int place = deadBefore(position);
        return isAt(place, position) && instants.get(place) <= instant;
    }

    public RoaringBitmap deadAt(long instant) {
        RoaringBitmap dead = new RoaringBitmap();
        for (int i = 0; i < size(); i++) {
            if (instants.get(i) <= instant) {
                dead.add(position(i));
            }
        }
        return dead;
    }

    /** A row that is in both keeps the earlier instant. The rows before the other's first cost no work. */
    public DeletionVector union(DeletionVector other) {
        return union(other, rows -> {});
    }

    /** The same, for a result that is charged as it grows. It can be far larger than both, if their instants alternate. */
    public DeletionVector unionIn(Allowance room, DeletionVector other) {
        HighWater memory = memoryOfOne(room);
        return union(other, rows -> memory.reach(rows.finish().memoryBytes()));
    }

    private DeletionVector union(DeletionVector other, Consumer<Appender> afterStep) {
        if (size() == 0 || other.size() == 0) {
            return size() == 0 ? other : this;
        }
        int mine = deadBefore(other.position(0));
        Appender all = new Appender(this, mine);
        for (int theirs = 0; mine < size() || theirs < other.size(); ) {
            long myNext = mine < size() ? position(mine) : Long.MAX_VALUE;
            long theirNext = theirs < other.size() ? other.position(theirs) : Long.MAX_VALUE;
            all.add(
                    (int) Math.min(myNext, theirNext),
                    Math.min(
                            myNext <= theirNext ? instants.get(mine++) : Long.MAX_VALUE,
                            theirNext <= myNext ? other.instants.get(theirs++) : Long.MAX_VALUE));
            if (all.instants.size() % ROWS_PER_STEP == 0) {
                afterStep.accept(all);
            }
        }
        afterStep.accept(all);
        return all.finish();
    }

    public byte[] encode() {
        return ENVELOPE.seal(
                Math.toIntExact(encodedLength() - Envelope.OVERHEAD_BYTES),
                body -> forEachStoredNumber(number -> Varints.write(body, number)));
    }

    long encodedLength() {
        long[] length = {Envelope.OVERHEAD_BYTES};
        forEachStoredNumber(number -> length[0] += Varints.length(number));
        return length[0];
    }

    /** Gives the bytes of {@link #encode} in pieces. */
    void encodeInto(Consumer<byte[]> target) {
        ENVELOPE.sealInto(target, body -> {
            ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
            forEachStoredNumber(number -> {
                if (piece.remaining() < Varints.length(number)) {
                    body.accept(Arrays.copyOf(piece.array(), piece.position()));
                    piece.clear();
                }
                Varints.write(piece, number);
            });
            body.accept(Arrays.copyOf(piece.array(), piece.position()));
        });
    }

    public static DeletionVector decode(byte[] sealed, String location) {
        Decoder decoder = new Decoder(location);
        decoder.take(ENVELOPE.open(sealed, location), true);
        return decoder.all.finish();
    }

    /** A long vector is never held in its stored form, which can be twenty times as large as the decoded one. */
    static DeletionVector read(ObjectStore store, Slice slice, Allowance room) {
        HighWater memory = memoryOfOne(room);
        return readInWindows(store, slice, rows -> memory.reach(rows.finish().memoryBytes()))
                .finish();
    }

    private static HighWater memoryOfOne(Allowance room) {
        return new HighWater(new HeapLimit("one file's deleted rows").on(room));
    }

    /** Throws what {@link #read} would for damage, but holds only one window's rows. */
    static void check(ObjectStore store, Slice slice) {
        readInWindows(store, slice, Appender::forgetRows);
    }

    private static Appender readInWindows(ObjectStore store, Slice slice, Consumer<Appender> afterWindow) {
        Decoder decoder = new Decoder(slice.location());
        if (slice.length() <= WINDOW_BYTES) {
            decoder.take(ENVELOPE.open(store.read(slice), slice.location()), true);
            return decoder.all;
        }
        ENVELOPE.openInWindows(
                (offset, length, target, at) -> store.read(slice.slice(offset, length), null, target, at),
                slice.length(),
                WINDOW_BYTES,
                slice.location(),
                (window, last) -> {
                    decoder.take(window, last);
                    afterWindow.accept(decoder.all);
                });
        return decoder.all;
    }

    private void forEachStoredNumber(LongConsumer numbers) {
        long base = firstInstant();
        numbers.accept(size());
        numbers.accept(base);
        for (int i = 0; i < size(); i++) {
            numbers.accept(liveBefore.get(i) - (i == 0 ? 0 : liveBefore.get(i - 1)));
            numbers.accept(instants.get(i) - base);
        }
    }

    private int position(int place) {
        return (int) liveBefore.get(place) + place;
    }

    private int deadBefore(int position) {
        int low = 0;
        for (int high = size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (position(middle) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean isAt(int place, int position) {
        return place < size() && position(place) == position;
    }

    private static final class Decoder {
        private static final int LONGEST_ROW_BYTES = 20;

        private final Appender all = new Appender(EMPTY, 0);
        private final String location;
        private long rowsLeft = -1;
        private long base;

        Decoder(String location) {
            this.location = location;
        }

        /** Leaves the bytes of a row that may go on in the next window. */
        void take(ByteBuffer body, boolean last) {
            try {
                if (rowsLeft < 0) {
                    rowsLeft = Objects.checkIndex(Varints.read(body), 1L << 31);
                    base = Varints.read(body);
                }
                for (; rowsLeft > 0 && (last || body.remaining() >= LONGEST_ROW_BYTES); rowsLeft--) {
                    all.add(Math.toIntExact(all.last + 1L + Varints.read(body)), base + Varints.read(body));
                }
                if (rowsLeft == 0) {
                    body.position(body.limit());
                }
            } catch (RuntimeException e) {
                throw new DamagedObjectException(location, "it holds a malformed deletion vector", e);
            }
        }
    }

    /** Takes dead rows in order, after the first ones of another vector. */
    private static final class Appender {
        private PackedLongs.Builder liveBefore;
        private PackedLongs.Builder instants;
        private int last;

        Appender(DeletionVector start, int count) {
            liveBefore = start.liveBefore.startingWith(count);
            instants = start.instants.startingWith(count);
            last = count == 0 ? -1 : start.position(count - 1);
        }

        void add(int position, long instant) {
            if (position <= last || instant < 0) {
                throw new IllegalArgumentException("Invalid position " + position + " at instant " + instant);
            }
            liveBefore.add((long) position - instants.size());
            instants.add(instant);
            last = position;
        }

        /** Later rows must still come after them. */
        void forgetRows() {
            liveBefore = new PackedLongs.Builder();
            instants = new PackedLongs.Builder();
        }

        DeletionVector finish() {
            return new DeletionVector(liveBefore.build(), instants.build());
        }
    }

    /** Gathers deletes in any order. A row keeps its earliest. */
    public static final class Builder {
        private static final int MOST_LOOSE = 1 << 20;

        private DeletionVector packed = EMPTY;
        private int[] positions = {};
        private long[] instants = {};
        private int size;

        public void add(int position, long instant) {
            if (size == positions.length) {
                positions = Arrays.copyOf(positions, Math.min(MOST_LOOSE, 2 * size + 4));
                instants = Arrays.copyOf(instants, positions.length);
            }
            positions[size] = position;
            instants[size++] = instant;
            if (size == MOST_LOOSE) {
                pack();
            }
        }

        /** Adds a file's deletes for a copy of it that lacks some rows and begins at {@code start}. */
        public void addMoved(DeletionVector dead, DeletionVector leftOut, int start) {
            for (int i = 0; i < dead.size(); i++) {
                int position = dead.position(i);
                int goneBefore = leftOut.deadBefore(position);
                if (!leftOut.isAt(goneBefore, position)) {
                    add(start + position - goneBefore, dead.instants.get(i));
                }
            }
        }

        /** Frees the memory of the deletes that wait to be sorted. */
        public void pack() {
            packed = build();
            positions = new int[0];
            instants = new long[0];
            size = 0;
        }

        public DeletionVector build() {
            if (size == 0) {
                return packed;
            }
            Appender loose = new Appender(EMPTY, 0);
            int[] order = StableOrder.of(size, i -> positions[i]);
            for (int i = 0; i < size; ) {
                int position = positions[order[i]];
                long earliest = Long.MAX_VALUE;
                for (; i < size && positions[order[i]] == position; i++) {
                    earliest = Math.min(earliest, instants[order[i]]);
                }
                loose.add(position, earliest);
            }
            return packed.union(loose.finish());
        }
    }
}
