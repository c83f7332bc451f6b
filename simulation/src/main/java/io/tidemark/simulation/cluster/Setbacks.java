package io.tidemark.simulation.cluster;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.Violation;
import io.tidemark.store.Era;
import io.tidemark.store.Eras;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.change.Fenced;
import io.tidemark.timeline.log.LogMemory;
import io.tidemark.timeline.log.Sequencer;
import io.tidemark.timeline.log.SlotNotes;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** A store goes back to an earlier state. An oracle knows one history, so this has a store and a log of its own, whose records are fences. */
final class Setbacks {
    private final Scheduler scheduler;
    private final Dice dice;
    private final TableHeader header;
    private final ObjectStore objects = new MemoryStore();
    private final Map<String, SlotNotes.Note> notesOnDisk = new HashMap<>();
    private final Map<String, String> keptArrivals = new HashMap<>();
    private String mainName = "main:";
    private boolean separateLog;
    private boolean mainTakesPuts = true;
    private Duration witnessDelay = Duration.ZERO;

    private final ObjectStore store = new ForwardingStore(objects) {
        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            scheduler.sleep(dice.millis(1, 30));
            return request.get();
        }

        @Override
        public boolean putIfAbsent(String location, byte[] bytes) {
            if (!mainTakesPuts && !location.startsWith("log/")) {
                throw ErrorCode.UNAVAILABLE.error("The main store is full");
            }
            if (location.contains("witness/")) {
                scheduler.sleep(witnessDelay);
            }
            return super.putIfAbsent(location, bytes);
        }

        @Override
        public Optional<String> arrivalOf(String location) {
            return super.arrivalOf(location).map(arrival -> keptArrivals.getOrDefault(location, arrival));
        }

        @Override
        public String uriOf(String location) {
            return (separateLog && location.startsWith("log/") ? "logs:" : mainName) + location;
        }
    };

    Setbacks(Scheduler scheduler, Dice dice, TableHeader header) {
        this.scheduler = scheduler;
        this.dice = dice;
        this.header = header;
    }

    void tryOne() {
        separateLog = dice.nextBoolean();
        new TableLog(store, header.id()).create(header, scheduler.nowMillis());
        dice.oneOf(List.<Runnable>of(
                        this::restore,
                        this::goBackUnseen,
                        this::moveToAReplica,
                        this::loseSlotAtOnce,
                        this::loseUnwitnessedSlot,
                        this::outliveATrim,
                        this::loseSlotAndWitnesses))
                .run();
    }

    /** The same backup serves twice, so the second restore also takes away what the first has recorded. */
    private void restore() {
        List<Long> kept = run();
        kept.addAll(run());
        Map<String, byte[]> backup = new TreeMap<>();
        locationsIn("").forEach(location -> backup.put(location, objects.get(location)));
        List<Long> lost = run();
        for (int restores = 0; restores < 2; restores++) {
            objects.delete(locationsIn("").stream()
                    .filter(location -> !backup.containsKey(location))
                    .toList());
            backup.forEach(dice.nextBoolean() ? objects::put : objects::putIfAbsent);
            List<Long> later = run();
            TableState state = timeline(SlotNotes.NONE).fresh().state();
            kept.forEach(state::checkReadable);
            Violation.unless(
                    lost.stream().noneMatch(instant -> isReadable(state, instant)),
                    () -> "A lost instant of " + lost + " can be read after a restore");
            lost.addAll(later);
        }
    }

    /** As to a snapshot of its disk, under servers whose own disks go back too. */
    private void goBackUnseen() {
        List<Long> kept = run();
        Map<String, byte[]> snapshot = new TreeMap<>();
        locationsIn("").forEach(location -> snapshot.put(location, objects.get(location)));
        Map<String, String> arrivals = new HashMap<>();
        snapshot.keySet()
                .forEach(location ->
                        arrivals.put(location, store.arrivalOf(location).orElseThrow()));
        List<Long> lost = run();
        objects.delete(locationsIn(""));
        snapshot.forEach(objects::put);
        keptArrivals.putAll(arrivals);
        notesOnDisk.clear();
        run();
        TableState state = timeline(SlotNotes.NONE).fresh().state();
        kept.forEach(state::checkReadable);
        Violation.unless(
                lost.stream().noneMatch(instant -> isReadable(state, instant)),
                () -> "A lost instant of " + lost + " can be read after the store went back unseen");
    }

    /** It keeps every object's arrival, and may lack the last commits, for which the servers' notes must not wait. */
    private void moveToAReplica() {
        run();
        Era before = start();
        mainName = "replica:";
        Violation.unless(!start().id().equals(before.id()), () -> "A replica went on in the original's era");
    }

    private void loseSlotAtOnce() {
        Timeline follower = timeline(SlotNotes.NONE);
        Timeline leader = timeline(SlotNotes.NONE);
        record(leader, 0);
        follower.fresh();
        mainTakesPuts = !separateLog;
        record(leader, 0);
        loseNewestSlot();
        expectDamage("A log without its last slot", follower);
        mainTakesPuts = true;
    }

    private void loseUnwitnessedSlot() {
        Timeline follower = timeline(SlotNotes.NONE);
        try (Sequencer sequencer = lead(timeline(SlotNotes.NONE), 0)) {
            follower.fresh();
            witnessDelay = Duration.ofMillis(200);
            long acknowledged = scheduler
                    .await(sequencer.submit(new Fenced("server"), Duration.ZERO))
                    .instant();
            objects.delete(namesOfNewestSlot().subList(0, 1));
            Violation.unless(
                    follower.fresh().state().instant() == acknowledged,
                    () -> "A log without its last slot was taken for whole");
        } catch (DamagedObjectException witnessed) {
            // Once the witness has landed, the loss is reported.
        }
    }

    /** All within a gap, so the deposed sequencer has no reason to look first. */
    private void outliveATrim() {
        try (Sequencer deposed = lead(timeline(SlotNotes.NONE), 0)) {
            Timeline successor = timeline(SlotNotes.NONE);
            record(successor, 0);
            successor.keepOnlyACheckpoint(successor.known());
            Violation.unless(
                    !Client.succeeds(() -> scheduler.await(deposed.submit(new Fenced("server"), Duration.ZERO))),
                    () -> "A deposed sequencer acknowledged a record in a trimmed slot");
        }
    }

    private void loseSlotAndWitnesses() {
        run();
        loseNewestSlot();
        List<String> witnesses = List.of(Witness.folderOf(header.id()), TableLog.folderOf(header.id()) + "witness/");
        if (dice.chance(0.3)) {
            witnesses.forEach(folder -> objects.delete(locationsIn(folder)));
            long firstInstant =
                    dice.nextBoolean() ? new Eras(store, scheduler).begin().firstInstant() : 0;
            expectDamage("A log with no witness", timeline(new LogMemory(firstInstant, SlotNotes.NONE)));
            Witness.beginWhereMissing(store, store, scheduler);
            record(timeline(SlotNotes.NONE), firstInstant);
            return;
        }
        // Only a server's note can tell of the loss while the older entries stay.
        witnesses.forEach(
                folder -> objects.delete(locationsIn(folder).stream().limit(1).toList()));
        if (dice.nextBoolean()) {
            record(timeline(SlotNotes.NONE), 0);
        }
        expectDamage("A log without its last slot and its witnesses", timeline(notesOf(start())));
    }

    /** One life of a cluster. Returns the instants that it gave out. */
    private List<Long> run() {
        Era era = start();
        Timeline timeline = timeline(notesOf(era));
        List<Long> given = new ArrayList<>();
        for (int left = dice.between(1, 3); left > 0; left--) {
            given.add(record(timeline, era.firstInstant()));
        }
        scheduler.sleep(Duration.ofSeconds(1));
        return given;
    }

    private Era start() {
        int servers = dice.between(1, 4);
        List<Era> joined = scheduler.map(Collections.nCopies(servers, new Eras(store, scheduler)), servers, Eras::join);
        Violation.unless(
                joined.stream().map(Era::id).distinct().count() == 1, () -> "Servers joined several eras: " + joined);
        return joined.getFirst();
    }

    private long record(Timeline timeline, long firstInstant) {
        try (Sequencer sequencer = lead(timeline, firstInstant)) {
            return sequencer.state().instant();
        }
    }

    private Sequencer lead(Timeline timeline, long firstInstant) {
        return Sequencer.takeOver(timeline, scheduler, timeline.fresh(), "server", firstInstant);
    }

    private Timeline timeline(SlotNotes notes) {
        return timeline(new LogMemory(0, notes));
    }

    private Timeline timeline(LogMemory memory) {
        return new Timeline(new TableLog(store, header.id(), Integer.MAX_VALUE, memory), scheduler);
    }

    private SlotNotes notesOf(Era era) {
        return new SlotNotes() {
            @Override
            public Optional<Note> newest(String tableId) {
                return Optional.ofNullable(notesOnDisk.get(era.id()));
            }

            @Override
            public void note(String tableId, Note note) {
                notesOnDisk.put(era.id(), note);
            }
        };
    }

    /** Until its witness has landed, a slot of a term has only its twin to show for it. */
    private void loseNewestSlot() {
        if (namesOfNewestSlot().size() > 1) {
            scheduler.sleep(Duration.ofMillis(100));
        }
        objects.delete(namesOfNewestSlot());
    }

    private List<String> namesOfNewestSlot() {
        String log = TableLog.folderOf(header.id());
        List<String> slots = locationsIn(log + "terms/").stream()
                .filter(name -> name.contains("-slot-"))
                .toList();
        UnaryOperator<String> slotOf = name -> name.replaceFirst("(-try\\w+)?-slot-.*", "");
        List<String> twins = slots.stream()
                .takeWhile(name -> slotOf.apply(name).equals(slotOf.apply(slots.getFirst())))
                .toList();
        return twins.isEmpty() ? List.of(locationsIn(log + "slots/").getLast()) : twins;
    }

    private List<String> locationsIn(String folder) {
        return objects.list(folder, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }

    private static boolean isReadable(TableState state, long instant) {
        try {
            state.checkReadable(instant);
            return true;
        } catch (TidemarkException refused) {
            return false;
        }
    }

    private static void expectDamage(String what, Timeline timeline) {
        try {
            timeline.fresh();
        } catch (DamagedObjectException expected) {
            return;
        }
        throw new Violation(what + " was taken for whole");
    }
}
