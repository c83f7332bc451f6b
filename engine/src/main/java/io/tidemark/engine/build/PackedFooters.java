package io.tidemark.engine.build;

import io.tidemark.engine.job.Term;
import io.tidemark.format.parquet.FooterPacks;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Which {@link FooterPacks} have the footers of which files, as far as their names tell. */
final class PackedFooters {
    private final Map<String, FooterPacks.Listed> unplaced;
    private final NavigableMap<Long, FooterPacks.Listed> byFirstId = new TreeMap<>();

    PackedFooters(Term term) {
        unplaced = FooterPacks.list(term.node().store(), term.state().id());
    }

    /** The files of a take-in get their ids in its order, so a pack's are those that follow its first. */
    void place(DataFile file) {
        if (!unplaced.isEmpty()
                && unplaced.remove(FooterPacks.identityOf(file.source())) instanceof FooterPacks.Listed pack) {
            byFirstId.put(file.id(), pack);
        }
    }

    List<String> of(long fromId, long toId) {
        return byFirstId
                .subMap(Objects.requireNonNullElse(byFirstId.floorKey(fromId), fromId), toId)
                .entrySet()
                .stream()
                .filter(pack -> pack.getKey() + pack.getValue().files() > fromId)
                .map(pack -> pack.getValue().location())
                .toList();
    }
}
