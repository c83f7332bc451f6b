package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.SequencerClock;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.LostTime;
import io.tidemark.timeline.state.PassedTime;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Finds the instant that a time stands for, once no later commit can be stamped with that time. */
final class TimeTravel {
    /** A client that asks for its own "now" may be this far ahead. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

    private final Server server;
    private final Scheduler scheduler;

    TimeTravel(Server server, Scheduler scheduler) {
        this.server = server;
        this.scheduler = scheduler;
    }

    /** @param table as it was when the request had arrived */
    long instantAt(TableState table, Instant moment) {
        long millis = TimeUnit.MILLISECONDS.convert(Duration.between(Instant.EPOCH, moment));
        OptionalLong found;
        if (table.following() != null) {
            awaitPast(moment, millis);
            if (!PassedTime.includes(table, millis)) {
                // What the source has committed by now keeps its own time.
                server.source(table).catchUp();
                if (!PassedTime.includes(server.reader(table).source().fresh(), millis)) {
                    table = awaitSequencerPast(table, moment, millis);
                }
            }
            found = server.source(table).history().instantAt(millis);
        } else {
            if (!PassedTime.includes(table, millis)) {
                table = awaitSequencerPast(table, moment, millis);
            }
            requireNotLost(table, millis);
            found = table.instantAt(millis);
        }
        if (found.isEmpty()) {
            throw ErrorCode.EXPIRED.error(
                    "Table '" + table.name() + "' retains no instant from " + moment + " or before");
        }
        // No rows change between one event and the next, so the oldest instant stands in for the last event before it.
        return Math.max(found.getAsLong(), table.horizon());
    }

    /** A followed table's times are its source's, whose clocks cannot be asked. */
    private void awaitPast(Instant moment, long millis) {
        long now = scheduler.nowMillis();
        if (millis > now + LONGEST_WAIT.toMillis()) {
            throw inTheFuture(moment, now);
        }
        if (millis >= now) {
            scheduler.sleep(Duration.ofMillis(millis - now + 1));
        }
    }

    /** The sequencer stamps each batch by its own clock, and before the put. A resting table is woken to get one. */
    private TableState awaitSequencerPast(TableState first, Instant moment, long millis) {
        TableSource source = server.reader(first).source();
        Duration patience = LONGEST_WAIT;
        while (true) {

            long ownMillis = scheduler.nowMillis();
            long now = SequencerClock.millisIn(server.execute(first, SequencerClock.question(millis)));
            TableState table = source.fresh();
            Event last = lastEventOf(table);

            if (millis < now || PassedTime.includes(table, millis)) {
                return table;
            }
            if (millis - now > patience.toMillis()) {
                throw millis > Math.max(ownMillis, last.timeMillis())
                        ? inTheFuture(moment, now)
                        : ErrorCode.UNAVAILABLE.error(
                                "Table '" + table.name() + "' can still get commits with the time " + moment
                                        + ", since the clock of its sequencer shows only " + Instant.ofEpochMilli(now)
                                        + ". Try again later, or read by instant, and check the servers' clocks.");
            }
            Duration pause = Duration.ofMillis(millis - now + 1);
            scheduler.backOff(pause);
            patience = patience.minus(pause);
        }
    }

    private void requireNotLost(TableState table, long millis) {
        for (LostTime lost : LostTime.in(table, server.restarts())) {
            if (lost.includes(millis)) {
                throw ErrorCode.EXPIRED.error("Table '" + table.name()
                        + "' had stopped or was restored, and cannot tell which rows it had from "
                        + Instant.ofEpochMilli(lost.fromMillis()) + " until " + Instant.ofEpochMilli(lost.toMillis())
                        + ". Read it by an instant of its timeline.");
            }
        }
    }

    private static Event lastEventOf(TableState table) {
        if (table.history().isEmpty()) {
            throw ErrorCode.EXPIRED.error("Table '" + table.name() + "' retains no instant with a time");
        }
        return table.history().lastEntry().getValue();
    }

    private static TidemarkException inTheFuture(Instant moment, long nowMillis) {
        return ErrorCode.INVALID.error("Invalid at_time " + moment + ": it is in the future, as the time is "
                + Instant.ofEpochMilli(nowMillis) + ". Leave it out to read the latest instant.");
    }
}
