package io.tidemark.simulation.cluster;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.TableDefinition;
import io.tidemark.engine.command.AddColumn;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.simulation.world.Call;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.Violation;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.Fenced;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.LiveNames;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A run's last act, since it may leave the table damaged: the store loses one of the objects that say what exists. */
public final class Losses {
    /** By then, with no faults, whatever was sent has landed. */
    private static final Duration SETTLING = Duration.ofSeconds(2);

    private final Cluster cluster;
    private final Client client;
    private final TableState table;

    public Losses(Cluster cluster, Client client) {
        this.cluster = cluster;
        this.client = client;
        this.table = cluster.oracle().state();
    }

    public void tryOne() {
        if (!table.header().dropped()) {
            boolean byTerms = !inLog("terms/").isEmpty();
            if (byTerms && inLog("terms/").stream().allMatch(name -> name.contains("origin"))) {
                return;
            }
            List<Runnable> kinds = List.of(
                    byTerms ? this::loseNewestSlotsOfTerms : this::loseNewestSlots,
                    this::loseCatalogEntry,
                    this::loseRecordOfDeletes,
                    this::losePage,
                    byTerms ? this::loseOneOfTwins : this::loseBoundary,
                    byTerms ? this::loseSuccessorsTerm : this::loseFence);
            cluster.world().dice().oneOf(kinds).run();
            new Setbacks(client.process(), cluster.world().dice(), table.header()).tryOne();
        }
    }

    private void loseNewestSlots() {
        List<String> earlier = inLog("slots/");
        client.process().sleep(SETTLING);
        stopServers();
        List<String> slots = inLog("slots/");
        if (earlier.isEmpty()
                || !slots.contains(earlier.getLast())
                || checkpointedSlot() >= numberOf(earlier.getLast())) {
            return;
        }
        slots.subList(slots.indexOf(earlier.getLast()), slots.size()).forEach(cluster.oracle()::sabotage);
        cluster.oracle()
                .sabotage(Witness.folderOf(table.id()) + earlier.getLast().replaceFirst(".*/", "copies/"));
        cluster.servers().forEach(Machine::restart);
        expectDamage("A log without its newest slots", earlier.getLast(), client::table);
    }

    private void loseNewestSlotsOfTerms() {
        long first = cluster.oracle().slots();
        client.process().sleep(SETTLING);
        stopServers();
        List<String> slots = inLog("terms/").stream()
                .filter(name ->
                        name.contains("-slot-") && Long.parseLong(name.replaceAll(".*-|\\.[abc]$", "")) >= first)
                .toList();
        if (checkpointedSlot() >= first || slots.stream().noneMatch(name -> name.contains("-slot-" + first + "."))) {
            return;
        }
        slots.forEach(cluster.oracle()::sabotage);
        cluster.servers().forEach(Machine::restart);
        expectDamage("A log without its newest slots", "-slot-", client::table);
    }

    /** Of the origin, a ballot, a fence or a slot. A trim's mark has no twin. */
    private void loseOneOfTwins() {
        client.process().sleep(SETTLING);
        stopServers();
        List<String> names = inLog("terms/");
        String lost = cluster.world().dice().oneOf(names.subList(0, Math.min(names.size(), 10)));
        if (lost.endsWith("ept") || names.contains(lost.replaceFirst(".$", lost.endsWith("a") ? "b" : "a"))) {
            cluster.oracle().sabotage(lost);
        }
        cluster.servers().forEach(Machine::restart);
        insist(client::table);
        insist(() -> client.execute(new Clean(null, false)));
    }

    /** The deposed sequencer's listing then shows no later term. Its state shows at once if it believes that. */
    private void loseSuccessorsTerm() {
        if (cluster.servers().size() < 2 || table.following() != null) {
            return;
        }
        insist(() -> addColumn(client));
        Machine deposed = cluster.sequencer();
        List<Machine> others = cluster.servers().stream()
                .filter(server -> !server.equals(deposed))
                .toList();
        deposed.process().pause();
        client.process().sleep(Duration.ofMillis(500));
        List<String> before = inLog("terms/");
        long known = cluster.oracle().slots();
        insist(() -> addColumn(client.through(others.getFirst())));
        client.process().sleep(SETTLING);
        others.forEach(Machine::crash);
        client.process().sleep(SETTLING);
        if (checkpointedSlot() <= known) {
            inLog("terms/").stream().filter(name -> !before.contains(name)).forEach(cluster.oracle()::sabotage);
        }
        deposed.process().resume();
        client.process().launch(() -> attempt(() -> addColumn(client.through(deposed))));
        client.process().sleep(SETTLING);
    }

    private long checkpointedSlot() {
        return new TableLog(cluster.storeOf(client.process()), table.id()).latestCheckpointSlot();
    }

    private void loseCatalogEntry() {
        String entry = Catalog.locationOf(table.name(), 0);
        cluster.oracle().sabotage(entry);
        if (cluster.world().dice().nextBoolean()) {
            cluster.oracle().sabotage(new LiveNames.Entry(table.name(), table.id()).location());
        }
        expectDamage(
                "A name whose entry was lost",
                entry,
                () -> client.ask(
                        "create",
                        (server, host) -> server.createTable(new TableDefinition(
                                table.name(), table.schema(), table.header().retention()))));
    }

    /** Either copy may go, and a repair must bring it back. */
    private void loseRecordOfDeletes() {
        List<String> twinned = NamedObjects.twinned(table).distinct().toList();
        if (twinned.isEmpty()) {
            return;
        }
        String object = cluster.world().dice().oneOf(twinned);
        if (!cluster.stores(Twins.of(object))) {
            return;
        }
        String lost = cluster.world().dice().oneOf(List.of(object, Twins.of(object)));
        cluster.oracle().sabotage(lost);
        cluster.oracle().auditEverything();
        try {
            insist(() -> client.execute(new Repair(List.of(), false, false)));
        } catch (TidemarkException e) {
            // An odd worker may call the data files changed. A repair names them once it has done all else.
            if (e.code() != ErrorCode.DAMAGED || !e.getMessage().contains(Violation.PLANNED)) {
                throw e;
            }
        }
        Violation.unless(
                cluster.stores(lost)
                        || NamedObjects.of(cluster.oracle().state()).noneMatch(lost::equals),
                () -> "A repair left " + lost + " lost");
    }

    private void losePage() {
        List<String> pages = inLog("pages/");
        if (pages.isEmpty()) {
            return;
        }
        cluster.oracle().sabotage(cluster.world().dice().oneOf(pages));
        cluster.world().reach(RarePath.PAGE_LOST);
        stopServers();
        cluster.servers().forEach(Machine::restart);
        try {
            insist(client::table);
        } catch (DamagedObjectException damage) {
            throw new Violation("The loss of one page stopped the table: " + damage.getMessage());
        }
    }

    private void loseBoundary() {
        if (cluster.servers().size() < 2) {
            return;
        }
        Machine paused = cluster.servers().getFirst();
        insist(() -> client.through(paused).table());
        paused.process().pause();
        insist(() -> client.through(cluster.servers().getLast()).execute(new Clean(null, false)));
        client.process().sleep(SETTLING);
        inLog("boundaries/").stream().limit(1).forEach(cluster.oracle()::sabotage);
        paused.process().resume();
        client.process().sleep(SETTLING);
        insist(() -> client.through(paused).table());
    }

    /** The deposed sequencer's put then wins the fence's slot. Its state shows at once if it believes that. */
    private void loseFence() {
        if (cluster.servers().size() < 2 || table.following() != null) {
            return;
        }
        insist(() -> addColumn(client));
        Hold put = cluster.faults()
                .holdNext(call -> call.verb() == Call.Verb.PUT_IF_ABSENT
                        && call.subject().startsWith(TableLog.folderOf(table.id()) + "slots/"));
        client.process().launch(() -> attempt(() -> addColumn(client)));
        Machine deposed = cluster.machine(put.awaitCaught(client.process()).from());
        List<Machine> others = cluster.servers().stream()
                .filter(server -> !server.equals(deposed))
                .toList();
        List<Long> fences = new ArrayList<>();
        cluster.oracle().watch((change, _) -> {
            if (change instanceof Fenced) {
                fences.add(cluster.oracle().slots());
            }
        });
        deposed.process().pause();
        insist(() -> addColumn(client.through(others.getFirst())));
        client.process().sleep(SETTLING);
        // Nothing can tell of the loss of the very last slot once another has taken its place.
        if (fences.isEmpty() || fences.getFirst() == cluster.oracle().slots()) {
            return;
        }
        others.forEach(Machine::crash);
        inLog("slots/").stream()
                .filter(slot -> numberOf(slot) == fences.getFirst())
                .forEach(cluster.oracle()::sabotage);
        deposed.process().resume();
        put.release();
        client.process().sleep(SETTLING);
    }

    private static void attempt(Runnable request) {
        try {
            Client.succeeds(request);
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.DAMAGED) {
                throw e;
            }
        }
    }

    /** It always takes a slot, and trims none. */
    private static void addColumn(Client through) {
        through.execute(
                new AddColumn(new ColumnDefinition("c" + through.process().uniqueName(), "long", false)));
    }

    private static long numberOf(String slot) {
        return Long.parseLong(slot.replaceFirst(".*/", ""));
    }

    /** A restart that an earlier fault has put off may fall into the wait, and that server would have read the whole log. */
    private void stopServers() {
        do {
            cluster.servers().forEach(Machine::crash);
            client.process().sleep(SETTLING);
        } while (cluster.servers().stream().anyMatch(server -> server.process().alive()));
    }

    private void expectDamage(String what, String location, Runnable request) {
        try {
            insist(request);
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.DAMAGED && e.getMessage().contains(location)) {
                return;
            }
            throw e;
        }
        throw new Violation(what + " was taken for whole");
    }

    private void insist(Runnable request) {
        client.awaitNone("The cluster stays", () -> Client.succeeds(request) ? List.of() : List.of("unavailable"));
    }

    private List<String> inLog(String folder) {
        return cluster
                .storeOf(client.process())
                .list(TableLog.folderOf(table.id()) + folder, Integer.MAX_VALUE)
                .stream()
                .map(ObjectInfo::location)
                .toList();
    }
}
