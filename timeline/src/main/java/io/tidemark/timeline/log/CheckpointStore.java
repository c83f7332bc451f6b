package io.tidemark.timeline.log;

import static io.tidemark.timeline.log.LogNames.countdown;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.TableLog.Checkpoint;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The stored heads of one log. {@code ~N} counts down, so the newest is listed first.
 *
 * <pre>
 * log/TABLE/checkpoints/~N            the head after slot N
 * log/TABLE/checkpoints/part-NAME-~N  a part of it, if it is large
 * log/TABLE/pages/NAME                a page that checkpoints share
 * </pre>
 */
public final class CheckpointStore {
    private static final String PART = "part-";
    private static final int PART_BYTES = 16 << 20;

    private final ObjectStore store;
    private final String checkpoints;
    private final PageStore pages;
    private final Consumer<TableState> checkReadable;

    CheckpointStore(ObjectStore store, String logFolder, Consumer<TableState> checkReadable) {
        this.store = store;
        this.checkpoints = logFolder + "checkpoints/";
        this.pages = new PageStore(store, logFolder + "pages/");
        this.checkReadable = checkReadable;
    }

    /** The object that names the parts and pages comes last, so a checkpoint that is listed is whole. */
    Checkpoint write(Head head, int sliceEntries, Consumer<List<Runnable>> runAll) {
        Head rest = pages.write(head, Math.min(sliceEntries, PackedFiles.MOST_FILES), runAll);
        AtomicLong partBytes = new AtomicLong();
        byte[] bytes = new CheckpointForm(sliceEntries).encode(rest, partsOf(head.slot()), partBytes::addAndGet);
        CheckpointParts.putWhole(store, checkpoint(head.slot()), bytes);
        pages.noteCheckpoint(head);
        return new Checkpoint(head.slot(), bytes.length + partBytes.get());
    }

    /** The newest checkpoint, or zeros. */
    Checkpoint latest() {
        List<ObjectInfo> all = store.list(checkpoints, Integer.MAX_VALUE);
        long slot = newestOf(all);
        return new Checkpoint(
                slot,
                all.stream()
                        .filter(found -> slotOf(found.location()) == slot)
                        .mapToLong(ObjectInfo::size)
                        .sum());
    }

    /** Zero if there is none. A listing beside a trim may miss both the old checkpoint and the new one. */
    public long latestSlot() {
        return newestOf(store.list(checkpoints, 1));
    }

    /** Zero if there is none. */
    public long slotBefore(long slot) {
        return slots().stream().filter(older -> older < slot).findFirst().orElse(0L);
    }

    /** Of all whole checkpoints, newest first. */
    public List<Long> slots() {
        return listed().filter(location -> !location.startsWith(checkpoints + PART))
                .map(CheckpointStore::slotOf)
                .toList();
    }

    /** Of all checkpoints and parts. */
    LongSummaryStatistics range() {
        return listed().mapToLong(CheckpointStore::slotOf).summaryStatistics();
    }

    /** Parts are listed after all checkpoints. */
    private long newestOf(List<ObjectInfo> listed) {
        return listed.isEmpty() || listed.getFirst().location().startsWith(checkpoints + PART)
                ? 0
                : slotOf(listed.getFirst().location());
    }

    /** @param earlier the pages that it has are not read again */
    public Head read(long slot, TableState earlier, Scheduler scheduler) {
        Head head = CheckpointForm.decode(store.get(checkpoint(slot)), checkpoint(slot), partsOf(slot), scheduler);
        TableLog.requireSense(checkpoint(slot), () -> {
            if (head.slot() != slot) {
                throw new DamagedObjectException(checkpoint(slot), "it holds slot " + head.slot());
            }
            checkReadable.accept(head.state());
            return CheckpointPages.Needs.of(head.state());
        });
        Head whole = pages.read(head, earlier, scheduler);
        return TableLog.requireSense(checkpoint(slot), () -> {
            pages.noteCheckpoint(whole);
            return whole;
        });
    }

    void forgetBefore(long checkpointSlot, boolean thorough) {
        pages.trim(checkpointSlot, thorough);
        store.delete(
                listed().filter(location -> slotOf(location) < checkpointSlot).toList());
    }

    boolean isBefore(long slot, String location) {
        return location.startsWith(checkpoints) && slotOf(location) < slot;
    }

    PageStore pages() {
        return pages;
    }

    public String checkpoint(long slot) {
        return checkpoints + countdown(slot);
    }

    private Stream<String> listed() {
        return store.list(checkpoints, Integer.MAX_VALUE).stream().map(ObjectInfo::location);
    }

    private CheckpointParts partsOf(long slot) {
        return new CheckpointParts(store, name -> checkpoints + PART + name + "-" + countdown(slot), PART_BYTES);
    }

    private static long slotOf(String checkpointOrPart) {
        return LogNames.countedDown(checkpointOrPart);
    }
}
