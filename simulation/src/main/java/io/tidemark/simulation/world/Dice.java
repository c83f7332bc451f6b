package io.tidemark.simulation.world;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Seeded random choices. */
public final class Dice implements RandomGenerator {
    private final SplittableRandom random;

    public Dice(long seed) {
        this.random = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }

    public boolean chance(double probability) {
        return nextDouble() < probability;
    }

    /** Both ends are included. */
    public int between(int least, int most) {
        return nextInt(least, most + 1);
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(nextInt(choices.size()));
    }

    @SafeVarargs
    public final <T> T among(T... choices) {
        return choices[nextInt(choices.length)];
    }

    /** Every order of magnitude in the range is equally likely. */
    public Duration millis(double least, double most) {
        return Duration.ofNanos((long) (1e6 * least * Math.pow(most / least, nextDouble())));
    }

    /** The gap between events that come independently. */
    public Duration gap(Duration mean) {
        return Duration.ofNanos((long) (mean.toNanos() * nextExponential()));
    }
}
