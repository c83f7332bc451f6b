package io.tidemark.migrate;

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
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A put of a numbered log that the network holds up can land after a purge, with erased values in it. Nothing shows whether one is on
 * its way, so a purge names the log until S3 would refuse the last of them. A folder's puts are unfinished writes, which it sees.
 */
record LateSlots(Storage node, TableState table) {
    /** S3 takes a request for 15 minutes after it was signed. The rest is for clocks, which it lets be wrong by as much. */
    private static final Duration LIFE_OF_A_PUT = Duration.ofHours(1);

    static void noteTheEnd(Term term) {
        if (new LateSlots(term.node(), term.state()).areOnS3()) {
            term.record(TableAltered.noting(
                    HeaderNote.NUMBERED_UNTIL, term.scheduler().nowMillis()));
        }
    }

    Stream<Unerased.Holder> untilRefused() {
        return advice()
                .filter(_ -> areOnS3())
                .map(advice -> new Unerased.Holder(
                        log(),
                        Unerased.Reason.LOG,
                        0,
                        "a write from before feature level " + AllMigrations.SEARCHED_LEVEL
                                + " may still be on its way to the log: " + advice))
                .stream();
    }

    private Optional<String> advice() {
        if (table.header().level() < AllMigrations.SEARCHED_LEVEL) {
            return Optional.of("upgrade every node, and purge again an hour later");
        }
        return HeaderNote.NUMBERED_UNTIL
                .in(table.header())
                .map(until -> Instant.ofEpochMilli(until).plus(LIFE_OF_A_PUT))
                .filter(refused -> node.scheduler().nowMillis() < refused.toEpochMilli())
                .map(refused -> "purge again after " + refused);
    }

    private boolean areOnS3() {
        return Locations.isS3Uri(log());
    }

    private String log() {
        return node.store().uriOf(TableLog.folderOf(table.id()));
    }
}
