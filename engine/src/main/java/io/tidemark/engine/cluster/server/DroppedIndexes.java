package io.tidemark.engine.cluster.server;

import io.tidemark.timeline.catalog.Catalog;
import io.tidemark.timeline.catalog.NameChange;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.IndexPlan;
import io.tidemark.timeline.state.Names;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** The names that drops of indexes have meant, each with the request that made the index, or with "none". */
public record DroppedIndexes(Catalog catalog, TableState table) {
    /** Call it before the drop. */
    public void note(String name) {
        if (Names.valid(name)) {
            catalog.record(new NameChange.IndexDropMeant(table.name(), table.id(), noteOfPresent(name)));
        }
    }

    /** Whether a drop has meant this name before it had its present index, if any. */
    public boolean hadEarlierDrop(String name) {
        return isAmongEvents(name) || notesOf(name).stream().anyMatch(note -> !note.equals(noteOfPresent(name)));
    }

    public boolean hadIndexOf(String name, String request) {
        return notesOf(name).contains(name + "/" + request);
    }

    /** Servers of earlier releases leave no notes. */
    private boolean isAmongEvents(String name) {
        return table.history().values().stream()
                .anyMatch(event ->
                        event.kind() == Event.Kind.DROP_INDEX && event.detail().equals(name));
    }

    private String noteOfPresent(String name) {
        return name + "/"
                + table.findIndex(name)
                        .map(Index::plan)
                        .map(IndexPlan::requestId)
                        .orElse("none");
    }

    private List<String> notesOf(String name) {
        return catalog.stateOf(table.name()).droppedIndexes().keySet().stream()
                .filter(note -> note.startsWith(name + "/"))
                .toList();
    }
}
