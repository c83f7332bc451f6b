package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.FilePage;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects of one table's {@link CheckpointPages}. An earlier checkpoint cannot stand in for a damaged page, which it
 * shares. So each is stored twice, and is written again once it is found to be lost or damaged.
 *
 * <pre>NAME, NAME.twin = an {@link Envelope} "TMPG", version 1, around: NAME 0:u8 contents</pre>
 */
final class PageStore {
    private static final Logger LOG = LoggerFactory.getLogger(PageStore.class);
    private static final Envelope PAGE = new Envelope("TMPG", 1);
    private static final String TWIN = ".twin";
    private static final int PARALLEL_READS = 128;

    private final ObjectStore store;
    private final String folder;

    /** The locations that are known to be stored. */
    private final Set<String> present = ConcurrentHashMap.newKeySet();

    private final Set<String> damaged = ConcurrentHashMap.newKeySet();

    /** By slot, for the checkpoints that were written or read here. */
    private final ConcurrentNavigableMap<Long, CheckpointPages.Needs> needs = new ConcurrentSkipListMap<>();

    private volatile boolean listed;

    PageStore(ObjectStore store, String folder) {
        this.store = store;
        this.folder = folder;
    }

    /** Stores the pages that the store lacks, and returns what is left for the checkpoint itself. */
    Head write(Head head, int mostFilesInline, Consumer<List<Runnable>> runAll) {
        TableState state = head.state();
        if (state.header().level() < FilePage.FEATURE_LEVEL) {
            return head;
        }
        Map<String, Supplier<byte[]>> contents = CheckpointPages.contentsOf(state, mostFilesInline);
        if (!contents.isEmpty() && (!listed || !isSampleSound(List.copyOf(contents.keySet()), head))) {
            list();
        }
        runAll.accept(contents.entrySet().stream()
                .filter(_ -> !state.header().dropped())
                .filter(page -> !copiesOf(page.getKey()).allMatch(this::isStored))
                .<Runnable>map(page -> () -> put(page.getKey(), page.getValue().get()))
                .toList());
        return contents.isEmpty()
                ? head
                : new Head(head.slot(), head.token(), CheckpointPages.hollowed(state, contents.keySet()));
    }

    /** @param earlier the pages that it has are not read again */
    Head read(Head hollow, TableState earlier, Scheduler scheduler) {
        return new Head(
                hollow.slot(),
                hollow.token(),
                CheckpointPages.filled(
                        hollow.state(), earlier, names -> scheduler.map(names, PARALLEL_READS, this::readEither)));
    }

    /** A trim goes through the newest checkpoint or the one before. */
    void noteCheckpoint(Head head) {
        needs.put(head.slot(), CheckpointPages.Needs.of(head.state()));
        while (needs.size() > 2) {
            needs.pollFirstEntry();
        }
    }

    /**
     * Deletes pages that no checkpoint from this slot on can have.
     *
     * @param thorough also those that other servers wrote
     */
    void trim(long checkpointSlot, boolean thorough) {
        Map.Entry<Long, CheckpointPages.Needs> kept = needs.floorEntry(checkpointSlot);
        if (kept == null) {
            return;
        }
        if (thorough) {
            list();
        }
        List<String> needless = present.stream()
                .filter(location -> kept.getValue().hasLeft(nameAt(location)))
                .sorted()
                .toList();
        if (!needless.isEmpty()) {
            store.delete(needless);
            needless.forEach(present::remove);
            needless.forEach(damaged::remove);
        }
    }

    /** Whether the location is that of a page which neither this state nor a later one has. */
    boolean hasLeft(TableState state, String location) {
        return location.startsWith(folder) && CheckpointPages.Needs.of(state).hasLeft(nameAt(location));
    }

    private void list() {
        Set<String> found = store.list(folder, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .collect(Collectors.toSet());
        present.retainAll(found);
        present.addAll(found);
        listed = true;
    }

    /** Each checkpoint reads one page, so that rot is found in time, and the loss of the whole folder at once. */
    private boolean isSampleSound(List<String> names, Head head) {
        List<String> stored =
                names.stream().flatMap(this::copiesOf).filter(this::isStored).toList();
        try {
            if (!stored.isEmpty()) {
                read(stored.get(Math.floorMod(head.token().hashCode(), stored.size())));
            }
            return true;
        } catch (DamagedObjectException flaw) {
            return false;
        }
    }

    private boolean isStored(String location) {
        return present.contains(location) && !damaged.contains(location);
    }

    private void put(String name, byte[] contents) {
        byte[] label = labelOf(name);
        byte[] sealed = PAGE.seal(
                label.length + contents.length, body -> body.put(label).put(contents));
        copiesOf(name).filter(location -> !isStored(location)).forEach(location -> {
            if (damaged.contains(location)) {
                store.put(location, sealed);
            }
            CheckpointParts.putWhole(store, location, sealed);
            present.add(location);
            damaged.remove(location);
        });
    }

    private byte[] readEither(String name) {
        try {
            return read(folder + name);
        } catch (DamagedObjectException flaw) {
            byte[] contents = read(folder + name + TWIN);
            LOG.warn("Its twin stands in for a page until the next checkpoint. {}", flaw.getMessage());
            return contents;
        }
    }

    private byte[] read(String location) {
        try {
            ByteBuffer body = PAGE.open(store.get(location), location);
            ByteBuffer label = ByteBuffer.wrap(labelOf(nameAt(location)));
            if (body.mismatch(label) != label.remaining()) {
                throw new DamagedObjectException(location, "it holds another page");
            }
            byte[] contents = new byte[body.remaining() - label.remaining()];
            body.get(label.remaining(), contents);
            return contents;
        } catch (DamagedObjectException flaw) {
            damaged.add(location);
            throw flaw;
        }
    }

    private Stream<String> copiesOf(String name) {
        return Stream.of(folder + name, folder + name + TWIN);
    }

    private String nameAt(String location) {
        return location.substring(folder.length(), location.length() - (location.endsWith(TWIN) ? TWIN.length() : 0));
    }

    private static byte[] labelOf(String name) {
        return (name + '\0').getBytes(StandardCharsets.UTF_8);
    }
}
