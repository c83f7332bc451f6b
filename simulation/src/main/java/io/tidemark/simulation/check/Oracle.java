package io.tidemark.simulation.check;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.plan.FileStatistics;
import io.tidemark.engine.verify.Verification;
import io.tidemark.format.part.UploadName;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.tail.Positions;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Question;
import io.tidemark.simulation.model.TableModel;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.world.Faults;
import io.tidemark.simulation.world.InlineScheduler;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.StoreWatcher;
import io.tidemark.simulation.world.Violation;
import io.tidemark.simulation.world.World;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.DeletionBegun;
import io.tidemark.timeline.change.DeletionFailed;
import io.tidemark.timeline.change.FilesPacked;
import io.tidemark.timeline.change.IndexFailed;
import io.tidemark.timeline.change.PinEnded;
import io.tidemark.timeline.change.RowsDeleted;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.log.Batch;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.log.numbered.SlotCopies;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.SnapshotInstants;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows the one true history of a table: the first bytes that ever landed in each slot of its log, or in its copy. It checks every
 * record and every deletion as it happens, and judges what clients are told.
 */
public final class Oracle implements StoreWatcher {
    private final World world;
    private final Faults faults;
    private final ObjectStore objects;
    private final TableModel model;
    private final Auditor auditor;
    private final RecordPaths paths;
    private final RowCopies copies;
    private final Readiness readiness = new Readiness();
    private final Retentions retentions;
    /** By instant. Those that a record skips show the table as it was before. */
    private final NavigableMap<Long, TableState> states = new TreeMap<>(Map.of(0L, TableState.UNBORN));

    private final Map<Long, Set<String>> neededByInstant = new HashMap<>();
    private final Map<String, Write> writes = new HashMap<>();
    private final Map<String, Long> acknowledgedBefore = new HashMap<>();
    private final Map<String, Question> deletions = new HashMap<>();
    private final Set<String> begunDeletions = new HashSet<>();
    private final Set<String> harmedDeletions = new HashSet<>();
    private final Set<String> failedDeletions = new HashSet<>();
    private final Set<String> refused = new HashSet<>();
    private final Set<UploadName> committedUploads = new HashSet<>();
    private final Set<Long> mayFail = new HashSet<>();
    private final Set<String> sabotaged = new HashSet<>();
    private final Set<String> hidden = new HashSet<>();
    private final List<BiConsumer<Change, TableState>> watchers = new ArrayList<>();
    private final List<TableState> statesBySlot = new ArrayList<>(List.of(TableState.UNBORN));
    private long slots;
    private byte @Nullable [] onlyCopied;
    /** The slots that the log has passed while they had only their copies, with those copies. */
    private final Map<Long, byte[]> hole = new HashMap<>();

    private @Nullable ModelSource source;
    private long acknowledged;
    private boolean storeIsFull;

    Oracle(World world, Faults faults, ObjectStore objects, ReadCache auditCache, Schema schema) {
        this.world = world;
        this.faults = faults;
        this.objects = objects;
        this.model = new TableModel(
                Question.positionsOf(schema, schema.keyColumns()),
                schema.ranked() ? schema.columns().indexOf(schema.rankColumn()) : -1);
        this.auditor = new Auditor(world, objects, auditCache, model, sabotaged::contains);
        this.paths = new RecordPaths(world);
        this.copies = new RowCopies(objects);
        this.retentions = new Retentions(world);
    }

    public void follow(ModelSource followed) {
        source = followed;
    }

    /** The watcher gets each later record as it lands, with the state after it. */
    public void watch(BiConsumer<Change, TableState> watcher) {
        watchers.add(watcher);
    }

    Readiness readiness() {
        return readiness;
    }

    public TableModel model() {
        return model;
    }

    public TableState stateAt(long instant) {
        return Objects.requireNonNull(states.floorEntry(instant)).getValue();
    }

    public TableState state() {
        return states.lastEntry().getValue();
    }

    /** How many slots the true history has. */
    public long slots() {
        return slots;
    }

    /** The latest instant that any client has been told of. Whatever begins now must see it. */
    public long acknowledged() {
        return acknowledged;
    }

    public void acknowledge(long instant) {
        Violation.unless(
                instant <= state().instant(),
                () -> "A client was told of instant " + instant + ", which is not in the log");
        acknowledged = Math.max(acknowledged, instant);
    }

    public boolean anyStateSince(long instant, Predicate<TableState> test) {
        return states.tailMap(stateAt(instant).instant()).values().stream().anyMatch(test);
    }

    public void expect(Write write) {
        writes.put(write.requestId(), write);
        acknowledgedBefore.put(write.requestId(), acknowledged());
    }

    public void expectDeletion(String requestId, Question condition) {
        deletions.put(requestId, condition);
    }

    void noteFailingDeletion(String requestId, Throwable cause) {
        if (cause instanceof TidemarkException error && explains(error)) {
            harmedDeletions.add(requestId);
        }
    }

    /** Whether the log has its failure, which only a fault of this run's making excuses. */
    public boolean deletionFailed(String requestId) {
        return failedDeletions.contains(requestId);
    }

    public void judgeDeleted(String requestId, long instant) {
        Violation.unless(
                model.instantOf(requestId).equals(OptionalLong.of(instant)),
                () -> "Deletion " + requestId + " was acknowledged at " + instant + ", but the log has "
                        + model.instantOf(requestId));
        acknowledge(instant);
    }

    public void allowToFail(long index) {
        mayFail.add(index);
    }

    /** From now on, a round of cleanup may keep instants for only this long. */
    public void allowRetention(long seconds) {
        retentions.allow(seconds);
    }

    /** @param ofLostDeletes whether a repair may be running that found no copy of one of that state's vectors */
    public void expectRepairs(BiPredicate<TableState, Cleaned> ofLostDeletes) {
        retentions.expectRepairs(ofLostDeletes);
    }

    /** For how long every instant is sure to be kept. */
    public Duration shortestRetention() {
        return Duration.ofSeconds(retentions.shortestSeconds(state().header().retention()));
    }

    /** From now on, cleanup may go on with no checkpoint. */
    public void noteFullStore() {
        storeIsFull = true;
    }

    /** Loses an object behind the product's back. */
    public void sabotage(String location) {
        world.note(() -> "lost " + location);
        sabotaged.add(location);
        objects.delete(List.of(location));
    }

    /** Inverts one byte, as a bad disk may. */
    public void corrupt(String location, int offset) {
        world.note(() -> "damaged " + location);
        sabotaged.add(location);
        byte[] bytes = objects.get(location).clone();
        bytes[offset] ^= (byte) 0xff;
        objects.put(location, bytes);
    }

    /** Work that needs this file may fail, if it names it. */
    public void allowToMiss(String location) {
        hidden.add(location);
    }

    private boolean namesHiddenFile(@Nullable String message) {
        return message != null && hidden.stream().anyMatch(message::contains);
    }

    public boolean explains(TidemarkException error) {
        return (error instanceof DamagedObjectException damage && sabotaged.contains(damage.location()))
                || error.getMessage().contains(Violation.PLANNED)
                || (error.code() == ErrorCode.DAMAGED && namesHiddenFile(error.getMessage()));
    }

    public void judgeCommitted(Write write, long instant) {
        Violation.unless(
                model.instantOf(write).equals(OptionalLong.of(instant)),
                () -> "Request " + write.requestId() + " was acknowledged at " + instant + ", but the log has "
                        + model.instantOf(write));
        acknowledge(instant);
    }

    /** Throws the error again unless it is a true thing to say of this request. */
    public void judgeNotCommitted(Write write, TidemarkException error) {
        boolean committed = model.instantOf(write).isPresent();
        switch (error.code()) {
            case UNAVAILABLE -> world.reach(RarePath.COMMIT_OUTCOME_UNKNOWN);
            case REFUSED -> {
                Violation.unless(
                        !committed,
                        () -> "Request " + write.requestId() + " committed, and was then refused: "
                                + error.getMessage());
                Violation.unless(
                        model.anyCommitted(write.cargo()),
                        () -> "Request " + write.requestId() + " was refused for no reason: " + error.getMessage());
                refused.add(write.requestId());
                world.reach(RarePath.COMMIT_REFUSED);
            }
            case EXPIRED -> {
                Violation.unless(
                        write.cargo().stream()
                                .anyMatch(cargo ->
                                        cargo.basis() < state().ledger().voidBefore()),
                        () -> "Request " + write.requestId() + " expired too early: " + error.getMessage());
                world.reach(committed ? RarePath.COMMITTED_REQUEST_EXPIRED : RarePath.COMMIT_EXPIRED);
            }
            case INVALID -> {
                if (refusesToChoose(error)) {
                    Violation.unless(
                            model.mayHaveToChoose(
                                    write, Objects.requireNonNull(acknowledgedBefore.get(write.requestId()))),
                            () -> "Request " + write.requestId() + " had no choice to make: " + error.getMessage());
                    return;
                }
                if (!refusesToWipe(error)) {
                    throw error;
                }
                // A rival counts from when it is queued, though it may never commit.
                List<List<@Nullable Object>> sent = writes.values().stream()
                        .flatMap(other -> other.cargo().stream())
                        .filter(cargo -> cargo.kind() != Cargo.Kind.DELETES)
                        .flatMap(cargo -> cargo.rows().stream())
                        .toList();
                // A delete excuses nothing where it may be ignored, or where its key's writes are merged in their
                // order.
                boolean inOrder = state().schema().ranked()
                        || write.cargo().stream().anyMatch(cargo -> cargo.kind() == Cargo.Kind.UPDATES);
                List<Cargo> judged = write.cargo().stream()
                        .filter(cargo -> !inOrder || cargo.kind() != Cargo.Kind.DELETES)
                        .toList();
                Violation.unless(
                        model.wipes(new Write(write.requestId(), judged, write.upsert()), sent),
                        () -> "Request " + write.requestId() + " would wipe nothing: " + error.getMessage());
            }
            default -> throw error;
        }
    }

    public static boolean refusesToChoose(TidemarkException error) {
        return error.code() == ErrorCode.INVALID && error.getMessage().contains("several rows of that key");
    }

    public static boolean refusesToWipe(TidemarkException error) {
        return error.code() == ErrorCode.INVALID && error.getMessage().contains("lacks the columns");
    }

    public static void checkVerification(TableModel model, String index, Verification found) {
        Violation.unless(
                found.exact()
                        && found.rows() == model.rowsAt(found.instant()).size()
                        && (found.duplicateKeys() == 0 || found.duplicateKeys() == model.duplicatesAt(found.instant())),
                () -> "Verifying " + index + " gave " + found + " for "
                        + model.rowsAt(found.instant()).size() + " rows");
    }

    public void checkServerState(String server, TableState seen) {
        Violation.unless(
                states.containsKey(seen.instant()) && StateInvariants.alike(seen, stateAt(seen.instant())),
                () -> "A second history: " + server + " has a state at " + seen.instant() + " that the log never had");
    }

    public void checkCleanup(Runnable cleanup) {
        copies.check(state(), cleanup);
    }

    public void auditEverything() {
        if (!state().header().dropped()) {
            auditor.auditEverything();
        }
    }

    /** Reads a state from a store that has only copies of the table's own objects. */
    void auditCopy(ObjectStore copies, TableState copied) {
        // A source may have expired its files since.
        if (!copied.header().dropped() && copied.following() == null) {
            ObjectStore withLake = new ForwardingStore(copies) {
                @Override
                protected ObjectStore holder(String location) {
                    return Locations.isUri(location) ? objects : copies;
                }
            };
            new Auditor(world, withLake, new ReadCache(new InlineScheduler(world), Long.MAX_VALUE), model, this::isLost)
                    .auditLatestOf(copied);
        }
    }

    boolean isLost(String location) {
        return sabotaged.contains(location) || faults.harms(location);
    }

    boolean wasCleanedUp(String location) {
        return objects.stat(location).isEmpty()
                && !isLost(location)
                && !NeededObjects.of(state()).contains(location);
    }

    /** The table's objects that its latest state has no use for. One note of ages is enough. */
    public List<String> garbage() {
        List<String> noteOfAges = state().header().dropped()
                ? List.of()
                : objects.list(state().paths().ages(), 1).stream()
                        .map(ObjectInfo::location)
                        .toList();
        return objects.list(state().paths().root(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> !neededAt(state().instant()).contains(location.replaceFirst("\\.twin$", "")))
                .filter(location -> !location.startsWith(state().paths().released()))
                .filter(location -> !noteOfAges.contains(location))
                .filter(location -> !isStatisticsOfItsFiles(location))
                .filter(location -> !isClaimOfARetainedName(location))
                .filter(location -> !RowCopies.isOfALiveFile(state(), location))
                .toList();
    }

    private boolean isClaimOfARetainedName(String location) {
        return !state().header().dropped()
                && state().paths().nameClaimedBy(location).stream()
                        .anyMatch(name -> !SnapshotInstants.isSpent(state(), name));
    }

    private boolean isStatisticsOfItsFiles(String location) {
        return location.startsWith(state().paths().plans() + "bounds-")
                && FileStatistics.filesIn(objects.get(location), location).stream()
                        .allMatch(id -> state().files().find(id) != null);
    }

    private static long slotOf(String location) {
        return Long.parseLong(location.substring(location.lastIndexOf('/') + 1));
    }

    @Override
    public void stored(String location, byte[] bytes) {
        long slot = slotOf(location);
        boolean copy = !location.contains("/slots/");
        if (slot <= slots) {
            if (!copy && slot == slots && onlyCopied != null) {
                Violation.unless(Arrays.equals(onlyCopied, bytes), () -> "Slot " + slot + " is not what its copy was");
                onlyCopied = null;
            } else if (!copy && hole.containsKey(slot)) {
                Violation.unless(
                        Arrays.equals(hole.remove(slot), bytes), () -> "Slot " + slot + " is not what its copy was");
            } else {
                world.reachIf(!copy, RarePath.TRIMMED_SLOT_WON_AGAIN);
            }
            return;
        }
        if (onlyCopied != null && !isLastSlotTrimmed()) {
            String mark = Witness.folderOf(state().id()) + "copies/holes/%016d".formatted(slots);
            Violation.unless(
                    faults.storeLocksNames() && objects.stat(mark).isPresent(),
                    () -> "Slot " + slot + " follows one that has only a copy");
            world.reach(RarePath.LOG_PASSED_A_HOLE);
            hole.put(slots, onlyCopied);
        }
        onlyCopied = copy ? bytes : null;
        Violation.unless(slot == slots + 1, () -> "Slot " + slot + " was written before slot " + (slots + 1));
        decide(bytes);
    }

    /** The next slot of the history is this batch. */
    void decide(byte[] bytes) {
        String location = "slot " + ++slots;
        if (onlyCopied != null && !Arrays.equals(onlyCopied, bytes)) {
            // A term follows the seal of a numbered log.
            hole.put(slots - 1, onlyCopied);
            onlyCopied = null;
        }
        Batch batch = TableLog.decode(bytes, location);
        world.reachIf(
                batch.changes().stream().filter(Committed.class::isInstance).count() > 1,
                RarePath.BATCH_OF_SEVERAL_COMMITS);
        for (int i = 0; i < batch.changes().size(); i++) {
            record(batch.changes().get(i), batch.timeMillis(), batch.callerOf(i));
        }
        statesBySlot.add(state());
    }

    /** A checkpoint then holds it in the place of its copy, and no successor could store it. */
    private boolean isLastSlotTrimmed() {
        String copy = Witness.folderOf(state().id()) + "copies/%016d".formatted(slots);
        return objects.stat(copy)
                        .filter(found -> !SlotCopies.isClaim(found.size()))
                        .isEmpty()
                && new TableLog(objects, state().id()).latestCheckpointSlot() == slots;
    }

    @Override
    public void deleting(String location) {
        TableState state = state();
        copies.deleting(state, location);
        world.reachIf(location.contains("/slots/"), RarePath.LOG_TRIMMED);
        if (location.contains("/checkpoints/")) {
            checkIsSuperseded(location);
        }
        if (location.contains("/pages/")) {
            checkHasLeft(location);
        }

        Violation.unless(
                !neededAt(state.instant()).contains(location),
                () -> location + " was deleted, and a retained instant needs it");
        if (location.startsWith(state.paths().root()) && !state.header().dropped() && !storeIsFull) {
            checkIsBehindACheckpoint(location);
        }
        for (long pin : state.pins().keySet()) {
            Violation.unless(
                    !neededAt(pin).contains(location), () -> location + " was deleted, and pin " + pin + " needs it");
        }
        state.paths()
                .uploadOf(location)
                .filter(upload -> !committedUploads.contains(upload))
                .ifPresent(upload -> {
                    Violation.unless(
                            upload.basis() < state.ledger().voidBefore()
                                    || state.header().dropped(),
                            () -> location + " was deleted while it could still be committed");
                    world.reach(RarePath.UNCOMMITTED_UPLOAD_DELETED);
                });
    }

    /** A log that loses a slot is cut back to the state before it. */
    private void checkIsBehindACheckpoint(String location) {
        long newest = new TableLog(objects, state().id()).latestCheckpointSlot();
        for (TableState later : statesBySlot.subList((int) newest, statesBySlot.size())) {
            Violation.unless(
                    !neededAt(later.instant()).contains(location),
                    () -> location + " was deleted, and no checkpoint has passed instant " + later.instant());
        }
    }

    /** Nothing else holds the history that the newest checkpoint does. Its name, and its parts', end with a countdown. */
    private void checkIsSuperseded(String checkpointOrPart) {
        String folder = checkpointOrPart.substring(0, checkpointOrPart.lastIndexOf('/') + 1);
        String countdown = checkpointOrPart.substring(Math.max(folder.length(), checkpointOrPart.lastIndexOf('-') + 1));
        Violation.unless(
                state().header().dropped()
                        || objects.list(folder, 1).stream()
                                .anyMatch(newest -> newest.location().compareTo(folder + countdown) < 0),
                () -> checkpointOrPart + " was deleted, and no later checkpoint is stored");
        world.reachIf(checkpointOrPart.contains("/part-"), RarePath.CHECKPOINT_PART_DELETED);
    }

    /** A server may load the newest checkpoint, and may write one of any later state. */
    private void checkHasLeft(String page) {
        long newest = new TableLog(objects, state().id()).latestCheckpointSlot();
        for (TableState later : statesBySlot.subList((int) newest, statesBySlot.size())) {
            Stream<String> names = Stream.concat(
                    later.files().everyPage().map(kept -> "/files-" + kept.packedAt() + "-"),
                    later.indexes().values().stream()
                            .flatMap(index -> index.coverage().runs().keySet().stream()
                                    .map(run -> "/run-" + index.id() + "-" + run + "-")));
            Violation.unless(
                    later.header().dropped() || names.noneMatch(page::contains),
                    () -> page + " was deleted, and instant " + later.instant() + " has it");
        }
        world.reach(RarePath.PAGE_DELETED);
    }

    private void record(Change change, long timeMillis, @Nullable String caller) {
        TableState before = state();
        TableState after = StateMachine.apply(before, change, timeMillis, caller);
        states.put(after.instant(), after);
        if (source != null) {
            ModelSource followed = source;
            after.snapshots()
                    .tailMap(before.instant(), false)
                    .forEach((instant, snapshot) ->
                            model.mirror(instant, snapshot.id(), followed.rowsOf(snapshot.id())));
        }
        world.note(() -> "instant " + after.instant() + ": " + change);
        if (change instanceof Committed commit && !marksGivenUpDeletes(commit)) {
            String id = commit.claim().requestId();
            Violation.unless(!refused.contains(id), () -> "Request " + id + " was refused, and then committed");
            Map<Integer, Positions> ignored =
                    commit.ranked() == null ? Map.of() : commit.ranked().ignored();
            model.commit(
                    after.instant(),
                    Objects.requireNonNull(writes.get(id)),
                    new TableModel.OldDeletes(
                            before.ledger().voidBefore(),
                            (part, position) ->
                                    ignored.getOrDefault(part, Positions.NONE).has(position)));
            committedUploads.addAll(commit.claim().uploads());
            noteMerges(commit, Objects.requireNonNull(writes.get(id)));
        } else if (change instanceof DeletionBegun begun) {
            String id = begun.deletion().requestId();
            Violation.unless(begunDeletions.add(id), () -> "Deletion " + id + " began twice");
        } else if (change instanceof DeletionFailed || change instanceof PinEnded) {
            before.pins().minusAll(after.pins().keySet()).values().stream()
                    .flatMap(pin -> Stream.ofNullable(pin.deletion()))
                    .forEach(failed -> {
                        Violation.unless(
                                harmedDeletions.contains(failed.requestId()),
                                () -> "Deletion " + failed.requestId() + " failed, and no fault explains that");
                        failedDeletions.add(failed.requestId());
                    });
        } else if (change instanceof RowsDeleted deleted) {
            Pin pin = Objects.requireNonNull(before.pins().get(deleted.pin()));
            String id = Objects.requireNonNull(pin.deletion()).requestId();
            model.delete(after.instant(), id, pin.id(), Objects.requireNonNull(deletions.get(id))::matches);
            world.reachIf(before.leader().epoch() > pin.id(), RarePath.DELETION_RESUMED);
            world.reachIf(after.files().live().files() < before.files().live().files(), RarePath.FILE_DELETED_WHOLE);
        } else if (change instanceof FilesPacked) {
            StateInvariants.checkSameFiles(before, after);
        } else if (change instanceof IndexFailed failed) {
            Violation.unless(
                    mayFail.contains(failed.index()) || namesHiddenFile(failed.reason()),
                    () -> "A build failed for no reason: " + failed.reason());
        }
        StateInvariants.check(before, after);
        readiness.check(before, after);
        retentions.check(before, change, after);
        Set<String> alreadyChecked = neededAt(before.instant());
        for (String location : neededAt(after.instant())) {
            Violation.unless(
                    alreadyChecked.contains(location)
                            || sabotaged.contains(location)
                            || objects.stat(location).isPresent(),
                    () -> "Instant " + after.instant() + " names " + location + ", which is not in the store");
        }
        paths.note(before, change, after);
        world.reachIf(!after.tail().log().behind().isEmpty(), RarePath.FILE_LEFT_BEHIND);
        auditor.afterRecord(change, after);
        watchers.forEach(watcher -> watcher.accept(change, after));
    }

    /** No client asks for that commit. The model keeps its rows, so one that comes back is a violation. */
    private static boolean marksGivenUpDeletes(Committed commit) {
        return commit.parts().isEmpty() && commit.claim().requestId().startsWith("gave-up-deletes-");
    }

    private void noteMerges(Committed commit, Write write) {
        long others = write.cargo().stream()
                .filter(cargo ->
                        cargo.kind() != Cargo.Kind.UPDATES && !cargo.rows().isEmpty())
                .count();
        world.reachIf(commit.staged() == null && commit.parts().size() > others, RarePath.UPDATE_MERGED);
        world.reachIf(commit.staged() == null && commit.parts().size() > others + 1, RarePath.UPDATE_MERGED_AGAIN);
    }

    private Set<String> neededAt(long instant) {
        return neededByInstant.computeIfAbsent(instant, at -> NeededObjects.of(stateAt(at)));
    }
}
