package io.tidemark.engine.follow;

import io.tidemark.engine.job.Term;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.change.PathsSpelled;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.FilesByLocation;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Gives the files of a table from an earlier release the spellings of their paths. No file is indexed again. */
record Spellings(Term term, Reconciler reconciler) {
    /** Once for each table, which is new or has reached the current snapshot.  */
    void learn(SourceHead head) {
        learn(head, head.current());
    }

    private void learn(SourceHead head, SourceSnapshot snapshot) {
        Map<SourceFile.Key, Deque<Long>> ids = new HashMap<>();
        LiveFiles.of(term.state())
                .matching(FileQuery.ANY)
                .forEach(entry -> ids.computeIfAbsent(entry.key(), _ -> new ArrayDeque<>(1))
                        .add(entry.id()));
        Map<Long, Long> spellings = new TreeMap<>();
        List<SourceFile> entries = new ArrayList<>();
        if (!ids.isEmpty()) {
            reconciler.entriesOf(snapshot, head.layout(true)).reader().accept(entries::addAll);
        }
        for (SourceFile file : entries) {
            Provenance provenance = file.provenance();
            if (ids.get(new SourceFile.Key(file.location(), null, provenance.withSpelling(0)))
                            instanceof Deque<Long> same
                    && same.poll() instanceof Long id
                    && provenance.spelling() != 0) {
                spellings.put(id, provenance.spelling());
            }
        }
        term.record(new PathsSpelled(spellings, null));
    }

    /** Takes on the exact head's spelling of the files that this snapshot has.  */
    void respell(SourceHead inexact, SourceHead exact, SourceSnapshot snapshot) {
        if (!Objects.requireNonNull(term.state().following()).spelled()) {
            learn(inexact, snapshot);
        }
        TableState state = term.state();
        FilesByLocation held = new FilesByLocation(state.files(), FileQuery.without(FileTrait.REMOVED));
        Map<Long, Long> spellings = new TreeMap<>();
        reconciler.entriesOf(snapshot, exact.layoutFor(term.state())).reader().accept(entries -> {
            for (SourceFile file : entries) {
                long earlier = exact.inexactSpellingOf(file);
                if (file.holdsRows() && file.provenance().spelling() != earlier) {
                    held.at(file.location())
                            .map(DataFile::id)
                            .filter(id -> !spellings.containsKey(id)
                                    && file.provenance().withSpelling(earlier).equals(state.provenanceOf(id)))
                            .findFirst()
                            .ifPresent(id -> spellings.put(id, file.provenance().spelling()));
                }
            }
            state.requireListable(spellings.size());
        });
        term.record(new PathsSpelled(spellings, exact.memory()));
    }
}
