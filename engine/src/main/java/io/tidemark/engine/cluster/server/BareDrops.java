package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.Predicate;

/**
 * Drops by a client that neither says what it has seen nor returns cookies. Soon after a name is used again, one may be a late
 * copy of the drop that freed it.
 *
 * <pre>catalog/@bare/NAME = ID:MILLIS   such a client made this table, and was last asked to repeat its drop at that time</pre>
 */
public record BareDrops(Storage node) {
    private static final String FOLDER = "catalog/@bare/";
    private static final Duration LATEST_COPY = Duration.ofHours(1);
    private static final Duration LATEST_REPEAT = Duration.ofSeconds(30);

    /** A program that sends no headers cannot be asked for one, but it repeats a request after {@code unavailable}. */
    void allowRepeats(TableState table) {
        note(table, 0);
    }

    /** For a table whose name has had an earlier drop. */
    public void confirmTable(TableState table) {
        if (!happenedLately(table, event -> event.kind() == Event.Kind.CREATE)) {
            return;
        }
        String doubt = doubt("table '" + table.name() + "'", table);
        String note = noteOf(table.name());
        if (!note.startsWith(table.id() + ":")) {
            throw ErrorCode.INVALID.error(doubt + ". Nothing was changed.");
        }
        long now = node.scheduler().nowMillis();
        long asked = Long.parseLong(note.substring(note.indexOf(':') + 1));
        if (Math.abs(now - asked) > LATEST_REPEAT.toMillis()) {
            note(table, now);
            throw ErrorCode.UNAVAILABLE.error(
                    doubt + ", or repeat it within " + LATEST_REPEAT.toSeconds() + " s. Nothing was changed.");
        }
    }

    /** Also for the end of its build. */
    public void confirmIndex(TableState table, String index) {
        if (droppedLately(table, index)) {
            throw ErrorCode.INVALID.error(doubt("index '" + index + "'", table) + ". Nothing was changed.");
        }
    }

    public boolean droppedLately(TableState table, String index) {
        return happenedLately(
                table,
                event -> event.kind() == Event.Kind.DROP_INDEX && event.detail().equals(index));
    }

    private boolean happenedLately(TableState table, Predicate<Event> wanted) {
        long since = node.scheduler().nowMillis() - LATEST_COPY.toMillis();
        return table.history().descendingMap().values().stream()
                .takeWhile(event -> event.timeMillis() > since)
                .anyMatch(wanted);
    }

    private static String doubt(String subject, TableState table) {
        return "The name of " + subject + " was dropped before, so this may be a late copy of an earlier request."
                + " If it is not, read the table before each attempt and send what you saw, as in 'Tidemark-Seen: "
                + table.id() + ":" + table.instant() + "'";
    }

    private void note(TableState table, long askedMillis) {
        node.store().put(FOLDER + table.name(), (table.id() + ":" + askedMillis).getBytes(StandardCharsets.UTF_8));
    }

    private String noteOf(String name) {
        try {
            return new String(node.store().get(FOLDER + name), StandardCharsets.UTF_8);
        } catch (MissingObjectException none) {
            return "";
        }
    }
}
