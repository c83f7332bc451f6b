package io.tidemark.engine.repair;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.job.Effort;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.job.Job;
import io.tidemark.engine.job.NamedObjects;
import io.tidemark.engine.job.Term;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.DeletesMerged;
import io.tidemark.timeline.change.KeysMoved;
import io.tidemark.timeline.change.VectorsGrown;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.VectorRef;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Gives a new name to what records deletes, if its two copies share a store though another is well. A name decides its store,
 * so that happens to the objects of a release with no twins, and to those written while the other stores were away.
 *
 * @param inPlaceOfFolding runs work with the right to write vectors and to replace runs of the delete log
 */
public record CrowdedTwins(Term term, Consumer<Consumer<Job>> inPlaceOfFolding) {

    private static final int OBJECTS_PER_STEP = 256;
    private static final int PARALLEL_OBJECTS = 8;

    /**
     * Returns whether there were any. The background passes over uploaded keys, which soon leave the tail by themselves, since
     * moving them has every reader load it again.
     */
    public boolean separate(Effort effort) {
        if (!term.node().store().health().hasChoice()) {
            return false;
        }
        TableState state = term.state();
        boolean all = effort != Effort.BACKGROUND;
        List<String> crowded = NamedObjects.twinned(state)
                .distinct()
                .filter(location -> (all || !location.startsWith(state.paths().uploads())) && isCrowded(location, all))
                .limit(all ? Long.MAX_VALUE : OBJECTS_PER_STEP)
                .toList();
        Groups.ofSize(crowded, OBJECTS_PER_STEP).forEach(this::move);
        return !crowded.isEmpty();
    }

    /** The background can wait until a slow store is quick again, but whoever asked takes the reply for the end. */
    private boolean isCrowded(String location, boolean requested) {
        StoreHealth stores = term.node().store().health();
        return requested
                ? stores.crowdsWithoutNeed(location, Twins.of(location))
                : stores.crowds(location, Twins.of(location));
    }

    private void move(List<String> objects) {
        inPlaceOfFolding.accept(job -> {
            TableState state = job.snapshot();
            Map<String, ReadLiveness> reads =
                    new LivenessObjects(state).reads(FileQuery.withVectorIn(Set.copyOf(objects)));
            reads.keySet().retainAll(objects);
            Map<String, String> newNames = new TreeMap<>();
            term.scheduler()
                    .map(
                            List.copyOf(reads.entrySet()),
                            PARALLEL_OBJECTS,
                            old -> copy(job, old.getKey(), old.getValue()).map(name -> Map.of(old.getKey(), name)))
                    .forEach(copied -> copied.ifPresent(newNames::putAll));
            UnaryOperator<Slice> moved = slice -> new Slice(
                    newNames.getOrDefault(slice.location(), slice.location()), slice.offset(), slice.length());
            vectors(job, newNames.keySet(), moved).forEach(this::record);
            job.awaitAll(Stream.concat(runs(job, moved), keys(job, moved))
                    .map(job::record)
                    .toList());
        });
    }

    /** Empty if neither copy is sound, or if no name was found. */
    private Optional<String> copy(Job job, String location, ReadLiveness read) {
        String extension = !read.vectors().isEmpty() ? "vectors" : read.shards().isEmpty() ? "keys" : "deaths";
        if (!(job.output().nameApart(term.node(), extension).orElse(null) instanceof String name)) {
            return Optional.empty();
        }
        ObjectStore store = term.node().store();
        return new TwinRepair(term)
                .soundCopies(job.snapshot(), location, read).stream()
                        .findFirst()
                        .flatMap(store::stat)
                        .map(from -> HeapGate.during(term.scheduler(), from.size(), "a copy of " + location, () -> {
                            Twins.put(store, name, store.get(from.location()));
                            return name;
                        }))
                        // The originals are deleted on the strength of this.
                        .filter(_ -> new TwinRepair(term)
                                        .soundCopies(job.snapshot(), name, read)
                                        .size()
                                == 2);
    }

    /** A follower writes vectors under a pin of its own. */
    private void record(VectorsGrown move) {
        try {
            term.record(move);
        } catch (TidemarkException e) {
            VectorsGrown rest = move.notOvertakenIn(term.state());
            if (e.code() != ErrorCode.REFUSED || rest.equals(move)) {
                throw e;
            }
            if (!rest.files().isEmpty()) {
                record(rest);
            }
        }
    }

    /** Each record names how far its files were folded, so that it advances none. */
    private static Stream<VectorsGrown> vectors(Job job, Set<String> objects, UnaryOperator<Slice> moved) {
        Map<Long, Map<Long, VectorRef>> byFolding = new TreeMap<>();
        job.snapshot().retainedFiles(FileQuery.withVectorIn(objects)).forEach(file -> {
            VectorRef old = Objects.requireNonNull(file.vector());
            byFolding
                    .computeIfAbsent(file.foldedThrough(), _ -> new TreeMap<>())
                    .put(file.id(), new VectorRef(moved.apply(old.slice()), old.deadRows()));
        });
        return byFolding.entrySet().stream()
                .map(group -> new VectorsGrown(
                        job.pin(), group.getKey(), List.copyOf(group.getValue().keySet()), group.getValue()));
    }

    private static Stream<Change> runs(Job job, UnaryOperator<Slice> moved) {
        return job.snapshot().tail().log().runs().entrySet().stream().flatMap(run -> {
            List<DeleteLogShard> shards = run.getValue().shards().stream()
                    .map(old -> old.at(moved.apply(old.slice())))
                    .toList();
            return shards.equals(run.getValue().shards())
                    ? Stream.empty()
                    : Stream.of(new DeletesMerged(
                            job.pin(), List.of(run.getKey()), run.getValue().reviewed(), shards));
        });
    }

    private static Stream<Change> keys(Job job, UnaryOperator<Slice> moved) {
        Map<Long, TailCommit> tail = job.snapshot().tail().commits();
        List<TailCommit> commits = tail.values().stream()
                .map(commit ->
                        commit.withEach(old -> new KeysRef(moved.apply(old.slice()), old.count(), old.digested())))
                .filter(commit -> !commit.equals(tail.get(commit.instant())))
                .toList();
        return commits.isEmpty() ? Stream.empty() : Stream.of(new KeysMoved(job.pin(), commits));
    }
}
