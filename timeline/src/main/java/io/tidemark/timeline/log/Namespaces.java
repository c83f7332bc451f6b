package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import java.util.function.UnaryOperator;
import org.pcollections.TreePMap;

/**
 * The namespaces that Iceberg clients have made, with their properties. {@code catalog/@namespaces/~G} holds them all
 * after the G-th change. No table can have that name.
 */
public final class Namespaces {
    private static final String FOLDER = "catalog/@namespaces/";
    private static final StoredForm<Version> VERSION = new StoredForm<>(new Envelope("TMNS", 1), Version.class);
    private static final int MAX_CHARACTERS = 1 << 20;

    /** @param token random, so that a writer can recognise its own put */
    record Version(long generation, String token, TreePMap<String, TreePMap<String, String>> byName) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final Witness witness;

    public Namespaces(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
        this.witness = Witness.of(store, "@namespaces");
    }

    public TreePMap<String, TreePMap<String, String>> all() {
        return latest().byName();
    }

    /** Applies the change to the latest version, again if another came first, and returns the version that it changed. */
    public TreePMap<String, TreePMap<String, String>> update(
            UnaryOperator<TreePMap<String, TreePMap<String, String>>> change) {
        while (true) {
            Version before = latest();
            Version after = new Version(before.generation() + 1, scheduler.uniqueName(), change.apply(before.byName()));
            if (after.byName().toString().length() > MAX_CHARACTERS) {
                throw ErrorCode.TOO_LARGE.error(
                        "Cannot keep more than " + MAX_CHARACTERS + " characters of namespaces and their properties");
            }
            Smile.requireReadable(Smile.write(after), Version.class);
            String location = FOLDER + LogNames.countdown(after.generation());
            if (store.putIfAbsent(location, VERSION.encode(after))
                    || read(location).token().equals(after.token())) {
                witness.note(after.generation());
                return before.byName();
            }
        }
    }

    private Version latest() {
        long witnessed = witness.highest();
        Version latest = store.list(FOLDER, 1).stream()
                .map(found -> read(found.location()))
                .findFirst()
                .orElse(new Version(0, "", TreePMap.empty()));
        if (latest.generation() < witnessed) {
            throw new DamagedObjectException(
                    FOLDER + LogNames.countdown(witnessed),
                    "it is missing. Restore it, or give up its change by deleting " + witness.folder());
        }
        return latest;
    }

    private Version read(String location) {
        return VERSION.decode(store.get(location), location);
    }
}
