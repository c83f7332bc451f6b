package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests at start-up what every commit rests on: that of all puts to one log slot exactly one lands, and that a listing
 * is complete and in name order, since its first object is taken for the latest boundary.
 */
public final class StoreProbe {
    /** Kept on the same store as the logs. */
    static final String FOLDER = "probe/";

    private static final String IN_MAIN_STORE = LayoutDescriptor.FOLDER + FOLDER;
    private static final Logger LOG = LoggerFactory.getLogger(StoreProbe.class);
    private static final int RACERS = 4;
    private static final int RACES = 2;
    /** A store that checks the condition in only one of its parts fails just a share of the races. */
    private static final int RACES_ON_S3 = 48;

    private static final int PARALLEL_RACES = 4;
    /** An unordered store passes once in 720 times. */
    private static final int LISTED = 6;

    private StoreProbe() {}

    public static void check(ObjectStore store, Scheduler scheduler) {
        List<String> keys = new ArrayList<>();
        try {
            for (int race = 0; race < RACES; race++) {
                keys.add(FOLDER + scheduler.uniqueName());
                race(store, scheduler, keys.get(race));
            }
            if (Locations.isS3Uri(store.uriOf(FOLDER))) {
                List<String> more = Stream.generate(() -> FOLDER + scheduler.uniqueName())
                        .limit(RACES_ON_S3)
                        .toList();
                keys.addAll(more);
                scheduler.map(more, PARALLEL_RACES, key -> winners(store, scheduler, key));
            }
            checkListing(store, scheduler, FOLDER, keys);
            checkMainBucket(store, scheduler);
        } catch (MissingObjectException e) {
            throw refusal(store, "an object was missing right after it was written");
        } finally {
            tidy(store, keys);
        }
    }

    /** For a worker, which commits nothing. A thousand that start together would each list the others' probes. */
    public static void checkAccess(ObjectStore store, Scheduler scheduler) {
        String key = FOLDER + scheduler.uniqueName();
        try {
            store.putIfAbsent(key, body(0));
            store.get(key);
        } catch (MissingObjectException e) {
            throw refusal(store, "an object was missing right after it was written");
        } finally {
            tidy(store, List.of(key));
        }
    }

    /** A few bytes left behind are no reason to keep a node from starting. */
    private static void tidy(ObjectStore store, List<String> keys) {
        try {
            store.delete(keys);
        } catch (TidemarkException e) {
            LOG.warn("Cleanup may fail in this store. {}", e.getMessage());
        }
    }

    private static List<Boolean> winners(ObjectStore store, Scheduler scheduler, String key) {
        List<Boolean> won = scheduler.map(
                IntStream.range(0, RACERS).boxed().toList(), RACERS, racer -> store.putIfAbsent(key, body(racer)));
        if (Collections.frequency(won, true) > 1) {
            throw refusal(store, "it let several writers create the same object, as MinIO with several pools does");
        }
        return won;
    }

    private static void race(ObjectStore store, Scheduler scheduler, String key) {
        List<Boolean> won = winners(store, scheduler, key);
        // Nobody is told that they won if the winner's first reply was lost.
        byte[] stored = store.get(key);
        if (IntStream.range(0, RACERS)
                .noneMatch(racer -> Arrays.equals(stored, body(racer)) && (won.get(racer) || !won.contains(true)))) {
            throw refusal(store, "it did not keep the bytes of the writer that won");
        }
        if (store.putIfAbsent(key, body(RACERS)) || !Arrays.equals(stored, store.get(key))) {
            throw refusal(store, "it replaced an object that it was asked only to create");
        }
        if (store.stat(key).isEmpty()) {
            throw new MissingObjectException(key);
        }
    }

    /** Beside a log store it still has the witnesses, of which the first listed is taken for the highest. */
    private static void checkMainBucket(ObjectStore store, Scheduler scheduler) {
        String uri = store.uriOf(IN_MAIN_STORE);
        if (!Locations.isS3Uri(uri) || uri.replace(IN_MAIN_STORE, FOLDER).equals(store.uriOf(FOLDER))) {
            return;
        }
        List<String> keys = new ArrayList<>();
        try {
            checkListing(store, scheduler, IN_MAIN_STORE, keys);
        } catch (TidemarkException e) {
            // A full store must still start.
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
        } finally {
            tidy(store, keys);
        }
    }

    private static void checkListing(ObjectStore store, Scheduler scheduler, String folder, List<String> written) {
        List<String> keys = Stream.generate(() -> folder + scheduler.uniqueName())
                .limit(LISTED)
                .toList();
        written.addAll(keys);
        scheduler.map(keys, LISTED, key -> store.putIfAbsent(key, body(0)));
        List<String> found = store.list(folder, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(keys::contains)
                .toList();
        if (!found.equals(keys.stream().sorted().toList())) {
            throw refusal(store.uriOf(folder), "it did not list new objects at once and in name order");
        }
    }

    private static byte[] body(int racer) {
        return ("racer " + racer).getBytes(StandardCharsets.UTF_8);
    }

    private static TidemarkException refusal(ObjectStore store, String problem) {
        return refusal(store.uriOf(FOLDER), problem);
    }

    private static TidemarkException refusal(String uri, String problem) {
        return ErrorCode.INVALID.error(
                "Cannot use the store at " + uri + ": " + problem
                        + ", so commits could be lost. Use a store that honours If-None-Match on puts and lists in name order, such as a general purpose S3 bucket.");
    }
}
