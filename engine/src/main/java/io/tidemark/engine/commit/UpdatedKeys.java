package io.tidemark.engine.commit;

import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HighWater;
import io.tidemark.core.Lookahead;
import io.tidemark.core.ReadRoom;
import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.deletion.DoomedRows;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.merge.MarkerSearch;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartSeries;
import io.tidemark.format.part.PartToken;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.RankedKeys;
import io.tidemark.format.part.Ranks;
import io.tidemark.format.schema.Rank;
import io.tidemark.format.schema.RowSize;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The keys that a commit updates. It holds the commit's own writes to them, and reads the table's rows a batch at a time. */
final class UpdatedKeys {
    private static final int BYTES_PER_WRITE = 300;

    private static final long BYTES_PER_BATCH = Heap.OF_PROCESS.sizeOf(HeapAccount.ALL) / 32;

    private static final int MOST_KEYS_PER_BATCH = Math.clamp(BYTES_PER_BATCH / (4 * BYTES_PER_WRITE), 64, 1 << 18);

    private static final long PART_BYTES = Math.min(256 << 20, Heap.OF_PROCESS.sizeOf(HeapAccount.ALL) / 16);

    /** A deletion kills by position, so the values of a row that was rewritten under it would outlive it. */
    static final class AwaitsDeletion extends RuntimeException {
        final long pin;

        AwaitsDeletion(long pin) {
            super(null, null, false, false);
            this.pin = pin;
        }
    }

    /** Nothing tells the size of a batch's rows before they are read. */
    private static final class BatchTooLarge extends RuntimeException {
        final int keysThatFit;

        BatchTooLarge(int keysThatFit) {
            super(null, null, false, false);
            this.keysThatFit = keysThatFit;
        }
    }

    private final Leadership leader;
    private final Storage node;
    private final CommitMemory ofCommit;
    private final Allowance memory;
    private final Map<KeyDigest, UpdatedKey> keys = new LinkedHashMap<>();
    private final Map<Long, List<KeyDigest>> byHash = new HashMap<>();

    /** One of the rows that each such key might end with. */
    private final Map<KeyDigest, Object[]> ambiguous = new LinkedHashMap<>();

    /** @param schema the columns that the parts' omissions were worked out from */
    UpdatedKeys(Leadership leader, List<OfferedPart> parts, Schema schema, CommitMemory ofCommit) {
        this.ofCommit = ofCommit;
        this.memory = ofCommit.allowanceIn(ofCommit.part(), "the updates of one commit");
        this.leader = leader;
        this.node = leader.term().node();
        Map<OfferedPart, List<Object[]>> updates = new IdentityHashMap<>();
        Function<Object[], byte[]> keyOf = LiveRows.encoderOf(schema.keyColumns(), schema.columns());
        for (OfferedPart part : parts) {
            if (part.updates()) {
                List<Object[]> rows = new ArrayList<>();
                rowsOf(part, schema).forEachRemaining(row -> {
                    memory.take(BYTES_PER_WRITE + RowSize.of(row));
                    rows.add(row);
                    addKey(keyOf.apply(row));
                });
                updates.put(part, rows);
            }
        }
        for (OfferedPart part : parts) {
            node.scheduler().betweenSteps();
            if (part.updates()) {
                addRows(part, schema, Objects.requireNonNull(updates.get(part)).iterator());
            } else if (part.part().keys() instanceof KeysRef own
                    && !sharedWith(leader.hashesOf(own)).isEmpty()) {
                if (part.part().data() == null) {
                    addDeletes(part, own);
                } else {
                    addRows(part, schema, rowsOf(part, schema));
                }
            }
        }
    }

    Set<KeyDigest> all() {
        return keys.keySet();
    }

    Set<Long> hashes() {
        return byHash.keySet();
    }

    /** Those that may be among the keys with these hashes. */
    List<KeyDigest> sharedWith(long[] hashes) {
        return Arrays.stream(hashes)
                .mapToObj(byHash::get)
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .toList();
    }

    /**
     * Writes the rows that some of the keys end with, as a writer would have. Returns the tokens of those parts.
     *
     * @throws AwaitsDeletion if one that is under way would take a row of theirs
     */
    List<PartToken> merge(Collection<KeyDigest> some) {
        TableState state = leader.term().state();
        try (ReadRoom room = ofCommit.part()) {
            DoomedRows doomed = new DoomedRows(state, ofCommit.allowanceIn(room, "the keys that deletions test"));
            HighWater ofBatch = new HighWater(ofCommit.allowanceIn(room, "the rows that a commit updates"));
            return write(state, merged(state.header(), List.copyOf(some), doomed, ofBatch), room);
        }
    }

    /** A batch ends by the bytes of the rows that it finds. */
    private Iterator<Object[]> merged(TableHeader table, List<KeyDigest> all, DoomedRows doomed, HighWater ofBatch) {
        return new Lookahead<>() {
            private Iterator<Object[]> rows = Collections.emptyIterator();
            private int next;
            private int mostKeys = MOST_KEYS_PER_BATCH;

            @Override
            protected Object @Nullable [] read() {
                while (!rows.hasNext() && next < all.size()) {
                    rows = Collections.emptyIterator();
                    List<KeyDigest> batch = all.subList(next, Math.min(all.size(), next + mostKeys));
                    try {
                        rows = mergeBatch(table, batch, doomed, ofBatch).iterator();
                        next += batch.size();
                        mostKeys = Math.min(MOST_KEYS_PER_BATCH, mostKeys + mostKeys / 8 + 1);
                    } catch (BatchTooLarge tooLarge) {
                        mostKeys = Math.max(1, Math.min(tooLarge.keysThatFit, batch.size()) / 2);
                    }
                }
                return rows.hasNext() ? rows.next() : null;
            }
        };
    }

    private List<PartToken> write(TableState state, Iterator<Object[]> rows, ReadRoom room) {
        if (!rows.hasNext()) {
            return List.of();
        }
        String tokens = new PartSeries(
                        state.spec(),
                        PartKind.ROWS,
                        rows,
                        ofCommit.allowanceIn(room, "the rows that a commit updates"),
                        PART_BYTES)
                .write(new PartWriter(node.store(), node.scheduler()), new Omissions(Omissions.Said.NULL));
        return PartSeries.split(List.of(tokens)).stream().map(PartToken::parse).toList();
    }

    /** Ask only when no key is contested, since one that was written during a merge may have been read before and after. */
    void refuseIfAmbiguous(TableHeader table) {
        if (!ambiguous.isEmpty()) {
            throw UpdatedKey.refuseToChoose(table, ambiguous.values().iterator().next());
        }
    }

    private List<Object[]> mergeBatch(TableHeader table, List<KeyDigest> batch, DoomedRows doomed, HighWater ofBatch) {
        long[] bytes = {0};
        node.scheduler().betweenSteps();
        Map<KeyDigest, List<Object[]>> stored = new HashMap<>();
        new LiveRows(leader, () -> {})
                .find(
                        batch.size(),
                        encoded -> batch.forEach(key -> encoded.accept(get(key).encoded)),
                        table.schema().columns(),
                        (key, row) -> {
                            bytes[0] += BYTES_PER_WRITE + RowSize.of(row);
                            if (bytes[0] > BYTES_PER_BATCH && batch.size() > 1) {
                                throw new BatchTooLarge(stored.size());
                            }
                            ofBatch.reach(bytes[0]);
                            stored.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(row);
                        });
        Map<KeyDigest, Long> markers = table.schema().ranked() ? markersOf(batch) : Map.of();
        List<Object[]> merged = new ArrayList<>();
        for (KeyDigest key : batch) {
            for (Object[] row : stored.getOrDefault(key, List.of())) {
                doomed.deletionOf(row).ifPresent(pin -> {
                    throw new AwaitsDeletion(pin);
                });
            }
            List<Object[]> rows =
                    get(key).merge(table, stored.getOrDefault(key, List.of()), markers.getOrDefault(key, Rank.LEAST));
            if (rows.size() > 1) {
                ambiguous.put(key, rows.getFirst());
            } else {
                ambiguous.remove(key);
                merged.addAll(rows);
            }
        }
        return merged;
    }

    private Map<KeyDigest, Long> markersOf(List<KeyDigest> batch) {
        Map<KeyDigest, Long> least = new LinkedHashMap<>();
        batch.forEach(key -> least.put(key, get(key).leastRank()));
        try {
            return new MarkerSearch(node, leader.term().state().tail().ranks()).greatestOf(least);
        } catch (DamagedObjectException lostOrMerged) {
            throw LiveRows.unread(lostOrMerged);
        }
    }

    private UpdatedKey get(KeyDigest key) {
        return Objects.requireNonNull(keys.get(key));
    }

    private void addKey(byte[] encoded) {
        KeyDigest digest = KeyDigest.of(encoded, 0, encoded.length);
        if (keys.putIfAbsent(digest, new UpdatedKey(encoded)) == null) {
            byHash.computeIfAbsent(KeyHash.of(encoded), _ -> new ArrayList<>(1)).add(digest);
        }
    }

    private Iterator<Object[]> rowsOf(OfferedPart part, Schema schema) {
        return node.parquet().open(Objects.requireNonNull(part.part().data())).rows(PartKind.UPDATES.columns(schema));
    }

    private void addRows(OfferedPart part, Schema schema, Iterator<Object[]> rows) {
        Function<Object[], byte[]> keyOf = LiveRows.encoderOf(schema.keyColumns(), schema.columns());
        boolean guarded = InputProperties.guardsValues(
                leader.term().state().header(), part.omissions().said());
        UpdatedKey.Kind kind = part.updates() ? UpdatedKey.Kind.UPDATE : UpdatedKey.Kind.ROW;
        Map<Set<Integer>, Set<Integer>> shared = new HashMap<>();
        for (int position = 0; rows.hasNext(); position++) {
            Object[] row = rows.next();
            byte[] encoded = keyOf.apply(row);
            if (keys.get(KeyDigest.of(encoded, 0, encoded.length)) instanceof UpdatedKey key) {
                memory.take(part.updates() ? 0 : BYTES_PER_WRITE + RowSize.of(row));
                Set<Integer> leftOut = shared.computeIfAbsent(part.omissions().of(position), same -> same);
                key.add(new UpdatedKey.Write(kind, UpdatedKey.rankOf(schema, row), row, leftOut, guarded));
            }
        }
    }

    private void addDeletes(OfferedPart part, KeysRef deleted) {
        Ranks ranks = part.ranked() instanceof RankedKeys ranked ? ranked.ranks() : null;
        Readers.of(node).keySets().forEachDigest(deleted, 0, deleted.count(), (position, _, digest) -> {
            if (keys.get(digest) instanceof UpdatedKey key) {
                key.add(
                        ranks == null || ranks.unranked().contains(position)
                                ? new UpdatedKey.Write(
                                        UpdatedKey.Kind.DELETE, Long.MAX_VALUE, new Object[0], Set.of(), false)
                                : new UpdatedKey.Write(
                                        UpdatedKey.Kind.RANKED_DELETE,
                                        ranks.values()[position],
                                        new Object[0],
                                        Set.of(),
                                        false));
            }
        });
    }
}
