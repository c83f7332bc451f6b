package io.tidemark.engine.cleanup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.ages.AgeMemory;
import io.tidemark.engine.ages.Sightings;
import io.tidemark.engine.job.RoundQueues;
import io.tidemark.engine.job.Term;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a table's {@link Sightings} up during one term, and passes them on through the store, so that a retention can be
 * longer than any process lives. A note that is lost only makes cleanup wait longer.
 *
 * <pre>ages/NAME = envelope("TMAG", 1, smile({"millis": {INSTANT: AGE}, "clientFiles": {NAME: AGE}, "staleBuilds": {ID: AGE}}))</pre>
 */
public final class InstantAges {
    private static final int PARALLEL_NOTES = 8;
    private static final Logger LOG = LoggerFactory.getLogger(InstantAges.class);
    private static final Envelope FORMAT = new Envelope("TMAG", 1);
    private static final Duration BETWEEN_NOTES = Duration.ofMinutes(1);

    /** A process that is killed again and again has written a note for at least half of each life. */
    private static final Duration FIRST_NOTE = Duration.ofSeconds(4);

    record Note(Map<Long, Long> millis, Map<String, Long> clientFiles, Map<String, Long> staleBuilds) {
        Note {
            clientFiles = Objects.requireNonNullElse(clientFiles, Map.of());
            staleBuilds = Objects.requireNonNullElse(staleBuilds, Map.of());
        }
    }

    private final Term term;
    private final ObjectStore store;
    private final AgeMemory.OfTable memory;
    private final Sightings sightings;
    private final Set<String> takenIn = ConcurrentHashMap.newKeySet();
    private final long firstInstant;
    private final AtomicBoolean noting = new AtomicBoolean();

    private volatile boolean notesRead;
    private volatile Duration nextNote = FIRST_NOTE;

    InstantAges(Term term) {
        this.term = term;
        this.store = term.node().store();
        this.memory = term.node().ages().of(term.state().id());
        this.sightings = memory.instants();
        this.firstInstant = term.state().instant();
        // A table that was restored from a backup gives out its later instants again.
        sightings.keep(0, firstInstant - 1);
        sight();
        term.changes().watch(this::sight);
    }

    /** The latest instant up to {@code wanted} that has surely been durable for so many seconds, or 0. */
    long lastOlderThan(long seconds, long wanted) {
        sight();
        return Math.min(wanted, all().instants().lastOlderThan(Duration.ofSeconds(seconds)));
    }

    /** What this process has measured, and earlier ones have passed on. */
    AgeMemory.OfTable all() {
        if (!notesRead) {
            term.lifetime().attempt("Reading the ages of table " + term.state().name(), this::readNotes);
        }
        return memory;
    }

    /** Until rounds of cleanup come often enough to pass them on. */
    void passOnEarly() {
        term.rounds(RoundQueues.Kind.CHORE)
                .repeatWhile(
                        () -> sightings.watched().compareTo(BETWEEN_NOTES.multipliedBy(2)) < 0,
                        "Noting the ages of table " + term.state().name(),
                        FIRST_NOTE,
                        this::passOnIfDue);
    }

    void passOnIfDue() {
        TableState state = term.state();
        sightings.keep(Math.min(state.horizon(), state.ledger().voidBefore()), Long.MAX_VALUE);
        // Two rounds at once would each leave a note.
        if (sightings.watched().compareTo(nextNote) >= 0 && noting.compareAndSet(false, true)) {
            term.lifetime().attempt("Noting the ages of table " + state.name(), this::replaceNotes);
            nextNote = sightings.watched().plus(Collections.min(List.of(sightings.watched(), BETWEEN_NOTES)));
            noting.set(false);
        }
    }

    private void sight() {
        sightings.add(term.state().instant(), Duration.ZERO);
    }

    private void replaceNotes() {
        // An earlier term's note may have landed since the last look.
        List<String> replaced = readNotes();
        takenIn.add(writeNote(term.node(), term.state().paths(), memory));
        replaced.forEach(takenIn::remove);
        store.delete(replaced);
    }

    /** Beside the notes that are there, which the next sequencer joins into one. */
    private static String writeNote(NodeContext node, TablePaths paths, AgeMemory.OfTable memory) {
        String location = paths.ages() + node.scheduler().uniqueName();
        Note note = new Note(
                memory.instants().agesInMillis(),
                memory.clientFiles().agesInMillis(),
                memory.staleBuilds().agesInMillis());
        node.store().put(location, FORMAT.seal(Smile.write(note)));
        return location;
    }

    /** For a process that stops, and would take with it what it has measured since each table's last note. */
    public static void passOnAll(NodeContext node, Lifetime lifetime) {
        node.scheduler()
                .map(
                        node.ages().tableIds(),
                        PARALLEL_NOTES,
                        id -> lifetime.attempt("Noting the ages of table " + id, () -> {
                            TablePaths paths = new TablePaths(id);
                            // A table that was dropped meanwhile has left an empty folder, which nobody would clean
                            // again.
                            if (!node.store().list(paths.root(), 1).isEmpty()) {
                                writeNote(node, paths, node.ages().of(id));
                            }
                        }));
    }

    private List<String> readNotes() {
        List<String> notes = Stretches.of(
                        store, term.state().paths().ages(), term.scheduler().heap())
                .flatMap(List::stream)
                .toList();
        // A second reading would bring back the names that have been forgotten since.
        notes.stream().filter(note -> !takenIn.contains(note)).forEach(this::takeIn);
        notesRead = true;
        if (notes.size() > 1) {
            nextNote = Duration.ZERO;
        }
        return notes;
    }

    /** Nothing tells how long ago a note was written, so that time does not count. */
    private void takeIn(String location) {
        try {
            ByteBuffer body = FORMAT.open(store.get(location), location);
            byte[] bytes = new byte[body.remaining()];
            body.get(bytes);
            Note note = Smile.read(bytes, Note.class);
            memory.clientFiles().add(note.clientFiles());
            memory.staleBuilds().add(note.staleBuilds());
            takenIn.add(location);
            note.millis().forEach((instant, millis) -> {
                if (instant <= firstInstant) {
                    sightings.add(instant, Duration.ofMillis(millis));
                }
            });
        } catch (DamagedObjectException unusable) {
            LOG.debug("Cleanup does without a note of ages. {}", unusable.getMessage());
        }
    }
}
