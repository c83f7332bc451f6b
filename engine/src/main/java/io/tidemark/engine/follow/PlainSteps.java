package io.tidemark.engine.follow;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.source.DeleteRule;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Turns what was read of a source's next snapshots into their record. It makes no request, so a read can apply the record to a
 * state that is never stored, and cannot differ from the follower.
 *
 * <p>A step is <em>plain</em> if it fits the table's files, cannot bring a row back, and deletes no very many rows by position.
 */
final class PlainSteps {
    private static final int MOST_POSITIONS = DeleteLogWriter.USUAL_DELETES;

    /** Where a record's objects will lie. It is asked only if there are any. */
    interface Destination {
        long pin();

        /** A new location for an object with this extension. */
        String name(String kind);
    }

    /** @param objects by location, all that the change names. They must be stored before it is recorded. */
    record Recording(SnapshotsFollowed change, Map<String, byte[]> objects) {}

    private final Round round;
    private final DeleteRule rule;
    private final List<Evidence> evidence;

    /** For each step, the positions that it kills, by file id. */
    private final List<Map<Long, RoaringBitmap>> killed = new ArrayList<>();

    private final Map<Long, Integer> vectorRows = new TreeMap<>();
    private long positions;

    private PlainSteps(TableState state, List<Evidence> evidence, DeleteRule rule) {
        this.round = new Round(state, 0);
        this.rule = rule;
        this.evidence = evidence;
    }

    /**
     * The record of the first steps, up to one that is not plain. Empty if that is the first.
     *
     * @param evidence for each of the first turns, of the step to it
     */
    static Optional<Recording> next(
            TableState state, List<Turn> turns, List<Evidence> evidence, DeleteRule rule, Destination out) {
        PlainSteps steps = new PlainSteps(state, evidence, rule);
        for (int step = 0; step < evidence.size(); step++) {
            if (!steps.add(turns.get(step), evidence.get(step))) {
                return next(state, turns, evidence.subList(0, step), rule, out);
            }
        }
        return evidence.isEmpty() ? Optional.empty() : Optional.of(steps.finish(out));
    }

    private boolean add(Turn turn, Evidence read) {
        int known = round.deletions().size();
        try {
            if (round.hasAnyAddedBy(read.difference())) {
                return false;
            }
            round.addStep(
                    turn,
                    read.difference(),
                    file -> Objects.requireNonNull(read.footers().get(file.key())));
            List<Deletion> deletions =
                    round.deletions().subList(known, round.deletions().size());
            return !round.freesAFile(deletions, rule) && addPositions(deletions, read);
        } catch (TidemarkException misfit) {
            if (misfit.code() != ErrorCode.INVALID) {
                throw misfit;
            }
            return false;
        }
    }

    private boolean addPositions(List<Deletion> deletions, Evidence read) {
        Map<Long, DeletedRows> byFile = new TreeMap<>();
        for (Deletion deletion : deletions) {
            if (deletion.file().deletesByPosition()) {
                Map<String, RoaringBitmap> byName = read.positions().get(deletion.file());
                if (byName == null) {
                    // The source may list its data file twice, and have removed one entry.
                    String name = Objects.requireNonNull(deletion.file().referenced());
                    if (round.targetsOf(deletion, name, rule).findAny().isPresent()) {
                        return false;
                    }
                    continue;
                }
                byName.forEach((name, rows) -> round.targetsOf(deletion, name, rule)
                        .forEach(target -> byFile.computeIfAbsent(target.file().id(), _ -> new DeletedRows())
                                .add(deletion, rows, target)));
            }
        }
        Map<Long, RoaringBitmap> ofStep = new TreeMap<>();
        for (Map.Entry<Long, DeletedRows> file : byFile.entrySet()) {
            if (file.getValue().mayRevive()) {
                return false;
            }
            RoaringBitmap rows = file.getValue().newlyKilled();
            ofStep.put(file.getKey(), rows);
            positions += rows.getLongCardinality();
            if (read.difference().byName() && !rows.isEmpty()) {
                vectorRows.put(file.getKey(), file.getValue().killed().getCardinality());
            }
        }
        killed.add(ofStep);
        return positions <= MOST_POSITIONS;
    }

    private Recording finish(Destination out) {
        Map<String, byte[]> objects = new TreeMap<>();
        List<DeleteLogShard> shards = logPositions(out, objects);
        Map<Evidence.KeySet, KeysRef> packed = packKeys(out, objects);
        vectorRows.keySet().removeIf(round::removes);
        return new Recording(
                round.change(
                        deletion -> evidence.get(deletion.step()).keySets().get(deletion.file())
                                                instanceof Evidence.KeySet keys
                                        && packed.get(keys) instanceof KeysRef stored
                                ? List.of(new StoredKeys(keys.columns(), stored))
                                : List.of(),
                        objects.isEmpty()
                                ? null
                                : new SnapshotsFollowed.Deletes(out.pin(), shards, Map.of(), vectorRows)),
                objects);
    }

    private List<DeleteLogShard> logPositions(Destination out, Map<String, byte[]> objects) {
        ObjectStore held = new MemoryStore();
        DeleteLogWriter log = new DeleteLogWriter(held, () -> out.name("deaths"));
        for (int step = 0; step < killed.size(); step++) {
            for (Map.Entry<Long, RoaringBitmap> file : killed.get(step).entrySet()) {
                DeletedRows.log(file.getKey(), file.getValue(), step, log);
            }
        }
        List<DeleteLogShard> shards = log.finish();
        shards.forEach(shard ->
                objects.put(shard.slice().location(), held.get(shard.slice().location())));
        return shards;
    }

    private Map<Evidence.KeySet, KeysRef> packKeys(Destination out, Map<String, byte[]> objects) {
        List<Evidence.KeySet> sets = round.deletions().stream()
                .filter(deletion -> deletion.role() != Deletion.Role.REMOVED)
                .flatMap(deletion -> Stream.ofNullable(
                        evidence.get(deletion.step()).keySets().get(deletion.file())))
                .filter(keys -> keys.count() > 0)
                .toList();
        return sets.isEmpty() ? Map.of() : Evidence.KeySet.pack(sets, out.name("keys"), objects::put);
    }
}
