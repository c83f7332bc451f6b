package io.tidemark.format.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs seeded trials on one thread, and holds each read of their inputs to a cap on the bytes that it allocates.
 * {@code -Dfuzz.times=N} runs N times as many trials, and {@code -Dfuzz.from=SEED} begins at that seed.
 */
public final class Fuzz {
    private static final double TIMES = Double.parseDouble(System.getProperty("fuzz.times", "1"));
    private static final long FIRST_SEED = Long.getLong("fuzz.from", 0);
    private static final long MOST_ALLOCATED_BYTES = 24 << 20;
    private static final Duration HANG = Duration.ofSeconds(60);
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** Forks nothing, so that all of a read's allocations are counted. */
    public static final Scheduler INLINE = new Scheduler() {
        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public RandomGenerator random() {
            return new Random(0);
        }

        @Override
        public <T> CompletableFuture<T> fork(Supplier<T> work) {
            return CompletableFuture.supplyAsync(work, Runnable::run);
        }

        @Override
        public boolean awaitDone(CompletableFuture<?> future, Duration timeout) {
            return future.isDone();
        }
    };

    public interface Trial {
        void run(Fuzz fuzz, Random random) throws Exception;
    }

    private final AtomicLong seed = new AtomicLong(FIRST_SEED);
    private final Map<String, AssertionError> firstOfEachKind = new LinkedHashMap<>();
    private String about = "";
    private long failed;
    private long answered;
    private long refused;

    private Fuzz() {}

    /** It goes on after a failure, and then reports the first seed of each kind. */
    public static void run(String name, int trials, Trial trial) throws InterruptedException {
        Fuzz fuzz = new Fuzz();
        long count = (long) Math.ceil(trials * TIMES);
        Thread thread = new Thread(() -> fuzz.runAll(count, trial));
        thread.setDaemon(true);
        thread.start();
        while (thread.isAlive()) {
            long seen = fuzz.seed.get();
            thread.join(HANG.toMillis());
            if (thread.isAlive() && fuzz.seed.get() == seen) {
                AssertionError hang = new AssertionError(name + " hangs at seed " + seen);
                hang.setStackTrace(thread.getStackTrace());
                throw hang;
            }
        }
        String summary = "Fuzzed %s: %d inputs, %d reads answered, %d refused, %d inputs failed"
                .formatted(name, count, fuzz.answered, fuzz.refused, fuzz.failed);
        System.out.println(summary);
        if (fuzz.failed > 0 || fuzz.answered + fuzz.refused == 0) {
            AssertionError all = new AssertionError(summary);
            fuzz.firstOfEachKind.values().forEach(all::addSuppressed);
            throw all;
        }
    }

    public static ReadCache emptyCache() {
        return new ReadCache(INLINE, 16 << 20);
    }

    public static <T> T any(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Says what kind of input this trial has, for the report of a failure. */
    public void describe(String input) {
        about = input;
    }

    /** Empty if it reports damage to that object, or takes it for the work of a later release. */
    public <T> Optional<T> read(String location, Supplier<T> read) {
        return read(
                error -> error instanceof DamagedObjectException damage
                        ? damage.location().equals(location)
                        : error.getMessage().contains(location)
                                && error.getMessage().contains("Upgrade"),
                read);
    }

    /** Empty if it ends in such an error. */
    public <T> Optional<T> read(Predicate<TidemarkException> proper, Supplier<T> read) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        T value = null;
        TidemarkException refusal = null;
        try {
            value = Objects.requireNonNull(read.get());
            answered++;
        } catch (TidemarkException e) {
            if (!proper.test(e)) {
                throw e;
            }
            refusal = e;
            refused++;
        }
        long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
        if (allocated > MOST_ALLOCATED_BYTES) {
            throw new AssertionError("A read allocated " + (allocated >> 20) + " MiB", refusal);
        }
        return Optional.ofNullable(value);
    }

    /** The sound object must give the value, a damaged one no other, and one whose checksums match again no stray error. */
    public <T> void checkSealed(String location, byte[] sound, T value, Random random, Function<byte[], T> decode)
            throws IOException {
        byte[] damaged = Damage.of(sound, random);
        byte[] resealed = Damage.behindChecksums(sound, random);
        assertThat(read(location, () -> decode.apply(sound))).contains(value);
        assertThat(read(location, () -> decode.apply(damaged)).orElse(value)).isEqualTo(value);
        read(location, () -> decode.apply(resealed));
    }

    private void runAll(long count, Trial trial) {
        for (; seed.get() < FIRST_SEED + count; seed.incrementAndGet()) {
            try {
                // Neighbouring seeds would begin with nearly the same numbers.
                trial.run(this, new Random(new SplittableRandom(seed.get()).nextLong()));
            } catch (Exception | Error e) {
                failed++;
                firstOfEachKind.computeIfAbsent(
                        about + kindOf(e), kind -> new AssertionError("Seed " + seed + " " + about, e));
            }
        }
    }

    private static String kindOf(Throwable failure) {
        return failure.getClass()
                + Arrays.stream(failure.getStackTrace())
                        .filter(frame -> frame.getClassName().startsWith("io.tidemark"))
                        .limit(2)
                        .toList()
                        .toString()
                + (failure.getCause() == null ? "" : kindOf(failure.getCause()));
    }
}
