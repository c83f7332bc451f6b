package io.tidemark.simulation;

import io.tidemark.simulation.workload.RandomRun;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.Violation;
import io.tidemark.simulation.world.World;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What came of one seed.
 *
 * @param digest sums up the whole run, so equal digests mean the same run
 */
public record SeedResult(
        long seed,
        long digest,
        long steps,
        Duration virtualTime,
        Set<RarePath> reached,
        @Nullable Throwable failure) {
    public static SeedResult of(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Throwable failure = null;
        try {
            new RandomRun(world).run();
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e;
        }
        return new SeedResult(
                seed, world.digest(), world.steps(), Duration.ofNanos(world.nanos()), world.reached(), failure);
    }

    public String complaint() {
        return "Seed " + seed + " failed: " + (failure instanceof Violation ? failure.getMessage() : failure)
                + "\n  Replay it with: bin/simulate --first " + seed + " --seeds 1 --trace";
    }
}
