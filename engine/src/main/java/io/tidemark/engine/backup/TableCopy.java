package io.tidemark.engine.backup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cleanup.ReleasedFiles;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Unfinished;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings one table's backup to a fresh state, which it stores as a checkpoint. Runs need no lock, by three rules
 * (journal/models/backup.pml):
 *
 * <ol>
 *   <li>A checkpoint is written only after its objects, and the one with the highest slot counts.
 *   <li>Only then are objects deleted, and only those that the backup had before the state was read. An earlier state
 *       named those, so if this one does not, no later one will.
 *   <li>Only checkpoints of lower slots are deleted.
 * </ol>
 */
final class TableCopy {
    /** A pin holds up all of a table's cleanup and erasure, so more than this is first copied without one. */
    private static final long BYTES_UNDER_A_PIN = 256 << 20;

    private static final int MOST_SETBACKS = 4;
    private static final Duration AFTER_A_SETBACK = Duration.ofMillis(250);

    /** A younger write of an object that the cluster has may be another run's. */
    private static final Duration LONGEST_WRITE = Duration.ofHours(1);

    /** @param outside null if it has none */
    record Held(TableState state, long bytes, @Nullable OutsideFiles outside) {}

    private final Copier copier;
    private final BackupPlace place;
    private final LiveTable table;
    private final TablePaths paths;
    private final TableLog log;
    private long bytesOfLastPass;
    private @Nullable Held held;

    TableCopy(Copier copier, BackupPlace place, String id, LiveTable table) {
        this.copier = copier;
        this.place = place;
        this.table = table;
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
        Mirror released = releasedFiles();
        Head head = withoutDroppedRows(table.latest());
        if (head.slot() < heldSlot) {
            throw hasGoneBack(head);
        }
        // A list that came after the state would say that the table has rows which it lacks.
        boolean listsAreOfTheState = releasedFiles().added().equals(released.added());

        Set<String> wanted = Contents.of(head.state());
        List<ObjectInfo> copied = copier.copy(lacking(wanted, before));
        bytesOfLastPass = copied.stream().mapToLong(ObjectInfo::size).sum();
        Map<String, ObjectInfo> after = copied.isEmpty() ? before : Copier.listing(copier.backup, folders());
        if (!listsAreOfTheState
                || !copied.stream().allMatch(object -> has(after, object))
                || !isWhole(head, wanted, after)) {
            return false;
        }

        place.requireStillOwn();
        OutsideFiles outside = OutsideFiles.noteIn(copier.backup, head.state());
        if (!log.keepAsABackup(head, copier.scheduler)) {
            throw hasGoneBack(head);
        }
        if (!head.state().header().dropped() && !released.copyAdded()) {
            return false;
        }
        released.removeGone();
        removeNeedless(
                head,
                before.keySet().stream()
                        .filter(location -> !wanted.contains(location)
                                && !location.startsWith(paths.released())
                                && (outside == null || !outside.list().endsWith(location))));
        held = new Held(
                head.state(),
                wanted.stream()
                        .flatMap(location -> Stream.ofNullable(after.get(location)))
                        .mapToLong(ObjectInfo::size)
                        .sum(),
                outside);
        return true;
    }

    private List<String> folders() {
        return List.of(paths.root(), paths.incoming());
    }

    private Mirror releasedFiles() {
        return Mirror.of(copier, foldersOfReleasedFiles(), _ -> true);
    }

    private List<String> foldersOfReleasedFiles() {
        return List.of(paths.released(), ReleasedFiles.witnessFolder(paths));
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

    /** Cleanup deletes nothing that the latest state names. So the cluster has lost such an object, and goes on without it if it can. */
    private boolean isWhole(Head head, Set<String> wanted, Map<String, ObjectInfo> inBackup) {
        Set<String> absent = wanted.stream()
                .filter(location -> !inBackup.containsKey(location) && !inBackup.containsKey(Contents.twinOf(location)))
                .collect(Collectors.toSet());
        if (absent.isEmpty()) {
            return true;
        }
        if (!lacking(absent, inBackup).isEmpty()
                || !Contents.of(table.latest().state()).containsAll(absent)) {
            return false;
        }
        Contents.irreplaceable(head.state())
                .filter(absent::contains)
                .findFirst()
                .ifPresent(lost -> {
                    throw new DamagedObjectException(
                            copier.cluster.uriOf(lost),
                            "it is missing. Restore it, or run `tidemark repair "
                                    + head.state().name() + "`");
                });
        return true;
    }

    private void removeNeedless(Head head, Stream<String> unnamed) {
        boolean dropped = head.state().header().dropped();
        Stream<String> ofDrop =
                dropped ? Copier.listing(copier.backup, foldersOfReleasedFiles()).keySet().stream() : Stream.empty();
        copier.remove(Stream.concat(ofDrop, unnamed).sorted().toList());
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
        return place.ofAnotherHistory("the log of table '" + head.state().name() + "' has gone back");
    }
}
