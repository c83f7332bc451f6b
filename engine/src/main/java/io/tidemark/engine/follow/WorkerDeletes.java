package io.tidemark.engine.follow;

import io.tidemark.engine.job.Job;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Has workers prepare the deletes of one step that is not plain, for the same kind of record. Its equality deletes go to the tail,
 * unless a row may live again: only a read of the files' keys tells that, and then it finds the dead rows too.
 */
record WorkerDeletes(Workers workers, DeleteSearch search) {
    /** Empty if the round has only what changed, and a row may live again. */
    Optional<SnapshotsFollowed> change(TailKeys keys) {
        Round round = search.round();
        if (search.isNeedless()) {
            return Optional.of(round.change(_ -> List.of(), null));
        }
        Job job = keys.pin().job();
        boolean scans = search.compares() || round.freesAFile(round.deletions(), search.rule());
        Set<SourceFile> forTail = new LinkedHashSet<>(scans ? List.of() : forTail(round));
        keys.begin(search.layout(), List.copyOf(forTail));
        return find(
                        job,
                        round.deletions().stream()
                                .filter(deletion -> scans || deletion.file().deletesByPosition())
                                .toList())
                .map(deletes -> {
                    Map<SourceFile, List<StoredKeys>> stored = keys.await();
                    stored.keySet().retainAll(forTail);
                    return round.change(deletion -> stored.getOrDefault(deletion.file(), List.of()), deletes);
                });
    }

    private List<SourceFile> forTail(Round round) {
        return round.deletions().stream()
                .filter(deletion -> deletion.file().deletesByEquality())
                .filter(deletion -> switch (deletion.role()) {
                    case ADDED -> true;
                    case STANDING ->
                        round.reachedBy(List.of(deletion), search.rule())
                                .findAny()
                                .isPresent();
                    case REMOVED -> false;
                })
                .map(Deletion::file)
                .toList();
    }

    private Optional<SnapshotsFollowed.Deletes> find(Job job, List<Deletion> deletions) {
        Round round = search.round();
        TableState state = job.snapshot();
        boolean whole = search.complete() || round.bringsWholeVectors();
        List<DeleteSearch.Share> shares = search.divide(deletions, state);
        List<SearchDeletes> tasks = shares.stream()
                .map(share -> new SearchDeletes(
                        search.layout(),
                        share.deletions(),
                        share.targets(),
                        search.compares(),
                        search.compares() ? KnownDeletes.of(state, share.files(), state.instant()) : null,
                        state.instant(),
                        job.output()))
                .toList();
        List<DeleteLogShard> shards = new ArrayList<>();
        Map<Long, VectorRef> vectors = new TreeMap<>();
        Map<Long, Integer> vectorRows = new TreeMap<>();
        for (SearchDeletes.Found found : workers.runAll(tasks, search.areSmall(shares))) {
            if (!whole && !found.revived().isEmpty()) {
                return Optional.empty();
            }
            Map<Long, Long> renewed = new HashMap<>();
            found.revived().forEach(id -> renewed.put(id, round.renew(id)));
            found.vectors().forEach((id, vector) -> vectors.put(renewed.getOrDefault(id, id), vector));
            shards.addAll(found.shards());
            vectorRows.putAll(whole ? found.deadRows() : Map.of());
        }
        return Optional.of(new SnapshotsFollowed.Deletes(job.pin(), shards, vectors, vectorRows));
    }
}
