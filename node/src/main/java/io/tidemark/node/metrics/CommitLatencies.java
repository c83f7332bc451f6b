package io.tidemark.node.metrics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** How long the latest commits through this server took, by table, for the status page. */
public final class CommitLatencies {
    private static final int SAMPLES_PER_TABLE = 1 << 16;
    private static final int TABLES = 64;

    public record Sample(long timeMillis, double millis) {}

    private final Cache<String, Deque<Sample>> byTable =
            Caffeine.newBuilder().maximumSize(TABLES).build();

    public void record(String table, long timeMillis, Duration latency) {
        Deque<Sample> samples = byTable.get(table, _ -> new ArrayDeque<>());
        synchronized (samples) {
            if (samples.size() == SAMPLES_PER_TABLE) {
                samples.removeFirst();
            }
            samples.addLast(new Sample(timeMillis, latency.toNanos() / 1e6));
        }
    }

    /** From {@code fromMillis}, inclusive, to {@code toMillis}, exclusive. */
    public List<Sample> between(String table, long fromMillis, long toMillis) {
        Deque<Sample> samples = Objects.requireNonNullElseGet(byTable.getIfPresent(table), ArrayDeque::new);
        List<Sample> all;
        synchronized (samples) {
            all = new ArrayList<>(samples);
        }
        all.removeIf(sample -> sample.timeMillis() < fromMillis || sample.timeMillis() >= toMillis);
        return all;
    }

    public static Optional<Double> p99(List<Sample> samples) {
        return samples.stream()
                .map(Sample::millis)
                .sorted(Comparator.reverseOrder())
                .skip(samples.size() / 100)
                .findFirst();
    }
}
