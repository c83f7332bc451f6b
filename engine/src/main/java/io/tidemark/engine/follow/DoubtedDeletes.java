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
import io.tidemark.timeline.state.TableState;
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
    private static final int MOST_HOT_KEYS = 1 << 15;

    /** A source cannot widen these in a way that changes their keys. */
    private static final Set<Type> STABLE_TYPES =
            Set.of(Type.Primitive.STRING, Type.Primitive.LONG, Type.Primitive.UUID, Type.Primitive.BINARY);

    /** A key's rows are dead in those files below an id to which a delete file applies. A digest does not tell its columns. */
    private record Reach(List<Column> columns, SourceFile deletes, long fileIds) {}

    /** Each write of a hot key hits all its dead versions again. */
    private final FifoMap<KeyDigest, Reach> hotKeys = new FifoMap<>(MOST_HOT_KEYS);

    private final Map<KeyDigest, Reach> unrecorded = new LinkedHashMap<>();

    /** A covering index promises answers with no read of a data file, which a doubt would take. */
    public static boolean suit(TableState state) {
        return state.indexes().values().stream()
                .noneMatch(index -> index.maintained() && index.spec().covering());
    }

    /** @param key each of the files has at least these columns */
    static boolean canLog(TableState state, List<Column> key, List<SourceFile> deletes) {
        return suit(state)
                && state.tail().log().takesDeletesOn(key)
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
        for (Suspects.Hit hit : found.hits()) {
            if (!(targets.get(hit.fileId()) instanceof Target target)) {
                continue;
            }
            for (int row = keys.firstFrom(hit.hash()); row < keys.size() && keys.key(row) == hit.hash(); ) {
                Deletion deletion = deletions.get((int) keys.value(row));
                if (!deletion.appliesTo(target, rule)) {
                    row++;
                    continue;
                }
                KeyDigest key = keys.digest(row);
                if (!isDead(found.columns(), key, target, rule)) {
                    log.add(Address.of(hit.fileId(), hit.position()), firstInstant + deletion.step(), key);
                }
                if (!met.add(key)) {
                    unrecorded.put(key, new Reach(found.columns(), deletion.file(), fileIds));
                }
                row = keys.endOfDigest(row);
            }
        }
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
