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

/** Tests at start-up the one thing that every commit rests on: that of all puts to one log slot exactly one lands. */
public final class StoreProbe {
    /** Kept on the same store as the logs. */
    static final String FOLDER = "probe/";

    private static final int RACERS = 4;
    private static final int RACES = 2;

    private StoreProbe() {}

    public static void check(ObjectStore store, Scheduler scheduler) {
        List<String> keys = new ArrayList<>();
        try {
            for (int race = 0; race < RACES; race++) {
                keys.add(FOLDER + scheduler.uniqueName());
                race(store, scheduler, keys.get(race));
            }
        } catch (MissingObjectException e) {
            throw refusal(store, "an object was missing right after it was written");
        } finally {
            store.delete(keys);
        }
    }

    private static void race(ObjectStore store, Scheduler scheduler, String key) {
        List<Integer> racers = IntStream.range(0, RACERS).boxed().toList();
        List<Boolean> won = scheduler.map(racers, RACERS, racer -> store.putIfAbsent(key, body(racer)));
        if (Collections.frequency(won, true) > 1) {
            throw refusal(store, "it let several writers create the same object");
        }
        // Nobody is told that they won if the winner's first reply was lost.
        byte[] stored = store.get(key);
        if (racers.stream()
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

    private static byte[] body(int racer) {
        return ("racer " + racer).getBytes(StandardCharsets.UTF_8);
    }

    private static TidemarkException refusal(ObjectStore store, String problem) {
        return ErrorCode.INVALID.error("Cannot use the store at " + store.uriOf(FOLDER) + ": " + problem
                + ", so commits could be lost. Use a store that honours If-None-Match on puts.");
    }
}
