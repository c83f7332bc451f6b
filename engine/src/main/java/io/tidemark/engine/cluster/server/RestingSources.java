package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.source.Sources;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.SourceName;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Looks at the sources of the resting tables whose home this server is, and wakes those that have changed. It opens no table for
 * that. Each has its turn at a fixed time of the cycle, so the looks are even, and a new home keeps the old one's times.
 */
final class RestingSources {
    private static final long CYCLE_MILLIS = Sources.GAP_WHILE_IDLE.toMillis();

    /** A server that has died is still taken for a home for about this long. */
    private static final long UNNOTICED_DEATH_MILLIS = 6000;

    private static final class Watch {
        private final WakeSchedule.Entry entry;
        private final long turnMillis;
        private long lastTurnTaken = Long.MIN_VALUE;
        private volatile @Nullable SourceName source;

        Watch(WakeSchedule.Entry entry) {
            this.entry = entry;
            this.turnMillis = Math.floorMod(entry.tableId().hashCode(), CYCLE_MILLIS);
        }
    }

    private final Host host;
    private final Scheduler scheduler;
    private final Consumer<WakeSchedule.Entry> wake;
    private final long startMillis;
    private final long startNanos;
    private final BackedOffRequests<Watch> unread;
    private final Map<String, BackedOffRequests<Watch>> byCatalog = new ConcurrentSkipListMap<>();
    private Map<WakeSchedule.Entry, Watch> watches = Map.of();
    private Set<String> servers = Set.of();
    private long sweptMillis;
    private long listedMillis;

    RestingSources(Host host, Consumer<WakeSchedule.Entry> wake) {
        this.host = host;
        this.scheduler = host.node().scheduler();
        this.wake = wake;
        this.startMillis = scheduler.nowMillis();
        this.startNanos = scheduler.nanoTime();
        this.sweptMillis = startMillis;
        this.listedMillis = startMillis;
        this.unread = requests(host.rounds().of(RoundQueues.Kind.CHORE), this::readName);
    }

    /** Returns the entries. Those that are new make up for a turn that has passed since the listing before. */
    List<WakeSchedule.Entry> readSchedule() {
        long begunMillis = now();
        List<WakeSchedule.Entry> all = host.wakeSchedule().current();
        Set<String> awake = all.stream()
                .filter(WakeSchedule.Entry::isAwake)
                .map(WakeSchedule.Entry::tableId)
                .collect(Collectors.toSet());
        synchronized (this) {
            Map<WakeSchedule.Entry, Watch> listed = new LinkedHashMap<>();
            for (WakeSchedule.Entry entry : all) {
                if (entry.sourceMark() != null && !awake.contains(entry.tableId())) {
                    listed.put(entry, Objects.requireNonNullElseGet(watches.get(entry), () -> new Watch(entry)));
                }
            }
            watches = listed;
            sweptMillis = Math.min(sweptMillis, listedMillis);
            listedMillis = begunMillis;
        }
        return all;
    }

    /** Starts the looks whose turn has come, at up to twice the mean pace of the whole cluster. */
    synchronized void tick(Duration interval) {
        long now = now();
        Set<String> live = Set.copyOf(host.placement().membership().liveServers());
        long from = live.equals(servers) ? sweptMillis : Math.min(sweptMillis, now - UNNOTICED_DEATH_MILLIS);
        servers = live;
        sweptMillis = now;
        for (Watch watch : watches.values()) {
            long turn = now - Math.floorMod(now - watch.turnMillis, CYCLE_MILLIS);
            if (turn >= from && turn > watch.lastTurnTaken && host.placement().isHome(watch.entry.tableId())) {
                watch.lastTurnTaken = turn;
                lineOf(watch).add(watch);
            }
        }
        long most = 1 + 2 * watches.size() * interval.toMillis() / CYCLE_MILLIS;
        unread.start(most);
        byCatalog.values().forEach(line -> line.start(most));
    }

    /** Alike on all servers whose clocks were right at their start, and it never jumps. */
    private long now() {
        return startMillis + scheduler.since(startNanos).toMillis();
    }

    private BackedOffRequests<Watch> lineOf(Watch watch) {
        return watch.source instanceof SourceName source
                ? byCatalog.computeIfAbsent(
                        source.catalog(), _ -> requests(host.rounds().of(source), this::look))
                : unread;
    }

    /** A table that is awake reports what is wrong with its source, and mends its entry when it next rests. */
    private BackedOffRequests<Watch> requests(Lifetime.Timer queue, Consumer<Watch> errand) {
        return new BackedOffRequests<>(
                scheduler, host.lifetime().timedBy(queue), errand, watch -> wake.accept(watch.entry));
    }

    private void readName(Watch watch) {
        WakeSchedule.Source source = host.wakeSchedule().sourceOf(watch.entry);
        if (source.version() instanceof String version) {
            host.node().sources().recall(source.name(), Objects.requireNonNull(watch.entry.sourceMark()), version);
        }
        watch.source = source.name();
        lineOf(watch).add(watch);
    }

    private void look(Watch watch) {
        String mark = host.node().sources().mark(Objects.requireNonNull(watch.source));
        if (!mark.equals(watch.entry.sourceMark())) {
            wake.accept(watch.entry);
        }
    }
}
