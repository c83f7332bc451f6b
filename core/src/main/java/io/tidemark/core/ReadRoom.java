package io.tidemark.core;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one read holds of the {@link ReadBudget}, or a part of that, such as one file's pages. Closing it gives back its parts too.
 * A refusal is a {@link NoRoomException}. Safe to share.
 */
public final class ReadRoom implements Allowance, AutoCloseable {
    private final ReadBudget.@Nullable Account account;
    private final boolean frugal;
    private final ReadRoom whole;
    private final @Nullable ReadRoom parent;
    private final long mostOwn;
    private volatile Runnable makeWay = () -> {};

    // Guarded by the whole.
    private long own;
    private long withParts;
    private boolean closed;

    ReadRoom(ReadBudget.@Nullable Account account, boolean frugal) {
        this.account = account;
        this.frugal = frugal;
        this.whole = this;
        this.parent = null;
        this.mostOwn = Long.MAX_VALUE;
    }

    private ReadRoom(ReadRoom parent, long mostOwn) {
        this.account = parent.account;
        this.frugal = parent.frugal;
        this.whole = parent.whole;
        this.parent = parent;
        this.mostOwn = mostOwn;
    }

    /** For work that cannot start again with less. It needs no closing. */
    public static ReadRoom uncounted() {
        return new ReadRoom(null, false);
    }

    /** Whether memory is short, so that nothing should be read ahead. */
    public boolean frugal() {
        return frugal;
    }

    /** @param action runs on the thread of a read that found no room, and must not wait */
    public ReadRoom whenAskedToMakeWay(Runnable action) {
        makeWay = action;
        return this;
    }

    void askToMakeWay() {
        makeWay.run();
    }

    public ReadRoom part() {
        return part(Long.MAX_VALUE);
    }

    /** @param mostBytes of what it takes itself, apart from its own parts */
    public ReadRoom part(long mostBytes) {
        return new ReadRoom(this, mostBytes);
    }

    /** Asks the other allowance first, since only that can tell what will never fit. */
    public Allowance after(Allowance other) {
        return new Allowance() {
            @Override
            public void take(long bytes) {
                other.take(bytes);
                ReadRoom.this.take(bytes);
            }

            @Override
            public <T> T spend(long bytes, Supplier<T> allocation) {
                return other.spend(bytes, () -> ReadRoom.this.spend(bytes, allocation));
            }
        };
    }

    @Override
    public void take(long bytes) {
        synchronized (whole) {
            if (ended()) {
                throw ErrorCode.UNAVAILABLE.error("The read has ended");
            }
            if (bytes > mostOwn - own) {
                throw new NoRoomException(
                        ErrorCode.TOO_LARGE, "Cannot hold over " + (mostOwn >> 20) + " MiB of rows in one batch");
            }
            add(bytes);
            own += bytes;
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
        if (account != null) {
            account.hold(whole.withParts + bytes, whole);
        }
        for (ReadRoom room = this; room != null; room = room.parent) {
            room.withParts += bytes;
        }
    }
}
