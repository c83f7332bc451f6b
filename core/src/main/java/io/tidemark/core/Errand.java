package io.tidemark.core;

import java.util.function.Supplier;

/**
 * What a thread's requests to the stores are for. {@link Scheduler#on} sets it, and forks inherit it.
 *
 * @param giveWay is run just before each attempt goes out, and may wait
 * @param spare the request is a further copy of one that is under way
 */
public record Errand(Urgency urgency, Runnable giveWay, boolean spare) {
    public static final Errand COMMIT = of(Urgency.COMMIT);
    public static final Errand UPKEEP = of(Urgency.UPKEEP);

    static final Errand USUAL = of(Urgency.READ);
    private static final ThreadLocal<Errand> CURRENT = ThreadLocal.withInitial(() -> USUAL);

    public static Errand of(Urgency urgency) {
        return new Errand(urgency, () -> {}, false);
    }

    public static Errand current() {
        return CURRENT.get();
    }

    /** For work that another thread does on this one's errand. */
    public static <T> Supplier<T> handOn(Supplier<T> work) {
        Errand errand = current();
        return () -> errand.during(work);
    }

    public Errand asSpare() {
        return new Errand(urgency, giveWay, true);
    }

    <T> T during(Supplier<T> work) {
        Errand outer = current();
        CURRENT.set(this);
        try {
            return work.get();
        } finally {
            CURRENT.set(outer);
        }
    }
}
