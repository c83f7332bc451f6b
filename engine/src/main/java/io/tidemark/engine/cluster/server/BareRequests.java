package io.tidemark.engine.cluster.server;

import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * Which table and index the first copy reached, for the requests that may come with no {@code Tidemark-Seen}. The notes go by the
 * table's name, since a copy may outlast its table.
 *
 * <pre>
 * catalog/@bare/NAME/DIGEST = SUBJECT:INSTANT
 * </pre>
 */
public record BareRequests(ObjectStore store, TableState table) {
    /**
     * Whether an equal request came before, and this one would reach another table or index than that did.
     *
     * @param request has the same text in every copy
     * @param indexId of the index that it has reached, or 0
     */
    public boolean mayBeLateCopy(List<?> request, long indexId) {
        String note = noteOf(request);
        return !store.putIfAbsent(note, sight(indexId))
                && !new String(store.get(note), StandardCharsets.UTF_8).startsWith(subject(indexId));
    }

    /** For a request that may be repeated in this table, but not in the next of its name. */
    public void note(List<?> request) {
        store.putIfAbsent(noteOf(request), sight(0));
    }

    /** Writes nothing. */
    public boolean wasMeantForAnEarlierTable(List<?> request) {
        String note = noteOf(request);
        return store.stat(note).isPresent()
                && !new String(store.get(note), StandardCharsets.UTF_8).startsWith(subject(0));
    }

    private String noteOf(List<?> request) {
        return "catalog/@bare/" + table.name() + "/"
                + UUID.nameUUIDFromBytes(request.toString().getBytes(StandardCharsets.UTF_8));
    }

    private byte[] sight(long indexId) {
        return (subject(indexId) + table.instant()).getBytes(StandardCharsets.UTF_8);
    }

    private String subject(long indexId) {
        return table.id() + "." + indexId + ":";
    }
}
