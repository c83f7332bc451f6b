package io.tidemark.engine.cluster.identity;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Empty objects with random names, which a node writes for another to look for. A copy of a store has the same id, and all
 * that the store held when it was made, so only an object of the last moments tells the two apart.
 */
public final class Proofs implements AutoCloseable {
    /** Beside the logs, where a node must be able to write in order to start. */
    static final String FOLDER = "probe/peers/";

    /** So that a thousand workers that join at once cost a server a few puts. */
    private static final Duration SHOWN_FOR = Duration.ofSeconds(2);

    private static final Duration KEPT_FOR = Duration.ofSeconds(15);

    private static final Duration LONGEST_CLOSE = Duration.ofSeconds(1);

    /** Longer than a poll, and short enough for a worker to turn down a bid for a store in its server's place. */
    private static final Duration SERVER_SILENCE = Duration.ofMillis(2500);

    private record Proof(String name, long writtenNanos) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final Lifetime lifetime;
    private final Set<String> kept = ConcurrentHashMap.newKeySet();
    private final Vouchers vouchers;
    private volatile @Nullable Proof latest;

    public Proofs(ObjectStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
        this.lifetime = new Lifetime(scheduler);
        this.vouchers = new Vouchers(scheduler);
    }

    /** For a worker, which calls only servers. */
    public boolean hasAServer() {
        return vouchers.anyHonouredWithin(SERVER_SILENCE);
    }

    /** What these proofs have earned. */
    Vouchers vouchers() {
        return vouchers;
    }

    String recent() {
        Proof proof = latest;
        if (proof == null || scheduler.since(proof.writtenNanos()).compareTo(SHOWN_FOR) > 0) {
            proof = new Proof(writeNew(), scheduler.nanoTime());
            latest = proof;
        }
        return proof.name();
    }

    private String writeNew() {
        String name = scheduler.uniqueName();
        store.put(FOLDER + name, new Envelope("TMPF", 1).seal(new byte[0]));
        kept.add(name);
        scheduler.after(KEPT_FOR, () -> remove(List.of(name)));
        return name;
    }

    boolean has(String name) {
        if (!name.matches("[0-9a-f]{32}")) {
            throw ErrorCode.INVALID.error("Invalid name of a proof");
        }
        return store.stat(FOLDER + name).isPresent();
    }

    @Override
    public void close() {
        lifetime.end();
        scheduler.awaitDone(scheduler.start(() -> remove(kept.stream().sorted().toList())), LONGEST_CLOSE);
    }

    /** One that is left behind proves nothing, since nobody shows it again. */
    private void remove(List<String> names) {
        List<String> locations =
                names.stream().filter(kept::remove).map(name -> FOLDER + name).toList();
        if (!locations.isEmpty()) {
            lifetime.attempt("Removing a proof", () -> store.delete(locations));
        }
    }
}
