package io.tidemark.engine.cluster.server;

import io.tidemark.engine.command.Alteration;
import io.tidemark.engine.command.Command;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the first copy found of each alteration that does not say what its sender has seen. That stands in for
 * {@code Tidemark-First-Seen}. The notes go by the table's name, since a copy may outlast its table.
 *
 * <pre>
 * catalog/@bare/NAME/DIGEST = SUBJECT:INSTANT
 * catalog/@bare/NAME/DIGEST.obeyed
 * </pre>
 */
public record BareRequests(ObjectStore store, Timeline timeline, TableState table) {
    private static final String OBEYED = ".obeyed";

    /**
     * Whether an equal request came before, and this one would reach another table or index than that did, or undo a later change.
     *
     * @param request has the same text in every copy
     * @param indexId of the index that it has reached, or 0
     */
    public boolean mayBeLateCopy(List<?> request, long indexId, Command command) {
        String note = noteOf(request);
        return !store.putIfAbsent(note, sight(indexId).getBytes(StandardCharsets.UTF_8))
                && !undoesNothingSince(new String(store.get(note), StandardCharsets.UTF_8), indexId, command);
    }

    /**
     * Whether no copy has been {@linkplain #noteObeyed obeyed}, and only a trim of the log puts this one in doubt. Its client is
     * then still trying.
     */
    public boolean isUnansweredRepeat(List<?> request, long indexId, Command command) {
        return store.stat(noteOf(request) + OBEYED).isEmpty()
                && firstSightOf(request)
                        .flatMap(sight -> instantIn(sight, indexId))
                        .filter(first -> !logShowsWhatItWouldUndo(command, first))
                        .isPresent();
    }

    /** Call it before the client hears that its setting has been made. */
    public void noteObeyed(List<?> request) {
        store.putIfAbsent(noteOf(request) + OBEYED, new byte[0]);
    }

    private boolean logShowsWhatItWouldUndo(Command command, long afterInstant) {
        return command instanceof Alteration change
                && change.wouldUndo(timeline.known().state())
                        .filter(undone -> timeline.stillShows(undone, afterInstant))
                        .isPresent();
    }

    /** For a request that may be repeated in this table, but not in the next of its name. */
    public void note(List<?> request) {
        store.putIfAbsent(noteOf(request), sight(0).getBytes(StandardCharsets.UTF_8));
    }

    /** Writes nothing. */
    public boolean wasMeantForAnEarlierTable(List<?> request) {
        return firstSightOf(request)
                .filter(sight -> !sight.startsWith(subject(0)))
                .isPresent();
    }

    private Optional<String> firstSightOf(List<?> request) {
        String note = noteOf(request);
        return store.stat(note).map(_ -> new String(store.get(note), StandardCharsets.UTF_8));
    }

    private String noteOf(List<?> request) {
        return "catalog/@bare/" + table.name() + "/"
                + UUID.nameUUIDFromBytes(request.toString().getBytes(StandardCharsets.UTF_8));
    }

    /** Names the subject and the present instant. */
    public String sight(long indexId) {
        return subject(indexId) + table.instant();
    }

    public boolean undoesNothingSince(String sight, long indexId, Command command) {
        return instantIn(sight, indexId)
                .filter(first -> !(command instanceof Alteration change && change.wouldUndoAnyAfter(first, timeline)))
                .isPresent();
    }

    private Optional<Long> instantIn(String sight, long indexId) {
        Matcher same = Pattern.compile(Pattern.quote(subject(indexId)) + "([0-9]{1,18})")
                .matcher(sight);
        return same.matches() ? Optional.of(Long.parseLong(same.group(1))) : Optional.empty();
    }

    private String subject(long indexId) {
        return table.id() + "." + indexId + ":";
    }
}
