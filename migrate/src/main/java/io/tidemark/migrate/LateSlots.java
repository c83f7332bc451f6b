package io.tidemark.migrate;

import io.tidemark.core.Envelope;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.Unerased;
import io.tidemark.engine.job.Term;
import io.tidemark.store.Locations;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Before level 7 checkpoints have no key, nor do slots before level 6. Such a put that the network holds up can land after a purge,
 * with erased values in it. Nothing shows whether one is on its way, so a purge names the log until the store is seen to refuse a
 * request of that time. Only the store's clock counts. A folder's puts are unfinished writes, which a purge sees.
 */
record LateSlots(Storage node, TableState table) {
    static final int KEYED_LEVEL = 7;

    /** For the puts that follow the note, and for clocks that were ahead of the store's. */
    private static final Duration LAST_SIGNATURE = Duration.ofMinutes(45);

    /** As on S3. */
    private static final Duration USUAL_LIFE_OF_A_SIGNATURE = Duration.ofMinutes(15);

    /** Nodes of 0.6.0 go by this. */
    static void noteTheEndOfNumbers(Term term) {
        if (new LateSlots(term.node(), term.state()).areOnS3()) {
            term.record(TableAltered.noting(
                    HeaderNote.NUMBERED_UNTIL, term.scheduler().nowMillis()));
        }
    }

    /** The note's own time is what it says, so each try at the rise writes it again. */
    void noteTheEnd() {
        if (areOnS3()) {
            node.store().put(note(), new Envelope("TMUK", 1).seal(new byte[] {0}));
        }
    }

    Stream<Unerased.Holder> untilRefused() {
        return (areOnS3() ? advice() : Optional.<String>empty())
                        .map(advice -> new Unerased.Holder(
                                log(),
                                Unerased.Reason.LOG,
                                0,
                                "a write from before feature level " + KEYED_LEVEL
                                        + " may still be on its way to the log: " + advice))
                        .stream();
    }

    private Optional<String> advice() {
        if (table.header().level() < KEYED_LEVEL) {
            return Optional.of("upgrade every node, and purge again an hour later");
        }
        if (!(node.store().modifiedAt(note()).orElse(null) instanceof Instant noted)) {
            return Optional.empty();
        }
        Instant signed = noted.plus(LAST_SIGNATURE);
        if (node.store().refusesRequestsFrom(signed, note())) {
            node.store().delete(List.of(note()));
            return Optional.empty();
        }
        return Optional.of("purge again after " + signed.plus(USUAL_LIFE_OF_A_SIGNATURE)
                + ". If this is still named then, the store takes old requests: restart any proxy before it, and delete "
                + node.store().uriOf(note()));
    }

    private boolean areOnS3() {
        return Locations.isS3Uri(log());
    }

    private String log() {
        return node.store().uriOf(TableLog.folderOf(table.id()));
    }

    private String note() {
        return TableLog.folderOf(table.id()) + "unkeyed";
    }
}
