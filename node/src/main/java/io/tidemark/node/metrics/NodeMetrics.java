package io.tidemark.node.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.node.access.Principal;
import io.tidemark.node.roster.Roster;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's meters: the process, the store and the cache, beside whatever the engine and HTTP register. */
public final class NodeMetrics implements AutoCloseable {
    private static final Pattern TABLE_LABEL = Pattern.compile("[{,]table=\"([^\"]*)\"");

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final JvmGcMetrics collections = new JvmGcMetrics();

    private @Nullable EngineMetrics engine;

    public NodeMetrics() {
        collections.bindTo(registry);
        new JvmMemoryMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        FunctionCounter.builder("process.cpu", this, _ -> ProcessUsage.cpuSeconds())
                .baseUnit("seconds")
                .register(registry);
        Gauge.builder("process.peak.memory", ProcessUsage::peakMemoryBytes)
                .baseUnit("bytes")
                .register(registry);
    }

    public MeterRegistry registry() {
        return registry;
    }

    public void watch(Roster roster) {
        Gauge.builder(
                        "tidemark.servers",
                        () -> roster.liveServers().stream().distinct().count())
                .register(registry());
        Gauge.builder("tidemark.feature.level.agreed", roster::agreedLevel).register(registry());
        Gauge.builder("tidemark.feature.level.readable", roster::readableLevel).register(registry());
    }

    public void watch(CountingStore store, ReadCache cache) {
        Gauge.builder("tidemark.cache", cache::usedBytes).baseUnit("bytes").register(registry);
        for (RequestKind kind : RequestKind.values()) {
            count("requests", store, kind, CountingStore.Count::requests);
            count("bytes", store, kind, CountingStore.Count::bytes);
            count("failures", store, kind, CountingStore.Count::failures);
        }
    }

    public synchronized void watch(Server server, String url, IndexUse use) {
        engine = new EngineMetrics(registry, server, url, use);
    }

    /** Whatever registers a meter of a table gives it the label {@code table}. */
    public String prometheusText(Principal caller) {
        return caller.seesAllTables()
                ? prometheusText()
                : prometheusText()
                        .lines()
                        .filter(line ->
                                TABLE_LABEL.matcher(line).results().allMatch(label -> caller.sees(label.group(1))))
                        .collect(Collectors.joining("\n", "", "\n"));
    }

    public synchronized String prometheusText() {
        if (engine != null) {
            engine.refresh();
        }
        return registry.scrape();
    }

    @Override
    public void close() {
        collections.close();
        registry.close();
    }

    private void count(String name, CountingStore store, RequestKind kind, ToDoubleFunction<CountingStore.Count> part) {
        FunctionCounter.builder("tidemark.store." + name, store, counted -> part.applyAsDouble(counted.count(kind)))
                .tag("kind", kind.label())
                .register(registry);
    }
}
