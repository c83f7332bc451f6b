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
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.log.numbered.NumberedLog;
import io.tidemark.timeline.log.terms.Chain;
import io.tidemark.timeline.log.terms.TermLog;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The objects of one table's log: its slots, its {@linkplain CheckpointStore checkpoints} and its {@linkplain Witness witnesses}. */
public final class TableLog {
    static final String FOLDER = "log/";
    private static final StoredForm<Batch> BATCH = new StoredForm<>(new Envelope("TMLG", 2), Batch.class);
    private static final int PARALLEL_PAGE_WRITES = 8;
    public static final int SLICE_ENTRIES = 20_000;

    public record Checkpoint(long slot, long bytes) {}

    private final ObjectStore store;
    private final int readableLevel;
    private final AtomicLong reached = new AtomicLong();
    private final Witness witness;
    private final Witness nearWitness;
    private final String tableId;
    private final SlotNotes notes;
    private final CheckpointStore checkpoints;
    private final TermLog terms;
    private final NumberedLog numbered;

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
        this.checkpoints = new CheckpointStore(store, folderOf(tableId), this::checkReadable);
        this.terms = new TermLog(store, tableId);
        this.numbered = new NumberedLog(store, tableId, this);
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

    /** Throws {@code unavailable} if another creation has the id. */
    public Head create(TableCreated created, long timeMillis) {
        return create(created, List.of(), created.header().id(), timeMillis, puts -> puts.forEach(Runnable::run));
    }

    /**
     * The first slot has a name that all levels share, and so decides between creations. It is never trimmed.
     *
     * @param further records that hold no values
     */
    Head create(
            TableCreated created,
            List<Change> further,
            String unique,
            long timeMillis,
            Consumer<List<Runnable>> runAll) {
        String caller = Author.current();
        FeatureLevel.checkAllows(created.header().level(), created);
        EncodedChange.prove(created);
        TableState state = StateMachine.apply(TableState.UNBORN, created, timeMillis, caller);
        for (Change change : further) {
            state = StateMachine.apply(state, change, timeMillis, null);
        }
        Head first = new Head(1, Head.tokenFor(state, unique), state);
        List<Runnable> before = new ArrayList<>(first.byTerms() ? terms.putsOfOrigin() : List.of());
        if (Witness.precedes(first)) {
            before.add(() -> nearWitness.note(0));
        }
        runAll.accept(before);
        byte[] batch = encode(new Batch(
                first.token(),
                Head.START.token(),
                timeMillis,
                Stream.concat(Stream.of(created), further.stream()).toList(),
                caller == null ? Map.of() : Map.of(0, caller)));
        if (!store.putIfAbsent(firstSlot(), batch) && !Arrays.equals(store.get(firstSlot()), batch)) {
            throw ErrorCode.UNAVAILABLE.error(
                    "Cannot tell whether table '" + state.name() + "' was created: its id is in use");
        }
        return first;
    }

    /** The head after the first slot, or {@link Head#START} if that is gone. */
    public Head first() {
        try {
            return replay(Head.START, store.get(firstSlot()), firstSlot());
        } catch (MissingObjectException gone) {
            return Head.START;
        }
    }

    private String firstSlot() {
        return folderOf(tableId) + "slots/" + LogNames.digits(1);
    }

    /** Whether any table has or had this id. Its origin and witness come before its first slot, and are listed after all else. */
    public boolean started() {
        return store.list(folderOf(tableId), 1).stream()
                .map(ObjectInfo::location)
                .anyMatch(first -> !terms.contains(first) && !first.startsWith(nearWitness.folder()));
    }

    public Checkpoint writeCheckpoint(Head head) {
        return writeCheckpoint(head, SLICE_ENTRIES);
    }

    public Checkpoint writeCheckpoint(Head head, int sliceEntries) {
        return writeCheckpoint(
                head, CheckpointKeys.areUsedBy(head), sliceEntries, writes -> writes.forEach(Runnable::run));
    }

    /** Writes several pages at a time. */
    public Checkpoint writeCheckpoint(Head head, int sliceEntries, Scheduler scheduler) {
        return writeCheckpoint(head, CheckpointKeys.areUsedBy(head), sliceEntries, severalAtATime(scheduler));
    }

    private static Consumer<List<Runnable>> severalAtATime(Scheduler scheduler) {
        return writes -> scheduler.map(writes, PARALLEL_PAGE_WRITES, write -> {
            write.run();
            return true;
        });
    }

    private Checkpoint writeCheckpoint(
            Head head, boolean encrypted, int sliceEntries, Consumer<List<Runnable>> runAll) {
        if (head.state().header().dropped() && head.state().files().nextId() > 0) {
            // Its checkpoint would have no files, and its rows may have to be kept.
            throw ErrorCode.NOT_FOUND.error("Table '" + head.state().name() + "' has been dropped");
        }
        checkWritable(head.state(), head);
        return checkpoints.write(head, encrypted, sliceEntries, runAll);
    }

    /**
     * For a log in a backup, which has no slots and no keys. It then begins with this head, unless it has a later one. Returns false,
     * and deletes nothing, if it has another history's head for that slot.
     */
    public boolean keepAsABackup(Head head, Scheduler scheduler) {
        if (head.byTerms() && !terms.showsOrigin()) {
            terms.putsOfOrigin().forEach(Runnable::run);
        }
        witness.note(0);
        writeCheckpoint(head, false, SLICE_ENTRIES, severalAtATime(scheduler));
        try {
            if (!checkpoints.read(head.slot(), head.state(), scheduler).token().equals(head.token())) {
                return false;
            }
        } catch (DamagedObjectException trimmedOrDamaged) {
            if (checkpoints.latestSlot() <= head.slot()) {
                throw trimmedOrDamaged;
            }
        }
        checkpoints.forgetBefore(head.slot(), true);
        return true;
    }

    /** The newest checkpoint, or zeros. */
    public Checkpoint latestCheckpoint() {
        return checkpoints.latest();
    }

    public long latestCheckpointSlot() {
        return checkpoints.latestSlot();
    }

    /** Deletes what a checkpoint has made needless, up to the last {@linkplain Sequencer#cut cut} that it has passed. */
    public void trimThrough(long checkpointSlot) {
        trim(checkpointSlot, true, true);
    }

    /**
     * As {@link #trimThrough}, but leaves what a crash or a deposed sequencer has left behind earlier trims. To find that, a
     * versioned bucket must step over every slot that was ever deleted.
     */
    public void trimFromBoundaryThrough(long checkpointSlot) {
        trim(checkpointSlot, false, false);
    }

    /** As {@link #trimThrough}, but of a large table it leaves the pages that a crash or a deposed sequencer has left. */
    public void trimQuicklyThrough(long checkpointSlot) {
        trim(checkpointSlot, true, !checkpoints.pages().areMany());
    }

    private void trim(long checkpointSlot, boolean sweepsSlots, boolean sweepsPages) {
        boolean sealed = terms.trimThrough(checkpointSlot, sweepsSlots);
        numbered.trimThrough(checkpointSlot, sweepsSlots, sealed);
        checkpoints.forgetBefore(checkpointSlot, sweepsPages);
    }

    /** Whether a location is that of a slot or a checkpoint that a trim through this slot deletes. */
    public boolean isTrimmedBy(long through, String location) {
        return terms.slotAt(location).filter(slot -> slot <= through).isPresent()
                || numbered.isTrimmedBy(through, location)
                || checkpoints.isBefore(through, location);
    }

    /** Whether a location is that of a page which neither this state nor a later one has. */
    public boolean isPageLeftBy(TableState state, String location) {
        return checkpoints.pages().hasLeft(state, location);
    }

    /** When the oldest slot that no trim has passed was stamped. */
    public Optional<Long> oldestSlotMillis() {
        return numbered.oldestSlotMillis().or(() -> {
            Chain chain = terms.chainFrom(0);
            return chain.find(chain.start())
                    .map(batch -> decode(batch, describe(chain.start())).timeMillis());
        });
    }

    /**
     * Whether every record since the oldest checkpoint is still there and passes a test, so that nothing else has happened to
     * any state that the log holds. False too if there are more slots than the caller would read.
     */
    public boolean holdsOnly(Predicate<Change> test, int mostSlots) {
        if (!(numbered.keptSlots().orElse(null) instanceof List<Long> earlier)) {
            return false;
        }
        Chain chain = terms.chainFrom(0);
        List<Long> kept = Stream.concat(
                        earlier.stream(),
                        LongStream.rangeClosed(chain.start(), chain.end()).boxed())
                .toList();
        LongSummaryStatistics checkpointed = checkpoints.range();
        long firstSlot = kept.isEmpty() ? checkpointed.getMax() + 1 : kept.getFirst();
        // A put that lands after its trim leaves a slot whose successors, which may have erased its values, are gone.
        boolean unbroken = kept.isEmpty()
                || (kept.getLast() - firstSlot + 1 == kept.size()
                        && (checkpointed.getCount() == 0 || kept.getLast() >= checkpointed.getMin()));
        return kept.size() <= mostSlots
                && unbroken
                && !terms.hasKeysBefore(chain)
                && checkpointed.getMin() >= firstSlot - 1
                && !checkpoints.hasKeysBefore(Math.max(0, firstSlot - 1))
                && kept.stream()
                        .allMatch(slot -> read(chain, slot)
                                .map(bytes -> decode(bytes, describe(slot)).changes().stream()
                                        .allMatch(test))
                                .orElse(false));
    }

    /** Empty if the slot has been trimmed. */
    Optional<byte[]> read(Chain chain, long slot) {
        return chain.start() <= slot && slot <= chain.end() ? chain.find(slot) : numbered.read(slot);
    }

    String tableId() {
        return tableId;
    }

    public TermLog terms() {
        return terms;
    }

    public CheckpointStore checkpoints() {
        return checkpoints;
    }

    public NumberedLog numbered() {
        return numbered;
    }

    /** The one in the main store. */
    Witness witness() {
        return witness;
    }

    /** The one in the log's own store, which commits and reads wait for. With one store it is the only one. */
    public Witness nearWitness() {
        return nearWitness;
    }

    /** The highest slot that is known to have been decided. */
    public AtomicLong reached() {
        return reached;
    }

    List<Witness> witnesses() {
        return Stream.of(nearWitness, witness).distinct().toList();
    }

    Optional<SlotNotes.Note> newestNote() {
        return notes.newest(tableId);
    }

    public void note(Head reached) {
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

    /** Names a slot that did not come from the store. */
    public String describe(long slot) {
        return "slot " + slot + " of " + folderOf(tableId);
    }

    /** Applies the slot after a head. */
    public Head replay(Head head, byte[] bytes, String location) {
        Batch batch = decode(bytes, location);
        return requireSense(location, () -> apply(head, batch, location));
    }

    /** For work on a decoded object that asks nothing of the store, and so would fail in the same way for ever. */
    static <T> T requireSense(String location, Supplier<T> work) {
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
        return checkpoints.read(slot, TableState.UNBORN, scheduler);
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
}
