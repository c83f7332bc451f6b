package io.tidemark.core;

import java.util.concurrent.atomic.AtomicLong;

/** Tells which of two events in one process came first, with no clock. */
public record Tick(long number) implements Comparable<Tick> {
    private static final AtomicLong LAST = new AtomicLong();

    public static Tick now() {
        return new Tick(LAST.incrementAndGet());
    }

    @Override
    public int compareTo(Tick other) {
        return Long.compare(number, other.number);
    }
}
