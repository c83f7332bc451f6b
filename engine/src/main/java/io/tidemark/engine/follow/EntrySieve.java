package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceFile;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.FilesByLocation;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * Goes through a snapshot's entries as they come, so that no list of them all is needed. It lets go of those that the table has
 * beyond doubt, passes the new data files on, and keeps the rest for a closer look.
 */
final class EntrySieve {
    private final TableState state;
    private final FilesByLocation held;
    private final UnaryOperator<List<LiveFiles.Entry>> beyondDoubt;
    private final Consumer<SourceFile> newFiles;
    private final Roaring64NavigableMap matched = new Roaring64NavigableMap();
    private final Roaring64NavigableMap kept = new Roaring64NavigableMap();
    private final List<SourceFile> rest = new ArrayList<>();

    /**
     * @param beyondDoubt chooses among files that the snapshot lists just as the table has them
     */
    EntrySieve(TableState state, UnaryOperator<List<LiveFiles.Entry>> beyondDoubt, Consumer<SourceFile> newFiles) {
        this.state = state;
        this.held = new FilesByLocation(state.files(), FileQuery.without(FileTrait.REMOVED));
        this.beyondDoubt = beyondDoubt;
        this.newFiles = newFiles;
    }

    void add(List<SourceFile> entries) {
        Map<LiveFiles.Entry, SourceFile> same = new LinkedHashMap<>();
        for (SourceFile file : entries) {
            if (file.holdsRows()) {
                match(file).ifPresentOrElse(entry -> same.put(entry, file), () -> newFiles.accept(file));
            } else {
                rest.add(file);
            }
        }
        for (LiveFiles.Entry entry : beyondDoubt.apply(List.copyOf(same.keySet()))) {
            same.remove(entry);
            kept.addLong(entry.id());
        }
        rest.addAll(same.values());
    }

    List<SourceFile> restOfSnapshot() {
        return rest;
    }

    Stream<LiveFiles.Entry> restOfTable() {
        return LiveFiles.of(state).matching(FileQuery.withId(id -> !kept.contains(id)));
    }

    long filesInRestOfTable() {
        return state.files().live().files() - kept.getLongCardinality();
    }

    /** A snapshot may list a file twice, so each of the table's stands for one entry. */
    private Optional<LiveFiles.Entry> match(SourceFile file) {
        Optional<Long> id = held.at(file.location())
                .map(DataFile::id)
                .filter(one -> !matched.contains(one) && file.provenance().equals(state.provenanceOf(one)))
                .findFirst();
        id.ifPresent(matched::addLong);
        return id.map(one -> new LiveFiles.Entry(one, file.location(), file.provenance()));
    }
}
