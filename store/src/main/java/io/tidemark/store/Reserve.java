package io.tidemark.store;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.s3.S3Errors;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Room that is set aside in the log's store. Cleanup must write a record before it may delete anything, and a node must write
 * before it may start, so a full store could otherwise never be cleaned.
 */
public record Reserve(ObjectStore store, Scheduler scheduler) {
    private static final Logger LOG = LoggerFactory.getLogger(Reserve.class);
    private static final String FOLDER = "catalog/@reserve/";
    /** Given up one at a time, since a writer may be first to use the room. */
    private static final int PIECES = 4;

    private static final int PIECE_BYTES = 512 << 10;

    /** Whether a store has itself said that it has no room. */
    public static boolean isFull(TidemarkException failure) {
        return FolderStore.isFull(failure) || S3Errors.isFull(failure);
    }

    /** Does what there is room for. */
    public void fill() {
        try {
            List<String> present = pieces();
            IntStream.range(0, PIECES)
                    .mapToObj(piece -> FOLDER + piece)
                    .filter(location -> !present.contains(location))
                    .forEach(location -> store.putIfAbsent(location, filler(PIECE_BYTES)));
        } catch (TidemarkException e) {
            LOG.warn("Room for cleaning a full store cannot be set aside now. {}", e.getMessage());
        }
    }

    /** Gives up a piece unless the store has half as much room. */
    public void drawIfFull() {
        String probe = StoreProbe.FOLDER + scheduler.uniqueName();
        try {
            store.put(probe, filler(PIECE_BYTES / 2));
        } catch (TidemarkException refused) {
            store.delete(pieces().stream().limit(1).toList());
            return;
        }
        store.delete(List.of(probe));
    }

    private List<String> pieces() {
        return store.list(FOLDER, PIECES).stream().map(ObjectInfo::location).toList();
    }

    /** Zeros would take no room on a disk that compresses. */
    private byte[] filler(int length) {
        byte[] bytes = new byte[length];
        scheduler.random().nextBytes(bytes);
        return bytes;
    }
}
