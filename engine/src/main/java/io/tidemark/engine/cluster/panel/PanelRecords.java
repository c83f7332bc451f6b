package io.tidemark.engine.cluster.panel;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Smile;
import java.nio.ByteBuffer;
import java.util.List;

/** The panels in the store: {@code catalog/@panel/~G}. None is ever deleted, so one miss shows that a panel is the latest. */
final class PanelRecords {
    private static final String FOLDER = "catalog/@panel/";
    private static final Envelope FORM = new Envelope("TMPN", 1);
    /** Shows a server that starts that there is a panel, even if its record is lost. */
    private static final String WITNESS = ".witness";
    /** Names count down, so the latest is listed first. */
    private static final long FIRST_NAME = 9_999_999_999_999L;

    private final ObjectStore store;
    private volatile boolean listed;
    private volatile Panel known = Panel.NONE;

    PanelRecords(ObjectStore store) {
        this.store = store;
    }

    Panel known() {
        return known;
    }

    /** One that was the latest at some time during the call. */
    Panel latest() {
        if (!listed) {
            store.list(FOLDER, 1).forEach(last -> learn(read(generationAt(last.location()))));
            listed = true;
        }
        Panel panel = known;
        while (isReplaced(panel.generation())) {
            panel = learn(read(panel.generation() + 1));
        }
        return panel;
    }

    boolean isReplaced(long generation) {
        return store.stat(locationOf(generation + 1)).isPresent();
    }

    /** Does nothing if its generation is taken. */
    void propose(Panel panel) {
        store.putIfAbsent(locationOf(panel.generation()), FORM.seal(Smile.write(panel)));
        if (!panel.seats().isEmpty()) {
            store.putIfAbsent(locationOf(panel.generation()) + WITNESS, FORM.seal(new byte[0]));
        }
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
