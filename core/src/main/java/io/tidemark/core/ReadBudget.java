package io.tidemark.core;

import java.lang.ref.Cleaner;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The one count of the pages and rows that all the scans and lookups of a process hold. It never waits, since those who
 * waited while they held some could wait for each other.
 */
public final class ReadBudget {
    public static final ReadBudget OF_PROCESS =
            new ReadBudget(Runtime.getRuntime().maxMemory());

    /** Most point lookups stay below this, and so share no counter. */
    private static final long FREE_BYTES = 256 << 10;

    private static final long SMALL_BYTES = 4 << 20;
    private static final Cleaner CLEANER = Cleaner.create();

    private final long heapBytes;
    private final AtomicLong drawnByAll = new AtomicLong();

    /** Weak, so that a room that is dropped can still be collected. */
    private final Map<Account, WeakReference<ReadRoom>> holders = new ConcurrentHashMap<>();

    public ReadBudget(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** For a read that takes more than it must, to be quick. */
    public ReadRoom eager() {
        return new ReadRoom(new Account(heapBytes / 4), false);
    }

    /** For a read that takes only what its next rows need. Eager ones leave some for it. */
    public ReadRoom frugal() {
        return new ReadRoom(new Account(heapBytes / 8 * 3), true);
    }

    /** For what is in memory already, and so cannot be refused. */
    public ReadRoom holding(long bytes) {
        ReadRoom room = new ReadRoom(new Account(Long.MAX_VALUE / 2), true);
        room.take(bytes);
        return room;
    }

    /** For a read that was refused. Each that holds memory and {@linkplain ReadRoom#whenAskedToMakeWay can do without} is asked. */
    public void askToMakeWay() {
        for (WeakReference<ReadRoom> holder : holders.values()) {
            ReadRoom room = holder.get();
            if (room != null) {
                room.askToMakeWay();
            }
        }
    }

    public long drawnBytes() {
        return drawnByAll.get();
    }

    /** What one read holds. */
    final class Account {
        private final long mostOfAll;
        private long drawn;
        private boolean watched;

        private Account(long mostOfAll) {
            this.mostOfAll = mostOfAll;
        }

        /** Sets what the read holds. If its room is dropped without being closed, the collector gives that back. */
        synchronized void hold(long bytes, ReadRoom room) {
            long more = Math.max(0, bytes - FREE_BYTES) - drawn;
            if (more <= 0) {
                draw(more);
                return;
            }
            // Small reads have a margin of their own, so that large ones cannot shut them out.
            long most = mostOfAll + (bytes <= SMALL_BYTES ? heapBytes / 16 : 0);
            if (drawnByAll.getAndUpdate(all -> all + more <= most ? all + more : all) + more > most) {
                throw new NoRoomException(
                        ErrorCode.UNAVAILABLE,
                        "This server is overloaded: other reads hold its memory. Try again, or use another server.");
            }
            if (drawn == 0) {
                holders.put(this, new WeakReference<>(room));
            }
            drawn += more;
            if (!watched) {
                watched = true;
                CLEANER.register(room, this::giveBackAll);
            }
        }

        private synchronized void giveBackAll() {
            draw(-drawn);
        }

        private void draw(long bytes) {
            if (bytes != 0) {
                drawn += bytes;
                drawnByAll.addAndGet(bytes);
                if (drawn == 0) {
                    holders.remove(this);
                }
            }
        }
    }
}
