package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.rpc.Message;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.health.StoreTrouble;
import io.tidemark.timeline.state.Leader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands a server down while a store fails it, or keeps it waiting, and serves another server well. If the store treats
 * all alike, a takeover would gain nothing. Only a well server vouches for itself, so they never all stand down.
 * A busy store is quick for some requests and slow for others, so one comparison proves nothing: see journal/decisions/limping-stores.md.
 */
final class StepDownPolicy {
    static final Duration INTERVAL = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(StepDownPolicy.class);
    private static final Duration TIME_FOR_A_REPLY = Duration.ofMillis(150);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    /** A server that has stood down sends few requests, and could seem well again before another has taken over. */
    private static final Duration MEMORY = Duration.ofSeconds(10);

    /** Longer than the asker's memory, so that a store which comes back for all moves no table. */
    private static final Duration DOUBT_AFTER_A_BAD_PROBE = MEMORY.multipliedBy(2);

    /** The same where nobody could ask meanwhile, since the list of servers was away too. */
    private static final Duration DOUBT_AFTER_A_FAILURE = MEMORY.plusSeconds(3);

    /** Slowness that two servers meet within this time is the store's, or comes with the work. */
    private static final Duration SHARED_WITHIN = Duration.ofMinutes(5);

    private static final int COMPARISONS_IF_FAILING = 2;
    private static final int COMPARISONS_IF_SLOW = 4;

    private final Host host;
    private final HostedTables tables;
    private final Scheduler scheduler;
    private final StoreHealth health;
    private final Map<Integer, Long> badProbeNanos = new ConcurrentHashMap<>();
    private final Map<Integer, Long> complaintNanos = new ConcurrentHashMap<>();
    private final Map<Integer, Long> failedNanos = new ConcurrentHashMap<>();
    private List<StoreTrouble> recent = List.of();
    private long ailedNanos;
    private int comparisonsLost;

    StepDownPolicy(Host host, HostedTables tables) {
        this.host = host;
        this.tables = tables;
        this.scheduler = host.node().scheduler();
        this.health = host.node().store().health();
    }

    /** Called again and again by one thread. */
    void review() {
        if (host.candidacy().stands() && handOverIfAloneInSilence()) {
            return;
        }
        List<StoreTrouble> now = health.troubles();
        if (!now.isEmpty()) {
            recent = now;
            now.stream()
                    .filter(StoreTrouble::failing)
                    .forEach(trouble -> failedNanos.put(trouble.store(), scheduler.nanoTime()));
            ailedNanos = scheduler.nanoTime();
        } else if (scheduler.since(ailedNanos).compareTo(MEMORY) > 0) {
            recent = List.of();
        }
        Optional<String> fitter = Optional.empty();
        try {
            fitter = recent.stream().anyMatch(this::mayBeOwn) ? findFitter(recent) : fitter;
        } finally {
            comparisonsLost = fitter.isPresent() ? comparisonsLost + 1 : 0;
            int enough = recent.stream().anyMatch(StoreTrouble::failing) ? COMPARISONS_IF_FAILING : COMPARISONS_IF_SLOW;
            fitter = fitter.filter(_ -> comparisonsLost >= enough);
            setUnfitness(fitter);
        }
        fitter.ifPresent(this::offerTables);
    }

    private void setUnfitness(Optional<String> fitter) {
        String reason = fitter.map(url -> recent.getFirst().problem() + ". It works for " + url)
                .orElse(null);
        boolean news = reason != null && host.candidacy().unfitness().isEmpty();
        host.candidacy().setUnfitness(reason);
        if (news) {
            LOG.warn("This server gives up its tables. {}", reason);
        }
    }

    /**
     * A store that answers another server twice, and this one not at all meanwhile, needs no longer watch. The tables are
     * handed over in the log if that is within reach, and offered besides, so nobody waits for this server's silence.
     */
    private boolean handOverIfAloneInSilence() {
        List<StoreTrouble> silences = health.silences();
        Optional<String> fitter = Optional.empty();
        for (int i = 0; i < COMPARISONS_IF_FAILING; i++) {
            fitter = silences.isEmpty() ? Optional.empty() : findFitter(silences);
            if (fitter.isEmpty()
                    || !host.lifetime().pause(TIME_FOR_A_REPLY)
                    || !storesOf(health.silences()).containsAll(storesOf(silences))) {
                return false;
            }
        }
        recent = silences;
        ailedNanos = scheduler.nanoTime();
        comparisonsLost = COMPARISONS_IF_SLOW;
        setUnfitness(fitter);
        tables.all().forEach(table -> scheduler.start(table.takeovers()::handOver));
        fitter.ifPresent(this::offerTables);
        return true;
    }

    /** The reply to {@link Message.TryStores}. */
    boolean canUse(List<Integer> stores) {
        stores.forEach(store -> complaintNanos.put(store, scheduler.nanoTime()));
        boolean well = health.troubles().isEmpty() && health.silences().isEmpty();
        return stores.stream().allMatch(this::isQuick)
                && well
                && host.candidacy().stands()
                && stores.stream()
                        .noneMatch(store -> within(badProbeNanos, store, DOUBT_AFTER_A_BAD_PROBE)
                                || within(failedNanos, store, DOUBT_AFTER_A_FAILURE));
    }

    /** One overloaded store of several is slow for whoever uses it most, so this server takes the same test as the others. */
    private boolean mayBeOwn(StoreTrouble trouble) {
        return trouble.failing()
                || (!within(complaintNanos, trouble.store(), SHARED_WITHIN)
                        && (trouble.ofLogPuts() || !isQuick(trouble.store())));
    }

    private boolean isQuick(int store) {
        boolean quick = health.isQuick(store);
        if (!quick) {
            badProbeNanos.put(store, scheduler.nanoTime());
        }
        return quick;
    }

    private boolean within(Map<Integer, Long> lastNanos, int store, Duration time) {
        return lastNanos.get(store) instanceof Long last
                && scheduler.since(last).compareTo(time) < 0;
    }

    private static List<Integer> storesOf(List<StoreTrouble> troubles) {
        return troubles.stream().map(StoreTrouble::store).toList();
    }

    private Optional<String> findFitter(List<StoreTrouble> troubles) {
        return host.firstThatAgrees(host.otherServers(), new Message.TryStores(storesOf(troubles)), CALL_TIMEOUT);
    }

    /** The other server may not have these tables open, and would not notice that nobody sequences them. */
    private void offerTables(String url) {
        for (HostedTable table : tables.all()) {
            if (table.timeline().loaded() && !table.dropped()) {
                Leader leader = table.known().leader();
                if (leader.asleep()
                        ? table.wakeRequest().pending()
                        : leader.url().equals(host.url())) {
                    scheduler.fork(() ->
                            host.agrees(url, new Message.Wake(table.known().id()), CALL_TIMEOUT));
                }
            }
        }
    }
}
