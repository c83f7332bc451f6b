package io.tidemark.engine.cluster.server;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.LiveNames;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds, by the live names, a table whose entry the catalog or the wake schedule has lost. */
final class LostEntries {
    /** A longer list takes several requests, too many to spend on each unknown name. */
    private static final int MOST_NAMES_TO_LIST_EACH_TIME = 1000;

    private static final Duration LONG_LIST_KEPT = Duration.ofSeconds(10);
    private static final Duration AGENDA_CHECK_INTERVAL = Duration.ofMinutes(10);

    private record Listing(List<LiveNames.Entry> entries, long nanos) {}

    private final Host host;
    private final Storage node;
    private final LiveNames names;
    private volatile @Nullable Listing last;
    private volatile long nextAgendaCheckNanos;

    LostEntries(Host host) {
        this.host = host;
        this.node = host.node();
        this.names = new LiveNames(node.store());
        this.nextAgendaCheckNanos = node.scheduler().nanoTime();
    }

    /**
     * For a name that the catalog gives to no live table. A table claims its name before it is listed, and is dropped
     * before the next claims it, so this reads the list, the catalog and the log in that order.
     */
    void requireNoneNamed(String name) {
        for (LiveNames.Entry live : named(name)) {
            Optional<Catalog.Entry> latest = host.liveNames().catalog().latest(name);
            TableState table = stateOf(live);
            if (table.header().dropped()) {
                host.liveNames().unlist(table);
            } else if (latest.filter(entry -> entry.tableId().equals(live.tableId()))
                    .isEmpty()) {
                int generation = latest.map(entry -> entry.generation() + 1).orElse(0);
                throw new DamagedObjectException(
                        Catalog.locationOf(name, generation),
                        "it is missing, though table '" + name + "' exists. Restore it, or free the name by deleting "
                                + live.location() + " and " + live.witness());
            }
        }
    }

    boolean lists(String name) {
        return !named(name).isEmpty();
    }

    private List<LiveNames.Entry> named(String name) {
        if (!Names.valid(name)) {
            return List.of();
        }
        CompletableFuture<List<LiveNames.Entry>> witnessed = node.scheduler().fork(() -> names.witnessed(name));
        return Stream.concat(liveNames().stream(), node.scheduler().await(witnessed).stream())
                .filter(live -> live.name().equals(name))
                .distinct()
                .toList();
    }

    /** A drop takes away the live name, which is the only sign that the entry is lost. */
    void requireEntryOf(TableState table) {
        if (!host.liveNames().isLatestInCatalog(table)) {
            requireNoneNamed(table.name());
        }
    }

    /** A resting table with no entry would never be cleaned or erased again. One that is added needlessly has the lowest rank. */
    void restoreAgenda(List<WakeSchedule.Entry> agenda) {
        long now = node.scheduler().nanoTime();
        if (now - nextAgendaCheckNanos < 0) {
            return;
        }
        Set<String> scheduled = agenda.stream().map(WakeSchedule.Entry::tableId).collect(Collectors.toSet());
        List<LiveNames.Entry> listed = liveNames();
        listed.stream()
                .filter(live -> !scheduled.contains(live.tableId()))
                .forEach(live -> host.wakeSchedule().add(WakeSchedule.Entry.awake(0, live.tableId())));
        nextAgendaCheckNanos = now + AGENDA_CHECK_INTERVAL.toNanos();
        node.scheduler().start(() -> host.lifetime().attempt("Witnessing names", () -> witness(listed)));
    }

    /** For the tables of older releases, and of servers that died as they made them. */
    private void witness(List<LiveNames.Entry> listed) {
        Set<LiveNames.Entry> witnessed = Set.copyOf(names.witnessed());
        listed.stream()
                .takeWhile(_ -> host.lifetime().alive())
                .filter(live -> !witnessed.contains(live))
                .forEach(names::witness);
    }

    private TableState stateOf(LiveNames.Entry live) {
        return new Timeline(host.logOf(live.tableId()), node.scheduler())
                .fresh()
                .state();
    }

    private List<LiveNames.Entry> liveNames() {
        Listing kept = last;
        if (kept == null
                || kept.entries().size() <= MOST_NAMES_TO_LIST_EACH_TIME
                || node.scheduler().since(kept.nanos()).compareTo(LONG_LIST_KEPT) > 0) {
            kept = new Listing(names.entries(), node.scheduler().nanoTime());
            last = kept;
        }
        return kept.entries();
    }
}
