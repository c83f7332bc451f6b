package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Twins;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The keys of one log's checkpoints, from level 7 on. A trim overwrites them, so a checkpoint or a page that lands after a purge
 * brings no erased value back. They are made from the head, so all its writers agree. Each is stored twice, since its checkpoint
 * may be all that is left of the log.
 *
 * <pre>keys/~N, keys/~N.twin = envelope("TMKY", 1, lines of NAME " " hex(key:32)), for "checkpoint" and for each page of files</pre>
 */
record CheckpointKeys(ObjectStore store, String folder) {
    static final String OWN = "checkpoint";

    private static final int LEVEL = 7;
    private static final int NAMES_PER_LISTING = 16;
    private static final Envelope KEYS = new Envelope("TMKY", 1);
    private static final Pattern LINE = Pattern.compile("(\\S+) ([0-9a-f]{64})");

    static boolean areUsedBy(Head head) {
        return head.state().header().level() >= LEVEL;
    }

    /**
     * Returns the checkpoint's own key. Either a later checkpoint's trim sees both copies, or its writer sees that checkpoint.
     *
     * @param requireNewest throws if there is a later checkpoint
     */
    String write(Head head, Map<String, String> ofPages, Runnable requireNewest) {
        String own = EncryptedStore.keyFrom(head.token().getBytes(StandardCharsets.UTF_8));
        Map<String, String> all = new TreeMap<>(ofPages);
        all.put(OWN, own);
        byte[] bytes = KEYS.seal(all.entrySet().stream()
                .map(key -> key.getKey() + " " + key.getValue() + "\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8));
        putWhole(locationOf(head.slot()), bytes, requireNewest);
        putWhole(Twins.of(locationOf(head.slot())), bytes, requireNewest);
        requireNewest.run();
        return own;
    }

    private void putWhole(String location, byte[] bytes, Runnable requireNewest) {
        store.putIfAbsent(location, bytes);
        if (!holds(location, bytes)) {
            // Unless a trim has destroyed it, it is damaged, or of a history that a restore has undone.
            requireNewest.run();
            store.put(location, bytes);
            if (!holds(location, bytes)) {
                throw ErrorCode.UNAVAILABLE.error(
                        "Cannot write a checkpoint: " + location + " reads back with other bytes");
            }
        }
    }

    /** By name. One that has been destroyed is missing. */
    Map<String, String> read(long slot) {
        return Twins.either(() -> readCopy(locationOf(slot)), () -> readCopy(Twins.of(locationOf(slot))));
    }

    private Map<String, String> readCopy(String location) {
        Map<String, String> keys = new TreeMap<>();
        LINE.matcher(StandardCharsets.UTF_8.decode(KEYS.open(store.get(location), location)))
                .results()
                .forEach(line -> keys.put(line.group(1), line.group(2)));
        if (!keys.containsKey(OWN)) {
            throw new MissingObjectException(location);
        }
        return keys;
    }

    /** Oldest first, so that none that was used lies behind a destroyed one. The stub stays, so a late put brings no key back. */
    void destroyBefore(long slot) {
        before(slot).reversed().forEach(location -> store.put(location, KEYS.seal(new byte[0])));
    }

    /** The locations of those that have not been destroyed, newest first. */
    List<String> before(long slot) {
        List<String> found = new ArrayList<>();
        for (String after = Twins.of(locationOf(slot)); ; after = found.getLast()) {
            List<ObjectInfo> page = store.listAfter(folder, after, NAMES_PER_LISTING);
            page.stream().filter(CheckpointKeys::hasKeys).forEach(key -> found.add(key.location()));
            if (page.size() < NAMES_PER_LISTING || !hasKeys(page.getLast())) {
                return found;
            }
        }
    }

    boolean isBefore(long slot, String location) {
        return location.startsWith(folder) && LogNames.countedDown(location.replace(Twins.of(""), "")) < slot;
    }

    private static boolean hasKeys(ObjectInfo found) {
        return found.size() != Envelope.OVERHEAD_BYTES;
    }

    private boolean holds(String location, byte[] bytes) {
        try {
            return Arrays.equals(store.get(location), bytes);
        } catch (DamagedObjectException lostOrUnreadable) {
            return false;
        }
    }

    private String locationOf(long slot) {
        return folder + LogNames.countdown(slot);
    }
}
