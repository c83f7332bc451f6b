package io.tidemark.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Json;
import io.tidemark.client.http.RepeatFailedException;
import io.tidemark.client.http.Servers;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.text.MediaType;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A handle on an index, by name. */
public final class Index {
    private static final int PROGRESS_MILLIS = 500;
    private static final Duration FIRST_POLL = Duration.ofMillis(10);
    private static final Duration LAST_POLL = Duration.ofMillis(200);

    private final Table table;
    private final Servers servers;
    private final Scheduler scheduler;
    private final String path;

    Index(Table table, Servers servers, Scheduler scheduler, String path) {
        this.table = table;
        this.servers = servers;
        this.scheduler = scheduler;
        this.path = path;
    }

    public IndexStatus status() {
        return Json.as(IndexStatus.class, servers.json(Call.get(path)));
    }

    /** Throws {@code not_ready}, with the reason, if the build fails. */
    public IndexStatus awaitReady() {
        return awaitReady(progress -> {});
    }

    /** As {@link #awaitReady()}, and reports each status on the way. */
    public IndexStatus awaitReady(Consumer<IndexStatus> progress) {
        for (IndexStatus status = status(); ; status = nextStatus()) {
            progress.accept(status);
            if (status.state() == IndexStatus.State.READY) {
                return status;
            }
            if (status.state() == IndexStatus.State.FAILED) {
                throw ErrorCode.NOT_READY.error(
                        "The build of index '" + status.name() + "' failed: " + status.reason());
            }
        }
    }

    /** Returns the status once a ready record-key index has counted its duplicates, or when the time is up. */
    public IndexStatus awaitDuplicateKeys(Duration patience) {
        long start = scheduler.nanoTime();
        IndexStatus status = status();
        while (status.duplicateKeys() == null && scheduler.since(start).compareTo(patience) < 0) {
            pause(start);
            status = status();
        }
        return status;
    }

    /** Changes a running build's rate limit; null removes it. */
    public IndexStatus limitRate(@Nullable Long maxRowsPerSecond) {
        try {
            return alter(
                    Call.post(path + "/limit", Json.object().put("max_rows_per_second", maxRowsPerSecond)),
                    IndexSubjects.sameLimit(this, maxRowsPerSecond));
        } catch (RepeatFailedException e) {
            throw e.code() == ErrorCode.REFUSED ? Table.unknownOutcome(e) : e;
        }
    }

    /** Fails a running build. A ready index stays as it is. */
    public IndexStatus abort() {
        return alter(Call.post(path + "/abort", Json.object()), IndexSubjects.same(this));
    }

    public void drop() {
        table.drop(path, IndexSubjects.same(this));
    }

    /** Compares the index with a scan at the latest instant, while writers go on. */
    public Verification verify() {
        return verify(Json.object());
    }

    public Verification verifyAt(long instant) {
        return verify(Json.object().put("at", instant));
    }

    public Rows lookup(Match match) {
        return lookup(match, Read.latest());
    }

    /** Throws {@code not_ready} unless the index is ready, and {@code expired} for an instant past the retention. */
    public Rows lookup(Match match, Read read) {
        return table.read(read, options -> lookupCall(match, options), Rows::new);
    }

    /** As {@link #lookup}, but text that is not UTF-8 comes as {@link RawText}, and not as a string with U+FFFD. */
    public Rows lookupExactText(Match match, Read read) {
        return table.read(read, options -> lookupCall(match, options).accepting(MediaType.EXACT_JSON), Rows::new);
    }

    /** A lookup as the bytes of a file. */
    public Download download(Match match, Read read, String mediaType) {
        return table.read(read, options -> lookupCall(match, options).accepting(mediaType), Download::new);
    }

    public Count count(Match match, Read read) {
        return Json.as(
                Count.class,
                servers.json(lookupCall(match.json().put("count", true).setAll(read.json()))));
    }

    /** The server answers as soon as the build ends. Asking more often would load the store that commits use. */
    private IndexStatus nextStatus() {
        return Json.as(IndexStatus.class, servers.json(Call.get(path + "?wait_ms=" + PROGRESS_MILLIS)));
    }

    /** Polling adds about 2% to the wait. */
    private void pause(long startNanos) {
        Duration pause = FIRST_POLL.plus(scheduler.since(startNanos).dividedBy(50));
        scheduler.sleep(pause.compareTo(LAST_POLL) < 0 ? pause : LAST_POLL);
    }

    private Call lookupCall(Match match, Read read) {
        return lookupCall(match.json().setAll(read.json()));
    }

    private Call lookupCall(JsonNode body) {
        return Call.post(path + "/lookup", body).asLengthy();
    }

    private Verification verify(JsonNode body) {
        return Json.as(
                Verification.class,
                servers.json(Call.post(path + "/verify", body).asLengthy()));
    }

    private IndexStatus alter(Call call, LastSeen.Subject subject) {
        return Json.as(IndexStatus.class, table.alter(call, subject));
    }
}
