package io.tidemark.core;

import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What one piece of work holds of the heap, or a part of that, such as one file's pages. It is charged as the work grows, and
 * closing it gives back its parts too. A read that can start again with less never waits: its refusal is a {@link NoRoomException}.
 * Other work is {@linkplain #patientIn patient}. Safe to share.
 */
public final class ReadRoom implements Allowance, AutoCloseable {
    /** Claims are rounded down to this. So most point lookups have none, and a long read seldom changes its own. */
    private static final long STEP_BYTES = 256 << 10;

    private static final long SMALL_BYTES = 4 << 20;
    private static final Cleaner CLEANER = Cleaner.create();

    /** Weak, so that a room that is dropped can still be collected. */
    private static final Map<Tally, WeakReference<ReadRoom>> HOLDERS = new ConcurrentHashMap<>();

    private enum Need {
        EAGER,
        FRUGAL,
        PATIENT,
        MET
    }

    private final Tally tally;
    private final ReadRoom whole;
    private final @Nullable ReadRoom parent;
    private final long mostOwn;
    private volatile Runnable makeWay = () -> {};

    // Guarded by the whole.
    private long own;
    private long withParts;
    private boolean closed;

    private ReadRoom(Tally tally) {
        this.tally = tally;
        this.whole = this;
        this.parent = null;
        this.mostOwn = Long.MAX_VALUE;
    }

    private ReadRoom(ReadRoom parent, long mostOwn) {
        this.tally = parent.tally;
        this.whole = parent.whole;
        this.parent = parent;
        this.mostOwn = mostOwn;
    }

    /** For a read that takes more than it must, to be quick. */
    public static ReadRoom eagerIn(Heap heap) {
        return new ReadRoom(new Tally(heap, Need.EAGER));
    }

    /** For a read that takes only what its next rows need. Eager ones leave some for it. */
    public static ReadRoom frugalIn(Heap heap) {
        return new ReadRoom(new Tally(heap, Need.FRUGAL));
    }

    /** For what is in memory already, and so cannot be refused. */
    public static ReadRoom holding(Heap heap, long bytes) {
        ReadRoom room = new ReadRoom(new Tally(heap, Need.MET));
        room.take(bytes);
        return room;
    }

    /** For work that cannot start again with less. It waits for its {@linkplain HeapQueue.Rule#GROWTH turn to grow}. */
    public static ReadRoom patientIn(Scheduler scheduler, HeapAccount account) {
        return new ReadRoom(new Tally(scheduler.heap(), account, Need.PATIENT, scheduler));
    }

    /** The same for a reader of files. */
    public static ReadRoom ofReader(Scheduler scheduler) {
        return patientIn(scheduler, HeapAccount.FILE_READERS);
    }

    /** Whether memory is short, so that nothing should be read ahead. */
    public boolean frugal() {
        return tally.need == Need.FRUGAL || tally.need == Need.MET;
    }

    /** @param action runs on the thread of a read that found no room, and must not wait */
    public ReadRoom whenAskedToMakeWay(Runnable action) {
        makeWay = action;
        return this;
    }

    /** For a read that was refused. Each that holds memory and {@linkplain #whenAskedToMakeWay can do without} is asked. */
    public static void askAllToMakeWay() {
        for (WeakReference<ReadRoom> holder : HOLDERS.values()) {
            ReadRoom room = holder.get();
            if (room != null) {
                room.makeWay.run();
            }
        }
    }

    public ReadRoom part() {
        return part(Long.MAX_VALUE);
    }

    /** @param mostBytes of what it takes itself, apart from its own parts */
    public ReadRoom part(long mostBytes) {
        return new ReadRoom(this, mostBytes);
    }

    @Override
    public void take(long bytes) {
        for (long needed = tryToTake(bytes); needed > 0; needed = tryToTake(bytes)) {
            tally.await(needed);
        }
    }

    /** For work that can do without. */
    public boolean takeIfFree(long bytes) {
        try {
            return tryToTake(bytes) == 0;
        } catch (NoRoomException refusal) {
            return false;
        }
    }

    /** Returns 0, or else the claim that it must first wait for. */
    private long tryToTake(long bytes) {
        synchronized (whole) {
            if (ended()) {
                // It may have been closed during a wait.
                tally.hold(whole.withParts, true, whole);

                throw ErrorCode.UNAVAILABLE.error("The read has ended");
            }
            if (bytes > mostOwn - own) {
                throw new NoRoomException(
                        ErrorCode.TOO_LARGE, "Cannot hold over " + (mostOwn >> 20) + " MiB of rows in one batch");
            }
            long wanted = inSteps(whole.withParts + bytes);
            if (tally.need == Need.PATIENT && wanted > tally.claim.bytes()) {
                return wanted;
            }
            add(bytes);
            own += bytes;
            return 0;
        }
    }

    public long bytesWithParts() {
        synchronized (whole) {
            return withParts;
        }
    }

    public long ownBytes() {
        synchronized (whole) {
            return own;
        }
    }

    @Override
    public void close() {
        synchronized (whole) {
            if (!ended()) {
                add(-withParts);
                closed = true;
            }
        }
    }

    private boolean ended() {
        return closed || (parent != null && parent.ended());
    }

    private void add(long bytes) {
        tally.hold(whole.withParts + bytes, bytes < 0, whole);
        for (ReadRoom room = this; room != null; room = room.parent) {
            room.withParts += bytes;
        }
    }

    private static long inSteps(long bytes) {
        return bytes / STEP_BYTES * STEP_BYTES;
    }

    /** A whole room's claim. If the room is dropped without being closed, the collector gives that back. */
    private static final class Tally {
        private final Heap.Claim claim;
        private final long sixteenth;
        private final Need need;
        private final @Nullable Scheduler scheduler;
        private boolean watched;

        Tally(Heap heap, Need need) {
            this(heap, HeapAccount.PAGES, need, null);
        }

        Tally(Heap heap, HeapAccount account, Need need, @Nullable Scheduler scheduler) {
            this.claim = heap.claim(account);
            this.scheduler = scheduler;
            this.sixteenth = heap.sizeOf(HeapAccount.ALL) / 16;
            this.need = need;
        }

        void await(long bytes) {
            HeapGate.raise(Objects.requireNonNull(scheduler), claim, bytes, HeapQueue.Rule.GROWTH);
        }

        synchronized void hold(long bytes, boolean gives, ReadRoom room) {
            long before = claim.bytes();
            long wanted = inSteps(bytes);
            // Large reads leave some for small ones, and eager reads for frugal ones.
            long leaving = (bytes > SMALL_BYTES ? sixteenth : 0) + (need == Need.EAGER ? 2 * sixteenth : 0);
            if (need == Need.PATIENT) {
                // What another thread has waited for must not be lost to a small charge that comes between.
                if (gives) {
                    set(wanted);
                }
            } else if (wanted <= before || need == Need.MET) {
                set(wanted);
            } else if (!claim.raiseTo(wanted, leaving)) {
                throw NoRoomException.forNow("other reads hold its memory");
            }
            if (before == 0 && wanted > 0 && need != Need.PATIENT) {
                HOLDERS.put(this, new WeakReference<>(room));
            }
            if (wanted > 0 && !watched) {
                watched = true;
                CLEANER.register(room, () -> set(0));
            }
        }

        private synchronized void set(long bytes) {
            if (bytes == 0 && claim.bytes() > 0) {
                HOLDERS.remove(this);
            }
            claim.set(bytes);
        }
    }
}
