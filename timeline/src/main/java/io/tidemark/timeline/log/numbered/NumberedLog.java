package io.tidemark.timeline.log.numbered;

import static io.tidemark.timeline.log.LogNames.countdown;
import static io.tidemark.timeline.log.LogNames.digits;
import static io.tidemark.timeline.log.LogNames.number;
import static io.tidemark.timeline.log.TableLog.decode;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.timeline.log.Batch;
import io.tidemark.timeline.log.CheckpointStore;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.LogNames;
import io.tidemark.timeline.log.LogView;
import io.tidemark.timeline.log.LossCheck;
import io.tidemark.timeline.log.RequestRepeater;
import io.tidemark.timeline.log.SlotWriter;
import io.tidemark.timeline.log.StoredForm;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Witness;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The slots of a numbered log.
 *
 * <pre>
 * log/TABLE/slots/N        batch N, created with put-if-absent
 * log/TABLE/boundaries/~G  the G-th boundary: slots below it may have been deleted, so they prove nothing
 * </pre>
 *
 * Boundaries are never deleted, so one miss shows that the known one is still the highest.
 */
public final class NumberedLog {
    private static final StoredForm<Boundary> BOUNDARY = new StoredForm<>(new Envelope("TMBD", 1), Boundary.class);

    record Boundary(long generation, long firstSlot) {}

    private final ObjectStore store;
    private final TableLog table;
    private final CheckpointStore checkpoints;
    private final String slots;
    private final String boundaries;
    private final AtomicReference<Boundary> knownBoundary = new AtomicReference<>(new Boundary(0, 1));
    private final AtomicLong distrustedThrough = new AtomicLong();

    public NumberedLog(ObjectStore store, String tableId, TableLog table) {
        this.store = store;
        this.table = table;
        this.checkpoints = table.checkpoints();
        this.slots = TableLog.folderOf(tableId) + "slots/";
        this.boundaries = TableLog.folderOf(tableId) + "boundaries/";
    }

    public NumberedReader reader(LogView view, LossCheck losses, Scheduler scheduler) {
        return new NumberedReader(this, view, losses, scheduler);
    }

    /** @param firstTerm takes over once the log is sealed */
    public SlotWriter writer(SlotWriter firstTerm, LossCheck losses, Scheduler scheduler, CompletableFuture<?> ended) {
        return new SealingWriter(
                new NumberedWriter(this, losses, scheduler, ended),
                firstTerm,
                table.terms(),
                new RequestRepeater(scheduler, ended));
    }

    /** Returns when the sequencer of that epoch has had time to notice. */
    public void askToPause(Scheduler scheduler, long epoch) {
        RightOfWay.ask(this, scheduler, epoch);
    }

    /** A listing beside a trim may miss both the old checkpoint and the new one. Such a trim has raised the boundary. */
    long latestCheckpointSlot() {
        while (true) {
            Boundary before = Objects.requireNonNull(knownBoundary.get());
            long trimmed = Math.max(distrustedThrough.get(), before.firstSlot() - 1);
            long newest = checkpoints.latestSlot();
            if (newest >= trimmed || boundary().equals(before)) {
                return newest;
            }
        }
    }

    /**
     * Deletes slots after raising the boundary above them.
     *
     * @param sweeps also takes what a crash or a deposed sequencer has left below the boundary
     * @param sealed no slot can follow, so there may be nothing left to do
     */
    public void trimThrough(long checkpointSlot, boolean sweeps, boolean sealed) {
        if (neverBegan()) {
            return;
        }
        long afterSlot = sweeps ? 0 : boundary().firstSlot() - 1;
        if (sealed
                && slotsAfter(afterSlot, 1).findAny().isEmpty()
                && copies().through(checkpointSlot).isEmpty()) {
            return;
        }
        // A stalled put that landed after the trim would bring erased values back.
        stalledSlots().fillHolesThrough(checkpointSlot);
        mendLastBoundary(checkpointSlot);
        raiseBoundaryAbove(checkpointSlot);
        store.delete(slotsAfter(afterSlot, Integer.MAX_VALUE)
                .filter(location -> number(location) <= checkpointSlot)
                .toList());
        copies().forgetThrough(checkpointSlot);
    }

    /** The first slot of a table that was made at level 6 is its seal, and stays. */
    private boolean neverBegan() {
        return tokenOf(1).filter(Head::isByTerms).isPresent();
    }

    /** Readers look only for the generation after the one they know, so a lost one would hide the next from some of them. */
    private void mendLastBoundary(long checkpointSlot) {
        distrustThroughCheckpoint(slot -> !exists(slot));
        Boundary last = boundary();
        if (last.generation() > 0 && store.stat(boundaryName(last.generation())).isEmpty()) {
            store.putIfAbsent(boundaryName(last.generation()), BOUNDARY.encode(last));
        }
        raiseBoundaryAbove(Math.min(distrustedThrough.get(), checkpointSlot));
    }

    private void raiseBoundaryAbove(long slot) {
        for (Boundary highest = boundary(); highest.firstSlot() <= slot; highest = boundary()) {
            Boundary raised = new Boundary(highest.generation() + 1, slot + 1);
            store.putIfAbsent(boundaryName(raised.generation()), BOUNDARY.encode(raised));
        }
    }

    public boolean isTrimmedBy(long through, String location) {
        return location.startsWith(slots) ? number(location) <= through : copies().isThrough(through, location);
    }

    /** When the oldest slot above the boundary was stamped. */
    public Optional<Long> oldestSlotMillis() {
        return neverBegan()
                ? Optional.empty()
                : slotsAfter(boundary().firstSlot() - 1, 1)
                        .flatMap(oldest -> read(number(oldest)).map(bytes -> decode(bytes, oldest)).stream())
                        .map(Batch::timeMillis)
                        .findFirst();
    }

    /** The numbers of all that is stored, in order. Empty if a copy has outlived its slot. */
    public Optional<List<Long>> keptSlots() {
        if (neverBegan()) {
            return Optional.of(List.of());
        }
        List<Long> kept = Stream.concat(
                        slotsAfter(0, Integer.MAX_VALUE).map(LogNames::number), stalledSlots().holes().stream())
                .distinct()
                .sorted()
                .toList();
        return copies().through(kept.isEmpty() ? checkpoints.latestSlot() : kept.getFirst() - 1)
                        .isEmpty()
                ? Optional.of(kept)
                : Optional.empty();
    }

    TableLog table() {
        return table;
    }

    Witness nearWitness() {
        return table.nearWitness();
    }

    StoreHealth stores() {
        return store.health();
    }

    boolean mayBeSwapped() {
        return stores().mayBeSwapped(slots);
    }

    SlotCopies copies() {
        return new SlotCopies(store, nearWitness().folder());
    }

    StalledSlots stalledSlots() {
        return new StalledSlots(store, this);
    }

    /** Returns false if the slot is taken, perhaps by these very bytes. */
    public boolean tryWrite(long slot, byte[] batch) {
        return store.putIfAbsent(slot(slot), batch);
    }

    void forgetIfBelowBoundary(long slot) {
        if (isBelowBoundary(slot)) {
            store.delete(List.of(slot(slot)));
        }
    }

    /** A copy stands in for a slot that is late, lost or rotten. */
    public Optional<byte[]> read(long slot) {
        Optional<byte[]> stored = stored(slot);
        boolean needsCopy = stored.map(bytes -> !Envelope.isIntact(bytes))
                .orElseGet(() -> slot <= table.reached().get());
        return needsCopy ? copies().read(slot).filter(Envelope::isIntact).or(() -> stored(slot)) : stored;
    }

    /** For a successor, since the last sequencer may have stored only the copy. */
    void storeFromItsCopy(long slot) {
        if (!exists(slot)) {
            copies().read(slot).ifPresent(batch -> tryWrite(slot, batch));
        }
    }

    Optional<byte[]> stored(long slot) {
        try {
            // Early builds of level 6 left a claim in the place of some trimmed slots.
            return Optional.of(store.get(slot(slot))).filter(bytes -> !Arrays.equals(bytes, SlotCopies.CLAIM));
        } catch (MissingObjectException absent) {
            return Optional.empty();
        }
    }

    /** Empty if the slot is absent or damaged, which matters only to one who needs its records. */
    Optional<String> tokenOf(long slot) {
        try {
            return read(slot).map(bytes -> decode(bytes, slot(slot)).token());
        } catch (DamagedObjectException unreadable) {
            return Optional.empty();
        }
    }

    boolean exists(long slot) {
        return store.stat(slot(slot)).isPresent();
    }

    /** Zero if there is none after that one. */
    long highestSlotAfter(long slot) {
        return slotsAfter(slot, Integer.MAX_VALUE)
                .mapToLong(LogNames::number)
                .max()
                .orElse(0);
    }

    private Stream<String> slotsAfter(long slot, int limit) {
        return store.listAfter(slots, slot(slot), limit).stream().map(ObjectInfo::location);
    }

    /** Asks the store whether what was read from, or written to, this slot and later ones before now can be believed. */
    boolean trusts(long slot) {
        return distrustedThrough.get() < slot && !isBelowBoundary(slot);
    }

    boolean isBelowBoundary(long slot) {
        return slot < boundary().firstSlot();
    }

    boolean hasNoBoundary() {
        return boundary().generation() == 0;
    }

    /**
     * Finds a trim even if its boundary was lost. It leaves its checkpoint as the oldest, or else, if a deposed sequencer
     * has added an older one since, as one without its slot. That sequencer may have put one slot back too, so the one
     * before must also be there.
     *
     * @param knownSlot a trim that ends no later than this does not concern the caller
     */
    void distrustCheckpointedSlots(long knownSlot) {
        distrustThroughCheckpoint(slot -> slot > knownSlot && !(exists(slot) && exists(slot - 1)));
    }

    private void distrustThroughCheckpoint(LongPredicate trimmed) {
        List<Long> newestFirst = checkpoints.slots();
        newestFirst.stream()
                .filter(slot -> slot.equals(newestFirst.getLast()) || trimmed.test(slot))
                .findFirst()
                .ifPresent(slot -> distrustedThrough.accumulateAndGet(slot, Math::max));
        Boundary known = Objects.requireNonNull(knownBoundary.get());
        if (known.firstSlot() <= distrustedThrough.get()) {
            highestBoundary(known);
        }
    }

    MissingObjectException missingSlot(long slot) {
        return new MissingObjectException(slot(slot));
    }

    MissingObjectException missingCheckpoint() {
        return new MissingObjectException(checkpoints.checkpoint(
                Math.max(distrustedThrough.get(), boundary().firstSlot() - 1)));
    }

    private Boundary boundary() {
        Boundary known = Objects.requireNonNull(knownBoundary.get());
        if (store.stat(boundaryName(known.generation() + 1)).isEmpty()) {
            return known;
        }
        return highestBoundary(known);
    }

    private Boundary highestBoundary(Boundary known) {
        Boundary found = store.list(boundaries, 1).stream()
                .map(highest -> BOUNDARY.decode(store.get(highest.location()), highest.location()))
                .filter(highest -> highest.generation() > known.generation())
                .findFirst()
                .orElse(known);
        knownBoundary.compareAndSet(known, found);
        return found;
    }

    public String slot(long slot) {
        return slots + digits(slot);
    }

    private String boundaryName(long generation) {
        return boundaries + countdown(generation);
    }
}
