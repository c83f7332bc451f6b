package io.tidemark.engine.cleanup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Term;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a table's {@link Sightings} up during one term, and passes them on through the store, so that a retention can be
 * longer than any process lives. A note that is lost only makes cleanup wait longer.
 *
 * <pre>ages/NAME = envelope("TMAG", 1, smile({"millis": {INSTANT: AGE}}))</pre>
 */
final class InstantAges {
    private static final Logger LOG = LoggerFactory.getLogger(InstantAges.class);
    private static final Envelope FORMAT = new Envelope("TMAG", 1);
    private static final Duration BETWEEN_NOTES = Duration.ofMinutes(1);

    record Note(Map<Long, Long> millis) {}

    private final Term term;
    private final ObjectStore store;
    private final Sightings sightings;
    private final long firstInstant;
    private final AtomicBoolean noting = new AtomicBoolean();

    private volatile boolean notesRead;
    private volatile Duration nextNote = BETWEEN_NOTES;

    InstantAges(Term term) {
        this.term = term;
        this.store = term.node().store();
        this.sightings = term.node().ages().of(term.state().id()).instants();
        this.firstInstant = term.state().instant();
        // A table that was restored from a backup gives out its later instants again.
        sightings.keep(0, firstInstant - 1);
        sight();
        term.changes().watch(this::sight);
    }

    /** The latest instant up to {@code wanted} that has surely been durable for so many seconds, or 0. */
    long lastOlderThan(long seconds, long wanted) {
        sight();
        if (!notesRead) {
            term.lifetime().attempt("Reading the ages of table " + term.state().name(), this::readNotes);
        }
        return Math.min(wanted, sightings.lastOlderThan(Duration.ofSeconds(seconds)));
    }

    void passOnIfDue() {
        TableState state = term.state();
        sightings.keep(Math.min(state.horizon(), state.ledger().voidBefore()), Long.MAX_VALUE);
        // Two rounds at once would each leave a note.
        if (sightings.watched().compareTo(nextNote) >= 0 && noting.compareAndSet(false, true)) {
            term.lifetime().attempt("Noting the ages of table " + state.name(), this::replaceNotes);
            nextNote = sightings.watched().plus(BETWEEN_NOTES);
            noting.set(false);
        }
    }

    private void sight() {
        sightings.add(term.state().instant(), Duration.ZERO);
    }

    private void replaceNotes() {
        // An earlier term's note may have landed since the last look.
        List<String> replaced = readNotes();
        writeNote(term.node(), term.state().paths(), sightings);
        store.delete(replaced);
    }

    /** Beside the notes that are there, which the next sequencer joins into one. */
    static void writeNote(NodeContext node, TablePaths paths, Sightings sightings) {
        node.store()
                .put(
                        paths.ages() + node.scheduler().uniqueName(),
                        FORMAT.seal(Smile.write(new Note(sightings.agesInMillis()))));
    }

    private List<String> readNotes() {
        List<String> notes = store.list(term.state().paths().ages(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
        notes.forEach(this::takeIn);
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
            Smile.read(bytes, Note.class).millis().forEach((instant, millis) -> {
                if (instant <= firstInstant) {
                    sightings.add(instant, Duration.ofMillis(millis));
                }
            });
        } catch (DamagedObjectException unusable) {
            LOG.debug("Cleanup does without a note of ages. {}", unusable.getMessage());
        }
    }
}
