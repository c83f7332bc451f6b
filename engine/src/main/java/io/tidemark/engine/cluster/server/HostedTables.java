package io.tidemark.engine.cluster.server;

import io.tidemark.engine.cleanup.KeptTimes;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.log.WakeSchedule;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that a server has open. A request or the wake schedule opens one, and idle ones are closed while there are many. */
final class HostedTables {
    /** For each review, so that a thousand tables which fall due together are not all open at once. */
    private static final int VISITS_AT_ONCE = 4;

    /** Likewise for tables that are awake, which may have lost their sequencer. */
    private static final int AWAKE_OPENINGS_AT_ONCE = 32;

    private static final int CLOSINGS_AT_ONCE = 64;

    private record Idle(HostedTable table, Duration time) {}

    /** No table rests for more than a day, so a later time came from a clock that was wrong. */
    private static final Duration IMPOSSIBLE_PAUSE = Duration.ofDays(2);

    private final Host host;
    private final LostEntries lostEntries;
    private final KeptTimes keptTimes;
    private final Pings pings;
    private final TableRoom room;
    private final RestingSources restingSources;
    private final RetirementCall retirementCall;
    private final Map<String, HostedTable> byId = new ConcurrentSkipListMap<>();
    private final Map<String, String> idsByName = new ConcurrentSkipListMap<>();
    private final Deque<WakeSchedule.Entry> due = new ArrayDeque<>();
    private final Deque<WakeSchedule.Entry> awake = new ArrayDeque<>();

    HostedTables(Host host) {
        this.host = host;
        this.keptTimes = new KeptTimes(host.node().store(), host.node().scheduler());
        this.lostEntries = new LostEntries(host);
        this.pings = new Pings(host);
        this.room = new TableRoom(host.node().scheduler().heap());
        this.restingSources = new RestingSources(host, this::visitIfRoom);
        this.retirementCall = new RetirementCall(host);
    }

    TableRoom room() {
        return room;
    }

    LostEntries lostEntries() {
        return lostEntries;
    }

    /** The last table to have this name, which may have been dropped. */
    Optional<HostedTable> find(String name) {
        return known(name)
                .filter(table -> !table.watch().recent().header().dropped())
                .or(() -> findInCatalog(name));
    }

    /** Empty unless this server knows a table of this name, and not of its drop. */
    Optional<HostedTable> known(String name) {
        return Optional.ofNullable(idsByName.get(name))
                .map(this::hosted)
                .filter(table -> !table.known().header().dropped());
    }

    private Optional<HostedTable> findInCatalog(String name) {
        Optional<HostedTable> found = host.liveNames().catalog().latest(name).map(entry -> {
            if (!byId.containsKey(entry.tableId())) {
                room.requireSome();
            }
            HostedTable table = hosted(entry.tableId());
            if (!table.watch().recent().header().dropped()) {
                // Its maker may have died before it listed the table.
                table.watch().hasName();
            }
            named(name, entry.tableId());
            return table;
        });
        if (found.isEmpty() || found.get().dropped()) {
            lostEntries.requireNoneNamed(name);
        }
        return found;
    }

    /** For a request, which counts as use. */
    HostedTable hosted(String id) {
        while (true) {
            HostedTable table = open(id);
            if (table.usage().touch()) {
                return table;
            }
            byId.remove(id, table);
        }
    }

    HostedTable alreadyHosted(String id) {
        return Optional.ofNullable(byId.get(id)).orElseThrow(TakeoverPolicy::notLeading);
    }

    /** The instants of those that this server sequences. */
    Map<String, Long> vouchFor(List<String> ids) {
        Map<String, Long> instants = new LinkedHashMap<>();
        for (String id : ids) {
            if (byId.get(id) instanceof HostedTable table) {
                table.takeovers().vouch().ifPresent(instant -> instants.put(id, instant));
            }
        }
        return instants;
    }

    void named(String name, String id) {
        idsByName.put(name, id);
    }

    /** Those that have a name, and whose state is in memory. */
    List<HostedTable> loaded() {
        return idsByName.values().stream()
                .map(byId::get)
                .filter(table -> table != null && table.timeline().loaded())
                .toList();
    }

    Collection<HostedTable> all() {
        return byId.values();
    }

    /** Opens the first tables that are due here, and returns them. Later reviews open the rest. */
    List<HostedTable> readAgenda() {
        host.liveNames().migrateStore();
        retirementCall.makeIfDue();
        long now = host.node().scheduler().nowMillis();
        List<WakeSchedule.Entry> agenda = restingSources.readSchedule();
        lostEntries.restoreAgenda(agenda);
        List<WakeSchedule.Entry> mine = agenda.stream()
                .filter(entry -> entry.dueMillis() <= now || entry.dueMillis() - now > IMPOSSIBLE_PAUSE.toMillis())
                .filter(entry -> entry.isAwake()
                        ? host.placement().keeps(entry.tableId())
                        : host.placement().isHome(entry.tableId()))
                .toList();
        synchronized (due) {
            due.clear();
            awake.clear();
            mine.forEach(entry -> (entry.isAwake() ? awake : due).add(entry));
        }
        long most = Math.max(VISITS_AT_ONCE, host.node().settings().openTables() - byId.size());
        List<HostedTable> opened = visit(awake, most);
        return Stream.concat(opened.stream(), visit(due, most - opened.size()).stream())
                .toList();
    }

    /** One beat for all tables. Only those that have something to do get a thread. */
    void beat() {
        pings.send(byId.values());
        byId.values().stream().filter(table -> table.watch().needsStep()).forEach(HostedTable::followSoon);
        restingSources.tick(Pings.INTERVAL);
    }

    void review() {
        room.recount(byId.values().stream()
                .filter(HostedTable::loaded)
                .map(table -> table.known().schema())
                .toList());
        boolean full = room.isFull();
        visit(awake, AWAKE_OPENINGS_AT_ONCE);
        visit(due, full ? 0 : VISITS_AT_ONCE);
        long surplus = full
                ? CLOSINGS_AT_ONCE
                : Math.min(
                        CLOSINGS_AT_ONCE, byId.size() - host.node().settings().openTables() + 1);
        List<Idle> longestFirst = byId.values().stream()
                .map(table -> new Idle(table, table.usage().idleFor()))
                .sorted(Comparator.comparing(Idle::time).reversed())
                .toList();
        for (Idle idle : longestFirst) {
            if ((surplus > 0 || idle.table().dropped() || idle.table().watch().lacksName())
                    && idle.table().closing().beginIfIdle(full)) {
                surplus--;
            }
        }
    }

    KeptTimes keptTimes() {
        return keptTimes;
    }

    /** Lets go of a table that has been closed. */
    void forget(String id, HostedTable table) {
        if (byId.remove(id, table)) {
            idsByName.values().remove(id);
        }
    }

    private List<HostedTable> visit(Deque<WakeSchedule.Entry> entries, long mostOpenings) {
        Deque<HostedTable> opened = new ArrayDeque<>();
        while (opened.size() < mostOpenings && nextOf(entries) instanceof WakeSchedule.Entry entry) {
            boolean wasOpen = byId.containsKey(entry.tableId());
            HostedTable table = visit(entry);
            if (!wasOpen) {
                opened.add(table);
            }
        }
        return List.copyOf(opened);
    }

    /** Its next turn brings a table that is passed over again. */
    private void visitIfRoom(WakeSchedule.Entry entry) {
        if (!room.isFull() || byId.containsKey(entry.tableId())) {
            visit(entry);
        }
    }

    private HostedTable visit(WakeSchedule.Entry entry) {
        HostedTable table = open(entry.tableId());
        table.watch().visit(entry);
        table.followSoon();
        return table;
    }

    private WakeSchedule.@Nullable Entry nextOf(Deque<WakeSchedule.Entry> entries) {
        synchronized (due) {
            return entries.poll();
        }
    }

    /** Makes a table that this server sequences from its first slot on. The wake schedule must have it as awake. */
    HostedTable create(TableCreated created) {
        HostedTable made = new HostedTable(host, this, created.header().id());
        made.takeovers().create(created);
        if (byId.put(created.header().id(), made) instanceof HostedTable openedTooSoon) {
            openedTooSoon.release();
        }
        return made.started();
    }

    HostedTable open(String id) {
        return byId.computeIfAbsent(id, unused -> new HostedTable(host, this, id))
                .started();
    }
}
