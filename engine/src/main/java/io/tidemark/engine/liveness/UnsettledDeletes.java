package io.tidemark.engine.liveness;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.engine.job.Groups;
import io.tidemark.format.sort.Strides;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.tail.Positions;
import io.tidemark.format.tail.TailBudget;
import io.tidemark.format.tail.TailLoader;
import io.tidemark.format.vector.DeletionVector;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceKey;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * As much of a followed table's tail as a task needs to find what it kills in some files.
 *
 * @param files by id, those that it may reach
 */
public record UnsettledDeletes(List<TailCommit> commits, List<SourceKey> keys, Map<Long, Reached> files) {
    /** A longer tail takes several reads of the files' keys. */
    private static final long KEYS_PER_PASS =
            Math.max(1, Heap.OF_PROCESS.sizeOf(HeapAccount.ALL) / 16 / TailBudget.BYTES_PER_KEY);

    public record Reached(Provenance provenance, long settledThrough) {}

    /** The tasks of one comparison bring the same parts. */
    private record PassKey(Slice origin, List<PartKeys> parts) implements CacheKey {}

    /** Null if no commit up to the instant can reach one of them. */
    public static @Nullable UnsettledDeletes of(TableState state, List<DataFile> some, long instant) {
        Tail tail = state.tail();
        SourceScopes scopes = SourceScopes.of(state);
        Map<Long, Reached> files = new TreeMap<>();
        for (DataFile file : tail.commits().isEmpty() ? List.<DataFile>of() : some) {
            long settled = tail.log().settledThrough(file);
            if (!tail.between(settled, instant).isEmpty()
                    && !scopes.reaching(file.id(), settled).isEmpty()) {
                files.put(file.id(), new Reached(Objects.requireNonNull(state.provenanceForTail(file.id())), settled));
            }
        }
        long after =
                files.values().stream().mapToLong(Reached::settledThrough).min().orElse(instant);
        return files.isEmpty()
                ? null
                : new UnsettledDeletes(List.copyOf(tail.between(after, instant)), List.copyOf(scopes.keys()), files);
    }

    /** Adds what it kills to the vectors of files that are in id order. */
    public List<DeletionVector> addTo(List<DeletionVector> known, List<DataFile> some, Readers readers) {
        List<DeletionVector> all = new ArrayList<>(known);
        SourceScopes scopes = new SourceScopes(
                commits.stream().collect(Collectors.toMap(TailCommit::instant, commit -> commit)),
                keys,
                id -> files.get(id) instanceof Reached file ? file.provenance : null);
        for (List<PartKeys> parts : Groups.packed(
                TailCommit.partsOf(commits), part -> (double) part.keys().count() / KEYS_PER_PASS)) {
            long lastWrite = parts.getLast().instant();
            List<DeletionVector> found = readers.cache()
                    .forJobs()
                    .with(
                            new PassKey(parts.getFirst().keys().slice(), parts),
                            () -> new TailLoader(readers.keySets(), readers.scheduler())
                                    .load(parts)
                                    .withFilter(Strides.UNBROKEN),
                            hashes -> new Liveness(
                                            readers,
                                            keys.getFirst().columns(),
                                            null,
                                            new LoggedDeletes(List.of(), lastWrite),
                                            new Liveness.Unsettled(
                                                    Liveness.Unsettled.inMemory(readers, hashes, lastWrite),
                                                    lastWrite,
                                                    file -> files.get(file.id()) instanceof Reached reached
                                                            ? reached.settledThrough
                                                            : lastWrite,
                                                    scopes,
                                                    _ -> Positions.NONE))
                                    .vectors(some));
            for (int i = 0; i < all.size(); i++) {
                all.set(i, all.get(i).union(found.get(i)));
            }
        }
        return all;
    }
}
