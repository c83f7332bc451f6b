package io.tidemark.simulation.world;

import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Virtual time and one queue of events. Everything that happens follows from the seed. */
public final class World {
    private static final long MOST_STEPS = 5_000_000;
    private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private record Step(long nanos, long order, Runnable action) implements Comparable<Step> {
        @Override
        public int compareTo(Step other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(order, other.order);
        }
    }

    private final Dice dice;
    private final @Nullable Consumer<String> trace;
    private final PriorityQueue<Step> queue = new PriorityQueue<>();
    private final Set<RarePath> reached = EnumSet.noneOf(RarePath.class);
    private final Map<String, Consumer<Object[]>> logListeners = new HashMap<>();
    private long nanos;
    private long scheduled;
    private long steps;
    private long digest;
    private @Nullable Violation violation;

    /** {@code trace} gets a line for everything of note. */
    public World(long seed, @Nullable Consumer<String> trace) {
        this.dice = new Dice(seed);
        this.trace = trace;
    }

    public Dice dice() {
        return dice;
    }

    public long nanos() {
        return nanos;
    }

    public long steps() {
        return steps;
    }

    /** Sums up the time of every step and every stored byte so far. */
    public long digest() {
        return digest;
    }

    public Set<RarePath> reached() {
        return reached;
    }

    public void reach(RarePath path) {
        reached.add(path);
    }

    public void reachIf(boolean condition, RarePath path) {
        if (condition) {
            reach(path);
        }
    }

    public void note(Supplier<String> line) {
        if (trace != null) {
            trace.accept(String.format(Locale.ROOT, "%10.4f %s", nanos / 1e9, line.get()));
        }
    }

    /** The listener gets the arguments of each line that a node logs with this pattern. */
    public void onLogging(String pattern, Consumer<Object[]> listener) {
        logListeners.put(pattern, listener);
    }

    void logged(String pattern, Object[] arguments) {
        logListeners.getOrDefault(pattern, _ -> {}).accept(arguments);
    }

    public void after(Duration delay, Runnable action) {
        afterNanos(delay.toNanos(), action);
    }

    /** Runs steps until the future is done. Throws the first violation. */
    public void runUntil(CompletableFuture<?> end) {
        ScopedValue.where(LogCapture.WORLD, this).run(() -> {
            while (!end.isDone()) {
                step();
            }
        });
    }

    void afterNanos(long delay, Runnable action) {
        queue.add(new Step(nanos + Math.max(0, delay), scheduled++, action));
    }

    void absorb(long value) {
        digest = Long.rotateLeft((digest ^ value) * DIGEST_MULTIPLIER, 23);
    }

    /** Ends the run after this step, where throwing might be caught by the product. */
    void fail(Violation found) {
        if (violation == null) {
            violation = found;
        }
    }

    private void step() {
        Step next = queue.poll();
        if (next == null || ++steps > MOST_STEPS) {
            throw new Violation(next == null ? "Every thread waits for good" : "The cluster spins and never ends");
        }
        nanos = next.nanos();
        absorb(nanos);
        next.action().run();
        if (violation != null) {
            throw violation;
        }
    }
}
