package io.tidemark.engine.cluster.server;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.NoRoomException;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.format.schema.Schema;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Counts what open tables hold apart from their files and tails, and tells whether another may be opened. */
final class TableRoom {
    /** Its readers, its jobs and its small caches. */
    private static final long BYTES_OF_A_TABLE = 48 << 10;

    /** A field and its name's object, and what readers derive from it. */
    private static final long BYTES_OF_A_FIELD = 128;

    private final Heap heap;
    private final Heap.Claim claim;
    private Map<Schema, Long> counted = Map.of();

    TableRoom(Heap heap) {
        this.heap = heap;
        this.claim = heap.claim(HeapAccount.OPEN_TABLES);
    }

    /** @param open one for each table */
    synchronized void recount(List<Schema> open) {
        Map<Schema, Long> now = new IdentityHashMap<>();
        long bytes = 0;
        for (Schema schema : open) {
            bytes += now.computeIfAbsent(
                    schema, _ -> counted.get(schema) instanceof Long known ? known : bytesOf(schema));
        }
        counted = now;
        claim.set(bytes);
    }

    /** For a table that has come into memory since the last count. */
    synchronized void add(Schema schema) {
        claim.set(claim.bytes() + bytesOf(schema));
    }

    boolean isFull() {
        return heap.heldOf(HeapAccount.OPEN_TABLES) >= heap.sizeOf(HeapAccount.OPEN_TABLES);
    }

    /** Throws {@code unavailable}, since idle tables are soon closed. */
    void requireSome() {
        if (isFull()) {
            throw NoRoomException.forNow("the schemas of the tables that are in use hold its memory");
        }
    }

    private static long bytesOf(Schema schema) {
        return BYTES_OF_A_TABLE
                + SourceHead.fieldsIn(schema.columns())
                        .mapToLong(field -> BYTES_OF_A_FIELD + field.name().length())
                        .sum();
    }
}
