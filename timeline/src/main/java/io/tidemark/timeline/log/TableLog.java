package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The objects of one table's log.
 *
 * <pre>
 * log/TABLE/slots/N         batch N, created with put-if-absent
 * log/TABLE/checkpoints/~N  the head after slot N
 * log/TABLE/checkpoints/part-NAME-~N  a part of it, if it is large
 * log/TABLE/pages/NAME      a page that checkpoints share
 * log/TABLE/boundaries/~G   the G-th boundary: slots below it may have been deleted, so they prove nothing
 * witness/TABLE/~N          slot N was written
 * log/TABLE/witness/~N      the same again, if the log has a store of its own
 * </pre>
 *
 * {@code ~N} counts down, so the newest is listed first. Boundaries are never deleted, so one miss shows that the known
 * one is still the highest.
 */
public final class TableLog {
    static final String FOLDER = "log/";
    private static final StoredForm<Batch> BATCH = new StoredForm<>(new Envelope("TMLG", 2), Batch.class);
    private static final StoredForm<Boundary> BOUNDARY = new StoredForm<>(new Envelope("TMBD", 1), Boundary.class);
    private static final long COUNTDOWN_START = 9_999_999_999_999_999L;
    private static final int NUMBER_DIGITS = 16;
    private static final String PART = "part-";
    private static final int PART_BYTES = 16 << 20;
    private static final int PARALLEL_PAGE_WRITES = 8;
    public static final int SLICE_ENTRIES = 20_000;

    public record Checkpoint(long slot, long bytes) {}

    record Boundary(long generation, long firstSlot) {}

    private record OpenPut(long slot, Runnable awaitEnd) {}

    private final ObjectStore store;
    private final int readableLevel;
    private final String slots;
    private final String checkpoints;
    private final String boundaries;
    private final AtomicReference<Boundary> knownBoundary = new AtomicReference<>(new Boundary(0, 1));
    private final AtomicLong distrustedThrough = new AtomicLong();
    private final AtomicLong reached = new AtomicLong();
    private final Queue<OpenPut> openPuts = new ConcurrentLinkedQueue<>();
    private final Witness witness;
    private final Witness nearWitness;
    private final String tableId;
    private final SlotNotes notes;
    private final PageStore pages;

    public TableLog(ObjectStore store, String tableId) {
        this(store, tableId, FeatureLevel.NEWEST);
    }

    /** @param readableLevel the highest feature level that this node understands */
    public TableLog(ObjectStore store, String tableId, int readableLevel) {
        this(store, tableId, readableLevel, LogMemory.NONE);
    }

    public TableLog(ObjectStore store, String tableId, int readableLevel, LogMemory memory) {
        this.tableId = tableId;
        this.notes = memory.notes();
        this.store = store;
        this.readableLevel = readableLevel;
        this.slots = folderOf(tableId) + "slots/";
        this.checkpoints = folderOf(tableId) + "checkpoints/";
        this.boundaries = folderOf(tableId) + "boundaries/";
        this.pages = new PageStore(store, folderOf(tableId) + "pages/");
        this.witness = Witness.of(store, tableId);
        this.nearWitness =
                witness.sharesStoreWith(FOLDER) ? witness : Witness.in(store, folderOf(tableId) + "witness/");
    }

    public static String folderOf(String tableId) {
        return FOLDER + tableId + "/";
    }

    /** Writes the first slot of a table that nobody else knows of yet. */
    public Head create(TableHeader header, long timeMillis) {
        return create(new TableCreated(header), timeMillis);
    }

    public Head create(TableCreated created, long timeMillis) {
        TableHeader header = created.header();
        String caller = Author.current();
        Map<Integer, String> callers = caller == null ? Map.of() : Map.of(0, caller);
        FeatureLevel.checkAllows(header.level(), created);
        EncodedChange.prove(created);
        Head first = new Head(1, header.id(), StateMachine.apply(TableState.UNBORN, created, timeMillis, caller));
        if (Witness.precedes(first)) {
            nearWitness.note(0);
        }
        store.putIfAbsent(
                slot(1), encode(new Batch(header.id(), Head.START.token(), timeMillis, List.of(created), callers)));
        return first;
    }

    /** Whether any table has or had this id. */
    public boolean started() {
        return exists(1) || latestCheckpointSlot() > 0 || !hasNoBoundary();
    }

    public Checkpoint writeCheckpoint(Head head) {
        return writeCheckpoint(head, SLICE_ENTRIES);
    }

    public Checkpoint writeCheckpoint(Head head, int sliceEntries) {
        return writeCheckpoint(head, sliceEntries, writes -> writes.forEach(Runnable::run));
    }

    /** Writes several pages at a time. */
    public Checkpoint writeCheckpoint(Head head, int sliceEntries, Scheduler scheduler) {
        return writeCheckpoint(
                head,
                sliceEntries,
                writes -> scheduler.map(writes, PARALLEL_PAGE_WRITES, write -> {
                    write.run();
                    return true;
                }));
    }

    /** The object that names the parts and pages comes last, so a checkpoint that is listed is whole. */
    private Checkpoint writeCheckpoint(Head head, int sliceEntries, Consumer<List<Runnable>> runAll) {
        if (head.state().header().dropped() && head.state().files().nextId() > 0) {
            // Its checkpoint would have no files, and its rows may have to be kept.
            throw ErrorCode.NOT_FOUND.error("Table '" + head.state().name() + "' has been dropped");
        }
        checkWritable(head.state(), head);
        Head rest = pages.write(head, Math.min(sliceEntries, PackedFiles.MOST_FILES), runAll);
        AtomicLong partBytes = new AtomicLong();
        byte[] bytes = new CheckpointForm(sliceEntries).encode(rest, partsOf(head.slot()), partBytes::addAndGet);
        CheckpointParts.putWhole(store, checkpoint(head.slot()), bytes);
        pages.noteCheckpoint(head);
        return new Checkpoint(head.slot(), bytes.length + partBytes.get());
    }

    /** The newest checkpoint, or zeros. */
    public Checkpoint latestCheckpoint() {
        List<ObjectInfo> all = store.list(checkpoints, Integer.MAX_VALUE);
        long slot = newestOf(all);
        return new Checkpoint(
                slot,
                all.stream()
                        .filter(found -> slotOf(found.location()) == slot)
                        .mapToLong(ObjectInfo::size)
                        .sum());
    }

    /** A listing beside a trim may miss both the old checkpoint and the new one. Such a trim has raised the boundary. */
    public long latestCheckpointSlot() {
        while (true) {
            Boundary before = Objects.requireNonNull(knownBoundary.get());
            long trimmed = Math.max(distrustedThrough.get(), before.firstSlot() - 1);
            long newest = newestOf(store.list(checkpoints, 1));
            if (newest >= trimmed || boundary().equals(before)) {
                return newest;
            }
        }
    }

    /** Zero if there is none. */
    long checkpointBefore(long slot) {
        return newestOf(store.list(checkpoints, Integer.MAX_VALUE).stream()
                .filter(found -> slotOf(found.location()) < slot)
                .toList());
    }

    /** Parts are listed after all checkpoints. */
    private long newestOf(List<ObjectInfo> listed) {
        return listed.isEmpty() || listed.getFirst().location().startsWith(checkpoints + PART)
                ? 0
                : slotOf(listed.getFirst().location());
    }

    /** Deletes what a checkpoint has made needless, after raising the boundary above it. */
    public void trimThrough(long checkpointSlot) {
        trim(0, checkpointSlot, true);
    }

    /**
     * As {@link #trimThrough}, but leaves what a crash or a deposed sequencer has left below the boundary. To find that, a
     * versioned bucket must step over every slot that was ever deleted.
     */
    public void trimFromBoundaryThrough(long checkpointSlot) {
        trim(boundary().firstSlot() - 1, checkpointSlot, false);
    }

    /** As {@link #trimThrough}, but of a large table it leaves the pages that a crash or a deposed sequencer has left. */
    public void trimQuicklyThrough(long checkpointSlot) {
        trim(0, checkpointSlot, !pages.areMany());
    }

    private void trim(long afterSlot, long checkpointSlot, boolean thorough) {
        // A stalled put that landed after the trim would bring erased values back.
        stalledSlots().fillHolesThrough(checkpointSlot);
        mendLastBoundary(checkpointSlot);
        raiseBoundaryAbove(checkpointSlot);
        awaitPutsThrough(checkpointSlot);
        List<ObjectInfo> trimmed = store.listAfter(slots, slot(afterSlot), Integer.MAX_VALUE).stream()
                .filter(found -> number(found.location()) <= checkpointSlot)
                .toList();
        Set<String> stubs = latePuts().leaveStubs(afterSlot, checkpointSlot, trimmed);
        store.delete(trimmed.stream()
                .map(ObjectInfo::location)
                .filter(location -> !stubs.contains(location))
                .toList());
        pages.trim(checkpointSlot, thorough);
        copies().forgetThrough(checkpointSlot);
        store.delete(listed(checkpoints)
                .filter(location -> slotOf(location) < checkpointSlot)
                .toList());
    }

    /** For the put of a {@linkplain LatePuts mark}, which no commit waits for. */
    void holdTrimUntil(CompletableFuture<?> put, long slot, Scheduler scheduler) {
        OpenPut open = new OpenPut(slot, () -> scheduler.await(put.handle((_, _) -> true)));
        openPuts.add(open);
        put.whenComplete((_, _) -> openPuts.remove(open));
    }

    private void awaitPutsThrough(long slot) {
        List.copyOf(openPuts).stream()
                .filter(put -> put.slot() <= slot)
                .forEach(put -> put.awaitEnd().run());
    }

    /**
     * For a table that rests or is dropped. Any other keeps the witnesses of trimmed slots until its sequencer tidies them,
     * since they show a trim whose boundary was lost at once.
     */
    public void keepOnlyACheckpoint(Head head) {
        writeCheckpoint(head);
        trimThrough(head.slot());
        witnesses().forEach(each -> each.forgetThrough(head.slot()));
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

    /** Whether a location is that of a slot or a checkpoint that a trim through this slot deletes. */
    public boolean isTrimmedBy(long through, String location) {
        return location.startsWith(slots)
                ? number(location) <= through
                : copies().isThrough(through, location)
                        || (location.startsWith(checkpoints) && slotOf(location) < through);
    }

    /** Whether a location is that of a page which neither this state nor a later one has. */
    public boolean isPageLeftBy(TableState state, String location) {
        return pages.hasLeft(state, location);
    }

    /** When the oldest slot above the boundary was stamped. */
    public Optional<Long> oldestSlotMillis() {
        return slotsAfter(boundary().firstSlot() - 1, 1)
                .flatMap(oldest -> read(number(oldest)).map(bytes -> decode(bytes, oldest)).stream())
                .map(Batch::timeMillis)
                .findFirst();
    }

    /**
     * Whether every record since the oldest checkpoint is still there and passes a test, so that nothing else has happened to
     * any state that the log holds. False too if there are more slots than the caller would read.
     */
    public boolean holdsOnly(Predicate<Change> test, int mostSlots) {
        List<Long> kept = Stream.concat(
                        slotsAfter(0, Integer.MAX_VALUE).map(TableLog::number), stalledSlots().holes().stream())
                .distinct()
                .sorted()
                .toList();
        LongSummaryStatistics checkpointed =
                listed(checkpoints).mapToLong(TableLog::slotOf).summaryStatistics();
        long firstSlot = kept.isEmpty() ? checkpointed.getMax() + 1 : kept.getFirst();
        // A put that lands after its trim leaves a slot whose successors, which may have erased its values, are gone.
        boolean unbroken = kept.isEmpty()
                || (kept.getLast() - firstSlot + 1 == kept.size()
                        && (checkpointed.getCount() == 0 || kept.getLast() >= checkpointed.getMin()));
        return kept.size() <= mostSlots
                && unbroken
                && checkpointed.getMin() >= firstSlot - 1
                && copies().through(firstSlot - 1).isEmpty()
                && kept.stream()
                        .allMatch(slot -> read(slot)
                                .map(bytes -> changes(slot, bytes).stream().allMatch(test))
                                .orElse(false));
    }

    /** The one in the main store. */
    Witness witness() {
        return witness;
    }

    /** The one in the log's own store, which commits and reads wait for. With one store it is the only one. */
    Witness nearWitness() {
        return nearWitness;
    }

    StoreHealth stores() {
        return store.health();
    }

    boolean mayBeSwapped() {
        return stores().mayBeSwapped(slots);
    }

    SlotCopies copies() {
        return nearWitness.copies();
    }

    StalledSlots stalledSlots() {
        return new StalledSlots(store, this);
    }

    LatePuts latePuts() {
        return new LatePuts(store, this);
    }

    /** The highest slot that is known to have been decided. */
    AtomicLong reached() {
        return reached;
    }

    List<Witness> witnesses() {
        return Stream.of(nearWitness, witness).distinct().toList();
    }

    Optional<SlotNotes.Note> newestNote() {
        return notes.newest(tableId);
    }

    void note(Head reached) {
        notes.note(tableId, SlotNotes.Note.of(reached));
    }

    void forgetNote() {
        notes.forget(tableId);
    }

    /** The records in a slot's bytes. */
    public static Batch decode(byte[] bytes, String location) {
        return BATCH.decode(bytes, location);
    }

    static byte[] encode(Batch batch) {
        return BATCH.encode(batch);
    }

    static byte[] encode(Batch batch, EncodedChange itsOnlyChange) {
        return itsOnlyChange.seal(BATCH.envelope(), batch);
    }

    /** Returns false if the slot is taken, perhaps by these very bytes. */
    boolean tryWrite(long slot, byte[] batch) {
        return store.putIfAbsent(slot(slot), batch);
    }

    void forgetIfBelowBoundary(long slot) {
        if (isBelowBoundary(slot)) {
            store.delete(List.of(slot(slot)));
        }
    }

    /** A copy stands in for a slot that is late, lost or rotten. */
    Optional<byte[]> read(long slot) {
        Optional<byte[]> stored = stored(slot);
        boolean needsCopy = stored.map(bytes -> !Envelope.isIntact(bytes)).orElseGet(() -> slot <= reached.get());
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
        return store.stat(slot(slot)).filter(found -> !LatePuts.isStub(found)).isPresent();
    }

    /** Zero if there is none after that one. */
    long highestSlotAfter(long slot) {
        return slotsAfter(slot, Integer.MAX_VALUE)
                .mapToLong(TableLog::number)
                .max()
                .orElse(0);
    }

    private Stream<String> slotsAfter(long slot, int limit) {
        return store.listAfter(slots, slot(slot), limit).stream()
                .filter(found -> !LatePuts.isStub(found))
                .map(ObjectInfo::location);
    }

    List<Change> changes(long slot, byte[] bytes) {
        return decode(bytes, slot(slot)).changes();
    }

    /** Applies the slot after a head. The caller has checked the boundary since it read the bytes. */
    Head replay(Head head, byte[] bytes) {
        String location = slot(head.slot() + 1);
        Batch batch = decode(bytes, location);
        return requireSense(location, () -> apply(head, batch, location));
    }

    /** For work on a decoded object that asks nothing of the store, and so would fail in the same way for ever. */
    private static <T> T requireSense(String location, Supplier<T> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            if (e instanceof TidemarkException known
                    && (known.code() == ErrorCode.DAMAGED || known.code() == ErrorCode.UNAVAILABLE)) {
                throw known;
            }
            throw new DamagedObjectException(
                    location, "its checksum matches, but its contents cannot be used: " + e, e);
        }
    }

    private Head apply(Head head, Batch batch, String location) {
        if (!batch.previousToken().equals(head.token())) {
            throw new DamagedObjectException(location, "it does not continue the slot before it");
        }
        TableState state = head.state();
        for (int i = 0; i < batch.changes().size(); i++) {
            state = StateMachine.apply(state, batch.changes().get(i), batch.timeMillis(), batch.callerOf(i));
            checkReadable(state);
        }
        return new Head(head.slot() + 1, batch.token(), state);
    }

    Head readCheckpoint(long slot, Scheduler scheduler) {
        return readCheckpoint(slot, TableState.UNBORN, scheduler);
    }

    /** @param earlier the pages that it has are not read again */
    Head readCheckpoint(long slot, TableState earlier, Scheduler scheduler) {
        Head head = CheckpointForm.decode(store.get(checkpoint(slot)), checkpoint(slot), partsOf(slot), scheduler);
        requireSense(checkpoint(slot), () -> {
            if (head.slot() != slot) {
                throw new DamagedObjectException(checkpoint(slot), "it holds slot " + head.slot());
            }
            checkReadable(head.state());
            return CheckpointPages.Needs.of(head.state());
        });
        Head whole = pages.read(head, earlier, scheduler);
        return requireSense(checkpoint(slot), () -> {
            pages.noteCheckpoint(whole);
            return whole;
        });
    }

    /** Older nodes may still follow a table that is below this node's level, so they must be able to read the value. */
    public void checkWritable(TableState state, Object value) {
        if (state.header().level() < readableLevel) {
            FeatureLevel.checkAllows(state.header().level(), value);
        }
    }

    /** A higher level may give records that this node can decode another meaning. */
    private void checkReadable(TableState state) {
        if (state.header().level() > readableLevel) {
            throw ErrorCode.UNAVAILABLE.error("Table '" + state.name() + "' is at feature level "
                    + state.header().level() + ", and this node reads up to level " + readableLevel + ". Upgrade it.");
        }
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
        List<Long> newestFirst = listed(checkpoints)
                .filter(location -> !location.startsWith(checkpoints + PART))
                .map(TableLog::slotOf)
                .toList();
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
        return new MissingObjectException(
                checkpoint(Math.max(distrustedThrough.get(), boundary().firstSlot() - 1)));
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

    private Stream<String> listed(String folder) {
        return store.list(folder, Integer.MAX_VALUE).stream().map(ObjectInfo::location);
    }

    String slot(long slot) {
        return slots + digits(slot);
    }

    private String checkpoint(long slot) {
        return checkpoints + countdown(slot);
    }

    private CheckpointParts partsOf(long slot) {
        return new CheckpointParts(store, name -> checkpoints + PART + name + "-" + countdown(slot), PART_BYTES);
    }

    private static long slotOf(String checkpointOrPart) {
        return countedDown(checkpointOrPart);
    }

    /** The number whose {@link #countdown} ends this name. */
    static long countedDown(String location) {
        return COUNTDOWN_START - number(location);
    }

    private String boundaryName(long generation) {
        return boundaries + countdown(generation);
    }

    /** A name that is listed before those of all lower numbers. */
    static String countdown(long number) {
        return digits(COUNTDOWN_START - number);
    }

    static String digits(long number) {
        String text = Long.toString(number);
        return "0".repeat(NUMBER_DIGITS - text.length()) + text;
    }

    static long number(String location) {
        return Long.parseLong(location.substring(location.length() - NUMBER_DIGITS));
    }
}
