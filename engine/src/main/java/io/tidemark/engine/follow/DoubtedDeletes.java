package io.tidemark.engine.follow;

import io.tidemark.core.FifoMap;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.source.DeleteRule;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.timeline.state.DeleteLogRun;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Puts a hash index's hits into the delete log unconfirmed, as settling does. Confirming one costs a page of its file, which at
 * a steady rate of upserts is more than all the rest of following. One thread at a time uses it.
 */
public final class DoubtedDeletes {
    private static final int MOST_HOT_KEYS = 1 << 17;
    private static final int MOST_FILES_TO_CONFIRM = 128;
    private static final int MOST_DELETES_TO_CONFIRM = 1 << 16;

    /** A source cannot widen these in a way that changes their keys. */
    private static final Set<Type> STABLE_TYPES =
            Set.of(Type.Primitive.STRING, Type.Primitive.LONG, Type.Primitive.UUID, Type.Primitive.BINARY);

    /**
     * A key's rows are dead in those files below an id to which a delete file applies. A digest does not tell its columns.
     *
     * @param floor below this id they are dead in every file
     */
    private record Reach(List<Column> columns, SourceFile deletes, long fileIds, long floor) {}

    /** Each write of a hot key hits all its dead versions again. */
    private final FifoMap<KeyDigest, Reach> hotKeys = new FifoMap<>(MOST_HOT_KEYS);

    private final Map<KeyDigest, Reach> unrecorded = new LinkedHashMap<>();

    /** A covering index answers with no read of a data file, which a doubt takes. So few deletes are confirmed at once. */
    public static boolean suit(TableState state) {
        return state.indexes().values().stream()
                        .noneMatch(index -> index.maintained() && index.spec().covering())
                || state.tail().log().runs().values().stream()
                                .mapToLong(DeleteLogRun::deletes)
                                .sum()
                        > MOST_DELETES_TO_CONFIRM;
    }

    /** For a round that has hits in this many files. */
    static boolean suit(TableState state, int files) {
        return files > MOST_FILES_TO_CONFIRM || suit(state);
    }

    /** @param key each of the files has at least these columns */
    static boolean canLog(TableState state, List<Column> key, List<SourceFile> deletes) {
        return state.tail().log().takesDeletesOn(key)
                && key.stream()
                        .allMatch(
                                column -> STABLE_TYPES.contains(column.type()) || column.type() instanceof Type.Decimal)
                && deletes.stream().allMatch(file -> file.equalityIds().size() == key.size());
    }

    /** Before each round, since the last may have failed. */
    void begin() {
        unrecorded.clear();
    }

    /**
     * @param deletions by the numbers that the keys have, and so in the order of their steps
     * @param targets by id, the files whose hits are logged
     */
    void log(
            Suspects.Hashed found,
            List<Deletion> deletions,
            Map<Long, Target> targets,
            DeleteRule rule,
            long fileIds,
            long firstInstant,
            DeleteLogWriter log) {
        DigestRows keys = found.keys();
        Set<KeyDigest> met = new HashSet<>();
        Map<Integer, SourceFile> hotRows = new LinkedHashMap<>();
        Map<Long, Long> firstSpared = new HashMap<>();
        for (Suspects.Hit hit : found.hits()) {
            Target target = targets.get(hit.fileId());
            boolean spared = true;
            for (int row = keys.firstFrom(hit.hash());
                    target != null && row < keys.size() && keys.key(row) == hit.hash(); ) {
                Deletion deletion = deletions.get((int) keys.value(row));
                if (!deletion.appliesTo(target, rule)) {
                    row++;
                    continue;
                }
                spared = false;
                KeyDigest key = keys.digest(row);
                if (!isDead(found.columns(), key, target, rule)) {
                    log.add(Address.of(hit.fileId(), hit.position()), firstInstant + deletion.step(), key);
                }
                if (!met.add(key) || hotKeys.get(key) != null) {
                    hotRows.put(row, deletion.file());
                }
                row = keys.endOfDigest(row);
            }
            if (spared) {
                firstSpared.merge(hit.hash(), hit.fileId(), Math::min);
            }
        }
        long firstUnindexed = found.debt().stream().reduce(fileIds, Math::min);
        hotRows.forEach((row, deletes) -> {
            long floor = Math.min(firstUnindexed, firstSpared.getOrDefault(keys.key(row), fileIds));
            unrecorded.put(
                    keys.digest(row),
                    new Reach(
                            found.columns(),
                            deletes,
                            fileIds,
                            isAlone(keys, keys.firstFrom(keys.key(row))) ? floor : 0));
        });
    }

    /** The file id below which the hash that begins at this row needs no probe. */
    long floorOf(List<Column> columns, DigestRows keys, int row) {
        return hotKeys.get(keys.digest(row)) instanceof Reach reach
                        && reach.columns.equals(columns)
                        && isAlone(keys, row)
                ? reach.floor
                : 0;
    }

    private static boolean isAlone(DigestRows keys, int firstOfHash) {
        return keys.endOfDigest(firstOfHash) == keys.endOfKey(firstOfHash);
    }

    void recorded() {
        unrecorded.forEach((key, reach) -> {
            hotKeys.remove(key);
            hotKeys.put(key, reach);
        });
        unrecorded.clear();
    }

    /** A row lives again only under a new file id. */
    private boolean isDead(List<Column> columns, KeyDigest key, Target target, DeleteRule rule) {
        return hotKeys.get(key) instanceof Reach earlier
                && earlier.columns.equals(columns)
                && target.file().id() < earlier.fileIds
                && rule.applies(earlier.deletes, target.file().source().location(), target.provenance());
    }
}
