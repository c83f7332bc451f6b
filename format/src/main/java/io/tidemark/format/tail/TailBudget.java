package io.tidemark.format.tail;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** Adds up the tails of all tables. When they are too many keys, those that nobody reads make way, and then the largest. */
public final class TailBudget {
    public static final TailBudget OF_PROCESS = new TailBudget(Heap.OF_PROCESS);
    public static final int BYTES_PER_KEY = 9;

    /** A tail of fewer keys is not counted, so a table whose settling keeps up is never turned away. */
    static final int FREE_KEYS = 1 << 12;

    /** Weak, since nobody tells it of a table that is dropped or at rest. */
    private final Map<RollingTail, Long> keysOfTails = new WeakHashMap<>();

    private final Heap.Claim claim;

    /** For tails that no process counts. */
    TailBudget() {
        this(new Heap(Long.MAX_VALUE));
    }

    TailBudget(Heap heap) {
        this.claim = heap.claim(HeapAccount.TAILS);
    }

    /** Returns false if the tail may not have this many keys. */
    synchronized boolean grow(RollingTail tail, long keys, long mostOfAll) {
        if (keys >= FREE_KEYS && !makeRoom(tail, keys, Math.max(0, mostOfAll - keys))) {
            return false;
        }
        set(tail, keys);
        return true;
    }

    synchronized void set(RollingTail tail, long keys) {
        if (keys < FREE_KEYS) {
            keysOfTails.remove(tail);
        } else {
            keysOfTails.put(tail, keys);
        }
        // Every fresh read needs its table's tail, so other work must not keep that out.
        claim.set(BYTES_PER_KEY * keysOfAll());
    }

    /** A tail that is growing keeps its claim, and sets it when it has grown. */
    synchronized void shrink(RollingTail tail) {
        if (!tail.growing()) {
            set(tail, tail.current().keys());
        }
    }

    private boolean makeRoom(RollingTail tail, long keys, long mostOfOthers) {
        long excess = keysOfAll() - keysOf(tail) - mostOfOthers;
        if (excess <= 0) {
            return true;
        }
        List<RollingTail> idle = new ArrayList<>();
        List<RollingTail> larger = new ArrayList<>();
        keysOfTails.forEach((other, itsKeys) -> {
            if (!other.equals(tail) && other.idle()) {
                idle.add(other);
            } else if (!other.equals(tail) && itsKeys > keys) {
                larger.add(other);
            }
        });
        for (List<RollingTail> others : List.of(idle, larger)) {
            others.sort(Comparator.comparingLong(this::keysOf).reversed());
            for (RollingTail other : others) {
                if (excess > 0 && other.tryForget()) {
                    excess -= keysOf(other);
                    keysOfTails.remove(other);
                }
            }
        }
        return excess <= 0;
    }

    private long keysOfAll() {
        return keysOfTails.values().stream().mapToLong(Long::longValue).sum();
    }

    private long keysOf(RollingTail tail) {
        return keysOfTails.getOrDefault(tail, 0L);
    }
}
