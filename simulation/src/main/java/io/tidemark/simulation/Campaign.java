package io.tidemark.simulation;

import io.tidemark.simulation.world.RarePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A range of seeds, run side by side, and the sum of what came of them. */
public final class Campaign {
    private final Map<RarePath, Long> seedsByPath = new EnumMap<>(RarePath.class);
    private final List<SeedResult> failures = new ArrayList<>();
    private long seeds;
    private long steps;
    private long digest;
    private Duration virtualTime = Duration.ZERO;

    private Campaign() {
        Arrays.stream(RarePath.values()).forEach(path -> seedsByPath.put(path, 0L));
    }

    /** Starts no more seeds once {@code mostFailures} have failed. */
    public static Campaign run(
            long first, long count, int threads, int mostFailures, @Nullable Consumer<String> trace) {
        Campaign campaign = new Campaign();
        AtomicLong next = new AtomicLong(first);
        Runnable drain = () -> {
            for (long seed = next.getAndIncrement(); seed < first + count; seed = next.getAndIncrement()) {
                if (campaign.add(SeedResult.of(seed, trace)) >= mostFailures) {
                    return;
                }
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            Stream.generate(() -> CompletableFuture.runAsync(drain, pool))
                    .limit(threads)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return campaign;
    }

    /** By seed. */
    public synchronized List<SeedResult> failures() {
        return failures.stream()
                .sorted(Comparator.comparingLong(SeedResult::seed))
                .toList();
    }

    public synchronized Map<RarePath, Long> seedsByPath() {
        return new EnumMap<>(seedsByPath);
    }

    public synchronized long seeds() {
        return seeds;
    }

    public synchronized String summary() {
        return String.format(
                Locale.ROOT,
                "%,d seeds, %,d failed, %,d steps, %,.1f simulated hours, digest %016x",
                seeds,
                failures.size(),
                steps,
                virtualTime.toSeconds() / 3600.0,
                digest);
    }

    private synchronized int add(SeedResult result) {
        seeds++;
        steps += result.steps();
        digest += result.digest();
        virtualTime = virtualTime.plus(result.virtualTime());
        result.reached().forEach(path -> seedsByPath.merge(path, 1L, Long::sum));
        if (result.failure() != null) {
            failures.add(result);
        }
        return failures.size();
    }
}
