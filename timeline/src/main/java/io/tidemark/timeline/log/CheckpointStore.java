package io.tidemark.timeline.log;

import static io.tidemark.timeline.log.LogNames.countdown;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.TableLog.Checkpoint;
import io.tidemark.timeline.state.PackedFiles;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The stored heads of one log. {@code ~N} counts down, so the newest is listed first.
 *
 * <pre>
 * log/TABLE/checkpoints/~N            the head after slot N
 * log/TABLE/checkpoints/part-NAME-~N  a part of it, if it is large
 * log/TABLE/keys/~N                   its {@linkplain CheckpointKeys keys}, which have a twin
 * log/TABLE/pages/NAME                a page that checkpoints share
 * </pre>
 */
public final class CheckpointStore {
    private static final String PART = "part-";
    private static final int PART_BYTES = 16 << 20;

    private final ObjectStore store;
    private final String checkpoints;
    private final PageStore pages;
    private final CheckpointKeys keys;
    private final Consumer<TableState> checkReadable;

    CheckpointStore(ObjectStore store, String logFolder, Consumer<TableState> checkReadable) {
        this.store = store;
        this.checkpoints = logFolder + "checkpoints/";
        this.pages = new PageStore(store, logFolder + "pages/");
        this.keys = new CheckpointKeys(store, logFolder + "keys/");
        this.checkReadable = checkReadable;
    }

    /** The object that names the parts and pages comes last, so a checkpoint that is listed is whole. */
    Checkpoint write(Head head, boolean encrypted, int sliceEntries, Consumer<List<Runnable>> runAll) {
        Map<String, String> ofPages = encrypted ? pages.keysOf(head.state()) : Map.of();
        ObjectStore target = encrypted ? withStoredKey(head, ofPages) : store;
        Head rest = pages.write(head, ofPages, Math.min(sliceEntries, PackedFiles.MOST_FILES), runAll);
        AtomicLong partBytes = new AtomicLong();
        byte[] bytes =
                new CheckpointForm(sliceEntries).encode(rest, partsOf(head.slot(), target), partBytes::addAndGet);
        CheckpointParts.putWhole(target, checkpoint(head.slot()), bytes);
        pages.noteCheckpoint(head);
        return new Checkpoint(head.slot(), bytes.length + partBytes.get());
    }

    private ObjectStore withStoredKey(Head head, Map<String, String> ofPages) {
        String key = keys.write(head, ofPages, () -> {
            if (latestSlot() > head.slot()) {
                throw ErrorCode.UNAVAILABLE.error(
                        "Cannot write " + checkpoint(head.slot()) + ": there is a later checkpoint");
            }
        });
        return new EncryptedStore(store, () -> key);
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
        Map<String, String> itsKeys = new ConcurrentHashMap<>();
        ObjectStore source = new EncryptedStore(store, () -> {
            if (!itsKeys.containsKey(CheckpointKeys.OWN)) {
                itsKeys.putAll(keys.read(slot));
            }
            return Objects.requireNonNull(itsKeys.get(CheckpointKeys.OWN));
        });
        byte[] bytes = source.get(checkpoint(slot));
        // The pages of a plain checkpoint are plain, whatever its parts are.
        Map<String, String> ofPages = Map.copyOf(itsKeys);
        Head head = CheckpointForm.decode(bytes, checkpoint(slot), partsOf(slot, source), scheduler);
        TableLog.requireSense(checkpoint(slot), () -> {
            if (head.slot() != slot) {
                throw new DamagedObjectException(checkpoint(slot), "it holds slot " + head.slot());
            }
            checkReadable.accept(head.state());
            return CheckpointPages.Needs.of(head.state());
        });
        Head whole = pages.read(head, ofPages, earlier, scheduler);
        return TableLog.requireSense(checkpoint(slot), () -> {
            pages.noteCheckpoint(whole);
            return whole;
        });
    }

    void forgetBefore(long checkpointSlot, boolean thorough) {
        keys.destroyBefore(checkpointSlot);
        pages.trim(checkpointSlot, thorough);
        store.delete(
                listed().filter(location -> slotOf(location) < checkpointSlot).toList());
    }

    boolean isBefore(long slot, String location) {
        return location.startsWith(checkpoints) ? slotOf(location) < slot : keys.isBefore(slot, location);
    }

    /** Whether an earlier checkpoint could be read, if it is there or still on its way. */
    boolean hasKeysBefore(long slot) {
        return !keys.before(slot).isEmpty();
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

    private CheckpointParts partsOf(long slot, ObjectStore through) {
        return new CheckpointParts(through, name -> checkpoints + PART + name + "-" + countdown(slot), PART_BYTES);
    }

    private static long slotOf(String checkpointOrPart) {
        return LogNames.countedDown(checkpointOrPart);
    }
}
