package io.tidemark.node.metrics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * How long commits through this server took, by table, for the status page. The latest are kept one by one. Older ones
 * go into histograms of the builds that they came before or during, so a build of any length keeps its figures.
 */
public final class CommitLatencies {
    public static final Duration WINDOW = Duration.ofMinutes(10);

    private static final int SAMPLES_PER_TABLE = 1 << 16;
    private static final int FOLDED_AT_ONCE = 1 << 10;
    private static final int TABLES = 64;

    public record Sample(long timeMillis, long micros) {}

    /** {@code end} is {@link Long#MAX_VALUE} while it runs. */
    public record Build(String index, long start, long end) {
        boolean includes(Sample sample) {
            return start <= sample.timeMillis() && sample.timeMillis() < end;
        }

        boolean follows(Sample sample) {
            return start - WINDOW.toMillis() <= sample.timeMillis() && sample.timeMillis() < start;
        }
    }

    public record Around(Build build, Histogram before, Histogram during) {}

    private record Kept(Deque<Sample> samples, Map<String, Around> folded) {}

    private final Function<String, Optional<TableState>> knownTable;
    private final Cache<String, Kept> byTable =
            Caffeine.newBuilder().maximumSize(TABLES).build();

    /** @param knownTable answers with no request to the store */
    public CommitLatencies(Function<String, Optional<TableState>> knownTable) {
        this.knownTable = knownTable;
    }

    public static Histogram histogramOf(List<Sample> samples) {
        Histogram histogram = new Histogram(2);
        samples.forEach(sample -> histogram.recordValue(sample.micros()));
        return histogram;
    }

    public void record(String table, long timeMillis, Duration latency) {
        Kept kept = keptOf(table);
        synchronized (kept) {
            if (kept.samples().size() == SAMPLES_PER_TABLE) {
                List<Sample> oldest = Stream.generate(kept.samples()::removeFirst)
                        .limit(FOLDED_AT_ONCE)
                        .toList();
                knownTable
                        .apply(table)
                        .map(state -> around(state, kept.folded(), oldest))
                        .ifPresent(builds -> {
                            kept.folded().clear();
                            builds.forEach(each -> kept.folded().put(keyOf(each.build()), each));
                        });
            }
            kept.samples().addLast(new Sample(timeMillis, Math.max(0, latency.toNanos() / 1000)));
        }
    }

    /** Leaves out those of an earlier table of the name. */
    public List<Sample> latest(TableState table) {
        Kept kept = Objects.requireNonNullElseGet(byTable.getIfPresent(table.name()), CommitLatencies::nothing);
        synchronized (kept) {
            return since(table, List.copyOf(kept.samples()));
        }
    }

    /** Leaves out the builds that ended before the oldest retained event. */
    public List<Around> aroundBuilds(TableState table) {
        Kept kept = Objects.requireNonNullElseGet(byTable.getIfPresent(table.name()), CommitLatencies::nothing);
        List<Sample> samples;
        Map<String, Around> folded;
        synchronized (kept) {
            samples = List.copyOf(kept.samples());
            folded = Map.copyOf(kept.folded());
        }
        return around(table, folded, samples);
    }

    private Kept keptOf(String table) {
        return byTable.get(table, _ -> nothing());
    }

    private static Kept nothing() {
        return new Kept(new ArrayDeque<>(), new HashMap<>());
    }

    private static List<Sample> since(TableState table, List<Sample> samples) {
        Event created = table.history().get(1L);
        return created == null
                ? samples
                : samples.stream()
                        .filter(sample -> sample.timeMillis() >= created.timeMillis())
                        .toList();
    }

    private static List<Around> around(TableState table, Map<String, Around> folded, List<Sample> more) {
        List<Build> builds = builds(table);
        List<Sample> samples = since(table, more);
        List<Sample> idle = samples.stream()
                .filter(sample -> builds.stream().noneMatch(build -> build.includes(sample)))
                .toList();
        List<Around> all = new ArrayList<>();
        for (Build build : builds) {
            Around around = new Around(
                    build,
                    histogramOf(idle.stream().filter(build::follows).toList()),
                    histogramOf(samples.stream().filter(build::includes).toList()));
            Around earlier = folded.get(keyOf(build));
            if (earlier != null) {
                around.before().add(earlier.before());
                around.during().add(earlier.during());
            }
            all.add(around);
        }
        return all;
    }

    private static String keyOf(Build build) {
        return build.index() + " " + build.start();
    }

    private static List<Build> builds(TableState table) {
        List<Build> builds = new ArrayList<>();
        for (Index index : table.indexes().values()) {
            Event outcome = table.history().get(index.outcome());
            if (index.building() || outcome != null) {
                builds.add(new Build(
                        index.name(),
                        index.plan().timeMillis(),
                        outcome == null ? Long.MAX_VALUE : outcome.timeMillis()));
            }
        }
        return builds;
    }
}
