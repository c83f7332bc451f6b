package io.tidemark.engine.backup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cleanup.TableFolder;
import io.tidemark.engine.job.NamedObject;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Reserve;
import io.tidemark.store.Unfinished;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings one table's backup to a fresh state, which it stores as a checkpoint. Runs need no lock, by four rules
 * (journal/models/backup.pml):
 *
 * <ol>
 *   <li>A checkpoint is written only after its objects have been checked and copied, and the one with the highest slot counts.
 *   <li>Only then are objects deleted, and only those that the backup had before the state was read. An earlier state
 *       named those, so if this one does not, no later one will.
 *   <li>Only checkpoints of lower slots are deleted.
 *   <li>In a full place, such objects go sooner unless the checkpoint names them, once no state between the two can come.
 * </ol>
 */
final class TableCopy {
    private static final Logger LOG = LoggerFactory.getLogger(TableCopy.class);

    /** A pin holds up all of a table's cleanup and erasure, so more than this is first copied without one. */
    private static final long BYTES_UNDER_A_PIN = 256 << 20;

    /** Below it, a server may write a checkpoint into a backup with no notice. */
    private static final int ANNOUNCED_FROM_LEVEL = 7;

    private static final int MOST_SETBACKS = 4;
    private static final Duration AFTER_A_SETBACK = Duration.ofMillis(250);

    /** A younger write of an object that the cluster has may be another run's. */
    private static final Duration LONGEST_WRITE = Duration.ofHours(1);

    /** @param outside null if it has none */
    record Held(TableState state, long bytes, @Nullable OutsideFiles outside) {}

    private final SharedRun run;
    private final Copier copier;
    private final LiveTable table;
    private final RunNotes notes;
    private final TablePaths paths;
    private final TableLog log;

    /** Copies in the backup that have failed their check, and have not been replaced. Null until it has looked. */
    private @Nullable Set<String> rotten;

    private long bytesOfLastPass;
    private @Nullable Held held;

    TableCopy(SharedRun run, String id, LiveTable table, RunNotes notes) {
        this.run = run;
        this.copier = run.copier();
        this.table = table;
        this.notes = notes;
        this.paths = new TablePaths(id);
        this.log = new TableLog(copier.backup, id);
    }

    Held run() {
        boolean pins = false;
        long bytesBefore = Long.MAX_VALUE;
        for (int setbacks = 0; ; ) {
            try {
                if (pins ? passUnderAPin() : pass()) {
                    return Objects.requireNonNull(held);
                }
                if (pins) {
                    throw ErrorCode.UNAVAILABLE.error("Its objects were deleted while they were being copied");
                }
                pins = bytesOfLastPass <= BYTES_UNDER_A_PIN || bytesOfLastPass > bytesBefore / 2;
                bytesBefore = bytesOfLastPass;
            } catch (TidemarkException e) {
                copier.progress.requireWanted();
                if (e.code() != ErrorCode.UNAVAILABLE || ++setbacks == MOST_SETBACKS) {
                    throw e;
                }
                copier.scheduler.sleep(AFTER_A_SETBACK);
            }
        }
    }

    private boolean passUnderAPin() {
        try {
            return table.whilePinned(this::pass);
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.INVALID
                    || !table.latest().state().header().dropped()) {
                throw e;
            }
            return pass();
        }
    }

    /** Returns false if cleanup, or a run with a later state, has deleted something first. */
    private boolean pass() {
        copier.progress.requireWanted();
        long heldSlot = log.latestCheckpointSlot();
        Map<String, ObjectInfo> before = Copier.listing(copier.backup, folders());
        ReleasedLists released = ReleasedLists.of(copier, paths);
        Head head = withoutDroppedRows(table.latest());
        if (head.slot() < heldSlot) {
            throw hasGoneBack(head);
        }
        boolean dropped = head.state().header().dropped();
        // A list that came after the state would say that the table has rows which it lacks.
        boolean listsAreOfTheState = dropped || released.areStillAll();

        Set<String> wanted = Contents.of(head.state());
        if (!dropped) {
            released.keptLists().forEach(wanted::add);
        }
        Set<String> unsound = rottenAmong(wanted, before, head, heldSlot);
        List<ObjectInfo> lacking = lacking(wanted, without(unsound, before));
        Copier.Outcome copied;
        try {
            copied = copier.copy(lacking, new Soundness(head.state(), lacking, copier.scheduler));
        } catch (TidemarkException e) {
            if (Reserve.isFull(e)) {
                makeRoom(head, without(wanted, before).keySet());
            }
            throw e;
        }
        copied.sound().forEach(object -> unsound.remove(object.location()));
        bytesOfLastPass = copied.sound().stream().mapToLong(ObjectInfo::size).sum();
        Map<String, ObjectInfo> after =
                without(unsound, copied.sound().isEmpty() ? before : Copier.listing(copier.backup, folders()));
        if (!listsAreOfTheState
                || !copied.sound().stream().allMatch(object -> has(after, object))
                || !isWhole(head, after, copied.damaged())
                || (!dropped && !released.copyToWaitFor(head.slot(), notes))
                || (head.slot() > heldSlot && isBarred(head))) {
            return false;
        }

        OutsideFiles outside = publish(head, heldSlot, unsound.isEmpty());
        removeNeedless(
                head,
                Stream.concat(
                        dropped ? released.held() : released.givenUp(head.state()),
                        before.keySet().stream()
                                .filter(location -> (!wanted.contains(location) || unsound.contains(location))
                                        && !TableFolder.of(paths, location).isBackedUpWhole()
                                        && (outside == null || !outside.list().endsWith(location)))));
        held = new Held(
                head.state(),
                wanted.stream()
                        .flatMap(location -> Stream.ofNullable(after.get(location)))
                        .mapToLong(ObjectInfo::size)
                        .sum(),
                outside);
        return true;
    }

    /**
     * Deletes what runs that failed have left, or the place would stay full for good.
     *
     * @param unwanted copies that the backup had before this state was read, and that it does not name
     */
    private void makeRoom(Head head, Set<String> unwanted) {
        if (unwanted.isEmpty() || head.state().header().level() < ANNOUNCED_FROM_LEVEL) {
            return;
        }
        long coming = notes.barBelow(head.slot());
        long heldSlot = log.latestCheckpointSlot();
        if (coming > heldSlot) {
            return;
        }
        Set<String> needed = heldSlot == 0
                ? Set.of()
                : Contents.of(log.checkpoints()
                        .read(heldSlot, head.state(), copier.scheduler)
                        .state());
        copier.remove(unwanted.stream()
                .filter(location -> !needed.contains(location)
                        && !TableFolder.of(paths, location).isBackedUpWhole()
                        && !OutsideFiles.isList(paths, location))
                .sorted()
                .toList());
    }

    private boolean isBarred(Head head) {
        OptionalLong bar = notes.announce(head.slot(), run.id());
        if (bar.isPresent() && table.latest().slot() < bar.getAsLong()) {
            throw hasGoneBack(head);
        }
        return bar.isPresent();
    }

    /** The checkpoint is the one step. What must come with it is written first, in a form that counts only once it is there. */
    private @Nullable OutsideFiles publish(Head head, long heldSlot, boolean allAreChecked) {
        TableState state = head.state();
        run.place().requireStillOwn();
        OutsideFiles outside = OutsideFiles.noteIn(copier.backup, state);
        if (head.slot() > heldSlot) {
            run.notes().copyFor(state.name(), state.id());
            run.trail().step();
            if (state.header().dropped()) {
                notes.open(state.name(), run.id());
            } else if (allAreChecked) {
                notes.noteChecked(head.slot(), RunNotes.ALL_SHARES);
            }
        }
        if (!log.keepAsABackup(head, copier.scheduler)) {
            throw hasGoneBack(head);
        }
        notes.release(slot -> slot == head.slot() && !state.header().dropped());
        return outside;
    }

    private Set<String> rottenAmong(Set<String> wanted, Map<String, ObjectInfo> inBackup, Head head, long heldSlot) {
        if (rotten == null) {
            rotten = head.state().header().dropped()
                    ? new HashSet<>()
                    : new UncheckedCopies(copier, notes)
                            .damagedAmong(
                                    inBackup.values().stream().filter(copy -> wanted.contains(copy.location())),
                                    head.state(),
                                    heldSlot);
        }
        return rotten;
    }

    private static Map<String, ObjectInfo> without(Set<String> locations, Map<String, ObjectInfo> listing) {
        if (locations.isEmpty()) {
            return listing;
        }
        Map<String, ObjectInfo> others = new HashMap<>(listing);
        others.keySet().removeAll(locations);
        return others;
    }

    private List<String> folders() {
        return List.of(paths.root(), paths.incoming());
    }

    private static Head withoutDroppedRows(Head head) {
        return head.state().header().dropped()
                ? new Head(head.slot(), head.token(), head.state().emptied())
                : head;
    }

    private List<ObjectInfo> lacking(Set<String> wanted, Map<String, ObjectInfo> inBackup) {
        return folders().stream()
                .filter(_ -> !wanted.isEmpty())
                .flatMap(folder -> copier.cluster.list(folder, Integer.MAX_VALUE).stream())
                .filter(object -> wanted.contains(object.location()))
                // A shorter one in the cluster has been cut off, and must not replace a whole copy.
                .filter(object -> !has(inBackup, object))
                .sorted(Comparator.comparing(ObjectInfo::location))
                .toList();
    }

    private static boolean has(Map<String, ObjectInfo> inBackup, ObjectInfo object) {
        return inBackup.get(object.location()) instanceof ObjectInfo copy && copy.size() >= object.size();
    }

    /**
     * Cleanup deletes nothing that the latest state names. So the cluster has lost such an object, and goes on without it if it can.
     *
     * @param damaged those of the cluster's that have failed their check
     */
    private boolean isWhole(Head head, Map<String, ObjectInfo> inBackup, Map<String, DamagedObjectException> damaged) {
        List<NamedObject> absent = Contents.described(head.state())
                .filter(object -> object.locations().noneMatch(inBackup::containsKey))
                .toList();
        if (absent.isEmpty()) {
            return true;
        }
        Set<String> locations = absent.stream().flatMap(NamedObject::locations).collect(Collectors.toSet());
        if (!lacking(locations, inBackup).stream().map(ObjectInfo::location).allMatch(damaged::containsKey)
                || !Contents.of(table.latest().state()).containsAll(locations)) {
            return false;
        }
        for (NamedObject object : absent) {
            DamagedObjectException damage = damaged.get(object.location());
            // A listing may lack an object that is being written again, as a repair does with a twin.
            if (object.locations()
                    .anyMatch(copy -> !damaged.containsKey(copy)
                            && copier.cluster.stat(copy).isPresent())) {
                return false;
            }
            if (object.isIrreplaceableIn(head.state())) {
                throw new DamagedObjectException(
                        copier.cluster.uriOf(object.location()),
                        (damage == null ? "it is missing" : damage.problem()) + ". Restore it, or run `tidemark repair "
                                + head.state().name() + "`");
            }
            if (damage != null) {
                LOG.warn("A backup leaves out an object that its table can make again. {}", damage.getMessage());
            }
        }
        return true;
    }

    private void removeNeedless(Head head, Stream<String> needless) {
        boolean dropped = head.state().header().dropped();
        copier.remove(needless.sorted().toList());
        notes.forgetThrough(head.slot());
        copier.backup.discardUnfinished(
                List.of(paths.root(), paths.incoming(), TableLog.folderOf(paths.tableId())),
                write -> dropped ? !isOfALaterLog(write, head) : isAbandoned(write, head));
    }

    private boolean isAbandoned(Unfinished write, Head head) {
        return write.sinceMillis() < copier.scheduler.nowMillis() - LONGEST_WRITE.toMillis()
                || !(write.target() instanceof String target)
                || (!isOfALaterLog(write, head) && copier.cluster.stat(target).isEmpty());
    }

    private boolean isOfALaterLog(Unfinished write, Head head) {
        return write.target() instanceof String target
                && target.startsWith(TableLog.folderOf(paths.tableId()))
                && !log.isTrimmedBy(head.slot(), target)
                && !log.isPageLeftBy(head.state(), target);
    }

    private TidemarkException hasGoneBack(Head head) {
        return run.place().ofAnotherHistory("the log of table '" + head.state().name() + "' has gone back");
    }
}
