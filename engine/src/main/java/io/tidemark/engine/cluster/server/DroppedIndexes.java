package io.tidemark.engine.cluster.server;

import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.IndexPlan;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/**
 * The names that drops of indexes have meant. A table's events would forget them with its retention, which may be zero.
 *
 * <pre>catalog/@indexes/TABLE_ID/NAME/REQUEST   a drop meant the index that this request made, or found "none"</pre>
 */
public record DroppedIndexes(ObjectStore store, TableState table) {
    /** Call it before the drop. */
    public void note(String name) {
        if (Names.valid(name)) {
            store.putIfAbsent(noteOfPresent(name), new byte[0]);
        }
    }

    /** Whether a drop has meant this name before it had its present index, if any. */
    public boolean hadEarlierDrop(String name) {
        return isAmongEvents(name) || notesOf(name).stream().anyMatch(note -> !note.equals(noteOfPresent(name)));
    }

    public boolean hadIndexOf(String name, String request) {
        return notesOf(name).contains(folder() + name + "/" + request);
    }

    void forget() {
        List<String> notes = list(folder());
        if (!notes.isEmpty()) {
            store.delete(notes);
        }
    }

    /** Servers of earlier releases leave no notes. */
    private boolean isAmongEvents(String name) {
        return table.history().values().stream()
                .anyMatch(event ->
                        event.kind() == Event.Kind.DROP_INDEX && event.detail().equals(name));
    }

    private String noteOfPresent(String name) {
        return folder() + name + "/"
                + table.findIndex(name)
                        .map(Index::plan)
                        .map(IndexPlan::requestId)
                        .orElse("none");
    }

    private List<String> notesOf(String name) {
        return Names.valid(name) ? list(folder() + name + "/") : List.of();
    }

    private List<String> list(String folder) {
        return store.list(folder, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }

    private String folder() {
        return "catalog/@indexes/" + table.id() + "/";
    }
}
