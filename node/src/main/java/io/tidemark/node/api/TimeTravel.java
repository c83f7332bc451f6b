package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Finds the instant that a time stands for, once no later commit can be stamped with that time. */
record TimeTravel(Server server, Scheduler scheduler) {
    /** A client that asks for its own "now" may be this far ahead. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

    long instantAt(String name, Instant moment) {
        long millis = TimeUnit.MILLISECONDS.convert(Duration.between(Instant.EPOCH, moment));
        TableState table = server.table(name);
        OptionalLong found;
        if (table.following() != null) {
            awaitPast(moment, millis);
            found = server.source(table).instantAt(millis);
        } else {
            // The times of events never go back.
            if (table.history().isEmpty()
                    || table.history().lastEntry().getValue().timeMillis() <= millis) {
                awaitPast(moment, millis);
                table = afterWriteInFlight(name);
            }
            found = table.instantAt(millis);
        }
        if (found.isEmpty()) {
            throw ErrorCode.EXPIRED.error("Table '" + name + "' retains no instant from " + moment + " or before");
        }
        // No rows change between one event and the next, so the oldest instant stands in for the last event before it.
        return Math.max(found.getAsLong(), table.horizon());
    }

    private void awaitPast(Instant moment, long millis) {
        long now = scheduler.nowMillis();
        if (millis > now + LONGEST_WAIT.toMillis()) {
            throw ErrorCode.INVALID.error(
                    "Invalid at_time " + moment + ": it is in the future, as this server's time is "
                            + Instant.ofEpochMilli(now) + ". Leave it out to read the latest instant.");
        }
        if (millis >= now) {
            scheduler.sleep(Duration.ofMillis(millis - now + 1));
        }
    }

    /** A batch is stamped before its put. A table with no sequencer takes no commit until a fence has landed. */
    private TableState afterWriteInFlight(String name) {
        TableState table = server.table(name);
        if (table.leader().url().isEmpty()) {
            return table;
        }
        server.execute(table, FollowCommand.AWAIT_WRITES);
        return server.table(name);
    }
}
