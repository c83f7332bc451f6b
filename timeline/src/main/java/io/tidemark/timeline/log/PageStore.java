package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 *
 * A page that has one of the {@link CheckpointKeys} is encrypted, and stored as {@code NAME.keyed} and its twin.
 */
final class PageStore {
    private static final Logger LOG = LoggerFactory.getLogger(PageStore.class);
    private static final Envelope PAGE = new Envelope("TMPG", 1);
    private static final String TWIN = ".twin";
    private static final String KEYED = ".keyed";
    private static final int OBJECTS_PER_LISTING = 1000;
    private static final int PARALLEL_READS = 128;

    private final ObjectStore store;
    private final String folder;

    /** The copies that are known to be stored, without their folder. */
    private final Set<String> present = ConcurrentHashMap.newKeySet();

    private final Set<String> damaged = ConcurrentHashMap.newKeySet();

    /** By slot, for the checkpoints that were written or read here. */
    private final ConcurrentNavigableMap<Long, CheckpointPages.Needs> needs = new ConcurrentSkipListMap<>();

    /** Of the last checkpoint that was written or read here, so that no page is hashed again. */
    private volatile Map<String, String> knownKeys = Map.of();

    private volatile boolean listed;

    PageStore(ObjectStore store, String folder) {
        this.store = store;
        this.folder = folder;
    }

    /** By name, for the pages of files, whose paths may hold values. */
    Map<String, String> keysOf(TableState state) {
        Map<String, String> known = knownKeys;
        Map<String, String> keys = CheckpointPages.contentsOf(state, Integer.MAX_VALUE).entrySet().stream()
                .filter(_ -> !state.header().dropped())
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        page -> Objects.requireNonNullElseGet(
                                known.get(page.getKey()),
                                () -> EncryptedStore.keyFrom(page.getValue().get()))));
        knownKeys = keys;
        return keys;
    }

    /** Stores the pages that the store lacks, and returns what is left for the checkpoint itself. */
    Head write(Head head, Map<String, String> keys, int mostFilesInline, Consumer<List<Runnable>> runAll) {
        TableState state = head.state();

        Map<String, Supplier<byte[]>> contents = CheckpointPages.contentsOf(state, mostFilesInline);
        if (!contents.isEmpty() && (!listed || !isSampleSound(List.copyOf(contents.keySet()), keys, head))) {
            list();
        }
        runAll.accept(contents.entrySet().stream()
                .filter(_ -> !state.header().dropped())
                .filter(page -> !copiesOf(page.getKey(), keys).allMatch(this::isStored))
                .<Runnable>map(
                        page -> () -> put(page.getKey(), keys, page.getValue().get()))
                .toList());
        return contents.isEmpty()
                ? head
                : new Head(head.slot(), head.token(), CheckpointPages.hollowed(state, contents.keySet()));
    }

    /** @param earlier the pages that it has are not read again */
    Head read(Head hollow, Map<String, String> keys, TableState earlier, Scheduler scheduler) {
        knownKeys = keys;
        return new Head(
                hollow.slot(),
                hollow.token(),
                CheckpointPages.filled(
                        hollow.state(),
                        earlier,
                        names -> scheduler.map(names, PARALLEL_READS, name -> readEither(name, keys))));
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
                .filter(copy -> kept.getValue().hasLeft(nameOf(copy)))
                .sorted()
                .toList();
        if (!needless.isEmpty()) {
            store.delete(needless.stream().map(folder::concat).toList());
            needless.forEach(present::remove);
            needless.forEach(damaged::remove);
        }
    }

    /** Whether a listing would take over one request. */
    boolean areMany() {
        return present.size() > OBJECTS_PER_LISTING;
    }

    /** Whether the location is that of a page which neither this state nor a later one has. */
    boolean hasLeft(TableState state, String location) {
        return location.startsWith(folder)
                && CheckpointPages.Needs.of(state).hasLeft(nameOf(location.substring(folder.length())));
    }

    private void list() {
        Set<String> found = store.list(folder, Integer.MAX_VALUE).stream()
                .map(object -> object.location().substring(folder.length()))
                .collect(Collectors.toSet());
        present.retainAll(found);
        present.addAll(found);
        listed = true;
    }

    /** Each checkpoint reads one page, so that rot is found in time, and the loss of the whole folder at once. */
    private boolean isSampleSound(List<String> names, Map<String, String> keys, Head head) {
        int choice = Math.floorMod(head.token().hashCode(), 2 * names.size());
        String copy = firstCopyOf(names.get(choice / 2), keys) + (choice % 2 == 0 ? "" : TWIN);
        try {
            if (isStored(copy)) {
                read(copy, keys);
            }
            return true;
        } catch (DamagedObjectException flaw) {
            return false;
        }
    }

    private boolean isStored(String copy) {
        return present.contains(copy) && !damaged.contains(copy);
    }

    private void put(String name, Map<String, String> keys, byte[] contents) {
        byte[] label = labelOf(name);
        byte[] sealed = PAGE.seal(
                label.length + contents.length, body -> body.put(label).put(contents));
        ObjectStore target = storeOf(name, keys);
        copiesOf(name, keys).filter(copy -> !isStored(copy)).forEach(copy -> {
            if (damaged.contains(copy)) {
                target.put(folder + copy, sealed);
            }
            CheckpointParts.putWhole(target, folder + copy, sealed);
            present.add(copy);
            damaged.remove(copy);
        });
    }

    private byte[] readEither(String name, Map<String, String> keys) {
        String first = firstCopyOf(name, keys);
        try {
            return read(first, keys);
        } catch (DamagedObjectException flaw) {
            byte[] contents = read(first + TWIN, keys);
            LOG.warn("Its twin stands in for a page until the next checkpoint. {}", flaw.getMessage());
            return contents;
        }
    }

    private byte[] read(String copy, Map<String, String> keys) {
        String location = folder + copy;
        try {
            ByteBuffer body = PAGE.open(storeOf(nameOf(copy), keys).get(location), location);
            ByteBuffer label = ByteBuffer.wrap(labelOf(nameOf(copy)));
            if (body.mismatch(label) != label.remaining()) {
                throw new DamagedObjectException(location, "it holds another page");
            }
            byte[] contents = new byte[body.remaining() - label.remaining()];
            body.get(label.remaining(), contents);
            if (!CheckpointPages.fit(nameOf(copy), contents)) {
                throw new DamagedObjectException(location, "its contents are malformed");
            }
            return contents;
        } catch (DamagedObjectException flaw) {
            damaged.add(copy);
            throw flaw;
        }
    }

    private ObjectStore storeOf(String name, Map<String, String> keys) {
        return keys.get(name) instanceof String key ? new EncryptedStore(store, () -> key) : store;
    }

    private static Stream<String> copiesOf(String name, Map<String, String> keys) {
        return Stream.of(firstCopyOf(name, keys), firstCopyOf(name, keys) + TWIN);
    }

    private static String firstCopyOf(String name, Map<String, String> keys) {
        return keys.containsKey(name) ? name + KEYED : name;
    }

    private static String nameOf(String copy) {
        return copy.replace(TWIN, "").replace(KEYED, "");
    }

    private static byte[] labelOf(String name) {
        return (name + '\0').getBytes(StandardCharsets.UTF_8);
    }
}
