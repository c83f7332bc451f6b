package io.tidemark.engine.cluster.panel;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Smile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The panels in the store: {@code catalog/@panel/~G}. None is ever deleted, so one miss shows that a panel is the latest. */
final class PanelRecords {
    private static final String FOLDER = "catalog/@panel/";
    private static final Envelope FORM = new Envelope("TMPN", 1);
    /** Shows that there was a record, even if that is lost. Nobody acts on a record that has none. */
    private static final String WITNESS = ".witness";
    /** Names count down, so the latest is listed first. */
    private static final long FIRST_NAME = 9_999_999_999_999L;

    private final ObjectStore store;
    private final Scheduler scheduler;
    private volatile @Nullable Long listedNanos;
    private volatile Panel known = Panel.NONE;

    PanelRecords(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    Panel known() {
        return known;
    }

    /** One that was the latest at some time during the call. */
    Panel latest() {
        long generation = known.generation();
        if (listedNanos == null) {
            for (ObjectInfo last : store.list(FOLDER, 1)) {
                generation = Math.max(generation, generationAt(last.location()) - 1);
            }
        }
        for (List<String> found = objectsOf(++generation); !found.isEmpty(); found = objectsOf(++generation)) {
            if (!found.contains(locationOf(generation) + WITNESS)) {
                witness(generation);
            }
            learn(read(generation));
        }
        if (listedNanos == null) {
            listedNanos = scheduler.nanoTime();
        }
        return known;
    }

    /** The time since this process first found the latest. */
    Duration watchedFor() {
        return listedNanos instanceof Long first ? scheduler.since(first) : Duration.ZERO;
    }

    boolean isReplaced(long generation) {
        return !objectsOf(generation + 1).isEmpty();
    }

    /** Does nothing if its generation is taken. */
    void propose(Panel panel) {
        store.putIfAbsent(locationOf(panel.generation()), FORM.seal(Smile.write(panel)));
        witness(panel.generation());
    }

    private void witness(long generation) {
        store.putIfAbsent(locationOf(generation) + WITNESS, FORM.seal(new byte[0]));
    }

    private List<String> objectsOf(long generation) {
        List<String> both = List.of(locationOf(generation), locationOf(generation) + WITNESS);
        return scheduler
                .map(
                        both,
                        store.distance().near() ? 1 : 2,
                        location -> store.stat(location).map(_ -> location))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** One that cannot be read is dissolved, since its members cannot be told of anything. */
    Panel read(long generation) {
        String location = locationOf(generation);
        try {
            ByteBuffer body = FORM.open(store.get(location), location);
            byte[] plain = new byte[body.remaining()];
            body.get(plain);
            return Smile.read(plain, Panel.class);
        } catch (DamagedObjectException unreadable) {
            Panel unknown = new Panel(generation, List.of(), List.of());
            propose(unknown.dissolved());
            return unknown;
        }
    }

    private static String locationOf(long generation) {
        return FOLDER + (FIRST_NAME - generation);
    }

    private static long generationAt(String location) {
        return FIRST_NAME - Long.parseLong(location.substring(FOLDER.length()).replace(WITNESS, ""));
    }

    private synchronized Panel learn(Panel panel) {
        if (panel.generation() > known.generation()) {
            known = panel;
        }
        return known;
    }
}
