package io.tidemark.node.http;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A share of the heap that requests draw on. */
final class MemoryBudget {
    private static final int KIB = 1024;

    private final int totalKib;
    private final Semaphore freeKib;

    MemoryBudget(long bytes) {
        totalKib = Math.toIntExact(bytes / KIB);
        freeKib = new Semaphore(totalKib, true);
    }

    Claim newClaim() {
        return new Claim();
    }

    /** What one request holds. */
    final class Claim {
        private int heldKib;

        /** Returns false if there is no room in time. A claim on more than there is gets all of it. */
        boolean growTo(long bytes, Duration patience) {
            int neededKib = (int) Math.min(totalKib, bytes / KIB) - heldKib;
            try {
                if (neededKib > 0 && !freeKib.tryAcquire(neededKib, patience.toNanos(), TimeUnit.NANOSECONDS)) {
                    return false;
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return false;
            }
            heldKib += Math.max(0, neededKib);
            return true;
        }

        void release() {
            if (heldKib > 0) {
                freeKib.release(heldKib);
                heldKib = 0;
            }
        }
    }
}
