package io.tidemark.engine.cluster.server;

import io.tidemark.timeline.catalog.Catalog;
import io.tidemark.timeline.catalog.NameChange;
import io.tidemark.timeline.catalog.NameState;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/** Which table and index the first copy reached, for the requests that may come with no {@code Tidemark-Seen}. */
public record BareRequests(Catalog catalog, TableState table) {
    /**
     * Whether an equal request came before, and this one would reach another table or index than that did.
     *
     * @param request has the same text in every copy
     * @param indexId of the index that it has reached, or 0
     */
    public boolean mayBeLateCopy(List<?> request, long indexId) {
        NameChange seen = new NameChange.BareRequestSeen(table.name(), digestOf(request), subject(indexId));
        return reachedAnother(catalog.record(seen), request, indexId);
    }

    /** For a request that may be repeated in this table, but not in the next of its name. */
    public void note(List<?> request) {
        catalog.record(new NameChange.BareRequestSeen(table.name(), digestOf(request), subject(0)));
    }

    /** Writes nothing. */
    public boolean wasMeantForAnEarlierTable(List<?> request) {
        return reachedAnother(catalog.stateOf(table.name()), request, 0);
    }

    private boolean reachedAnother(NameState name, List<?> request, long indexId) {
        return name.bare().get(digestOf(request)) instanceof String first && !first.equals(subject(indexId));
    }

    private static String digestOf(List<?> request) {
        return UUID.nameUUIDFromBytes(request.toString().getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    private String subject(long indexId) {
        return table.id() + "." + indexId;
    }
}
