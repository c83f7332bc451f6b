package io.tidemark.bench.measure;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.JobCosts;
import io.tidemark.core.Scheduler;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Sums the nodes' own counters from its creation on. Call {@link #read} before a kill, or that node's share is lost. */
public final class UsageMeter {
    public static final String SERVERS = "Servers";
    public static final String WORKERS = "Workers";
    private static final int PARALLEL_READS = 64;
    private static final String CATALOG_LOADS = "/catalog_loads";

    private record Process(URI url, long pid) {}

    private final Scheduler scheduler;
    private final List<URI> nodes;
    private final Set<URI> servers;
    private final Function<URI, Optional<JsonNode>> statsOf;
    private final Map<Process, JsonNode> first;
    private final Map<Process, JsonNode> last = new ConcurrentHashMap<>();

    /** @param statsOf a node's statistics, unless it is down */
    public UsageMeter(
            Scheduler scheduler, List<URI> servers, List<URI> workers, Function<URI, Optional<JsonNode>> statsOf) {
        this.scheduler = scheduler;
        this.nodes = Stream.concat(servers.stream(), workers.stream()).toList();
        this.servers = Set.copyOf(servers);
        this.statsOf = statsOf;
        sample();
        this.first = Map.copyOf(last);
    }

    public Usage read() {
        sample();
        List<Process> all = List.copyOf(last.keySet());
        Map<Boolean, List<Process>> isServer =
                all.stream().collect(Collectors.partitioningBy(process -> servers.contains(process.url())));
        List<Process> serving = isServer.getOrDefault(true, List.of());
        return new Usage(
                growth(all, "/cpu_seconds").sum(),
                growth(serving, "/cpu_seconds").sum(),
                growth(serving, "/cpu_seconds").max().orElse(0),
                peakMemory(serving),
                peakMemory(isServer.getOrDefault(false, List.of())),
                (long) growth(all, "/store/requests").sum(),
                (long) growth(all, "/store/bytes_read").sum(),
                (long) growth(all, "/store/bytes_written").sum(),
                (long) growth(all, "/bytes_from_peers").sum(),
                (long) growth(all, "/backfill_rows").sum());
    }

    /**
     * As of the last {@link #read}: each kind of background job, and under {@link #SERVERS} and {@link #WORKERS} what
     * those spent on anything else.
     */
    public Map<String, JobCosts.Cost> byJob() {
        Map<String, JobCosts.Cost> jobs = new TreeMap<>();
        last.forEach((process, stats) -> {
            JobCosts.Cost rest = cost(process, "/cpu_seconds", "/store/requests", "/store/bytes_read")
                    .plus(
                            new JobCosts.Cost(0, 0, (long) growth(List.of(process), "/store/bytes_written")
                                    .sum()),
                            1);
            for (Map.Entry<String, JsonNode> job : stats.path("jobs").properties()) {
                String at = "/jobs/" + job.getKey();
                JobCosts.Cost cost = cost(process, at + "/cpu_seconds", at + "/requests", at + "/bytes");
                jobs.merge(job.getKey(), cost, (one, other) -> one.plus(other, 1));
                rest = rest.plus(cost, -1);
            }
            jobs.merge(servers.contains(process.url()) ? SERVERS : WORKERS, rest, (one, other) -> one.plus(other, 1));
        });
        jobs.values().removeIf(cost -> cost.cpuSeconds() == 0 && cost.requests() == 0);
        return jobs;
    }

    /** As of the last {@link #read}: writes and listings. */
    public long puts() {
        return (long) Stream.of("put", "put_if_absent", "upload", "list")
                .flatMapToDouble(kind -> growth(List.copyOf(last.keySet()), "/store/by_kind/" + kind + "/requests"))
                .sum();
    }

    /** As of the last {@link #read}. Releases before 0.5.0 give neither this nor their threads. */
    public long catalogLoads() {
        return (long) growth(List.copyOf(last.keySet()), CATALOG_LOADS).sum();
    }

    public int mostServerThreads() {
        return last.entrySet().stream()
                .filter(process -> servers.contains(process.getKey().url()))
                .mapToInt(process -> process.getValue().path("threads").asInt())
                .max()
                .orElse(0);
    }

    private JobCosts.Cost cost(Process process, String cpuSeconds, String requests, String bytes) {
        List<Process> one = List.of(process);
        return new JobCosts.Cost(
                growth(one, cpuSeconds).sum(), (long) growth(one, requests).sum(), (long)
                        growth(one, bytes).sum());
    }

    private void sample() {
        scheduler.map(
                nodes,
                PARALLEL_READS,
                url -> statsOf.apply(url)
                        .map(stats ->
                                last.put(new Process(url, stats.path("pid").asLong()), stats)));
    }

    private DoubleStream growth(List<Process> processes, String counter) {
        return processes.stream()
                .mapToDouble(process -> value(last, process, counter) - value(first, process, counter));
    }

    private long peakMemory(List<Process> processes) {
        return (long) processes.stream()
                .mapToDouble(process -> value(last, process, "/peak_memory_bytes"))
                .max()
                .orElse(0);
    }

    private static double value(Map<Process, JsonNode> readings, Process process, String counter) {
        JsonNode stats = readings.get(process);
        if (stats == null) {
            return 0;
        }
        // A job is listed once it has run.
        return (counter.startsWith("/jobs/") || counter.equals(CATALOG_LOADS)
                        ? stats.at(counter)
                        : stats.requiredAt(counter))
                .asDouble();
    }
}
