package io.tidemark.engine.repair;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FifoMap;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.change.DeletesMerged;
import io.tidemark.timeline.change.RowsDeleted;
import io.tidemark.timeline.change.VectorsGrown;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The objects into which a term's jobs move deletes. Each is read back before its record, which lets go of the earlier ones.
 * Its bytes are then held until those are deleted, so that {@link Successors} can write it again.
 */
public final class NewDeletes {
    private static final long MOST_BYTES = 4 << 20;
    private static final int PARALLEL_OBJECTS = 8;

    private final NodeContext node;
    private final FifoMap<String, byte[]> held = new FifoMap<>(MOST_BYTES, bytes -> bytes.length);

    public NewDeletes(NodeContext node) {
        this.node = node;
    }

    /** Throws {@code unavailable} if the change names a damaged one. What is large, or gets no answer, is proved only at cleanup. */
    public void readBack(Change change) {
        Map<String, ReadLiveness> objects = switch (change) {
            case VectorsGrown grown -> ReadLiveness.byObject(List.of(), List.of(), grown.vectors().values().stream());
            case RowsDeleted deleted ->
                ReadLiveness.byObject(List.of(), List.of(), deleted.vectors().values().stream());
            case DeletesLogged logged -> ReadLiveness.byObject(List.of(), logged.shards(), Stream.empty());
            case DeletesMerged merged -> ReadLiveness.byObject(List.of(), merged.shards(), Stream.empty());
            default -> Map.of();
        };
        if (!objects.isEmpty()
                && objects.values().stream().mapToLong(ReadLiveness::bytes).sum() <= MOST_BYTES) {
            node.scheduler().map(List.copyOf(objects.entrySet()), PARALLEL_OBJECTS, object -> {
                readBack(object.getKey(), object.getValue());
                return object;
            });
        }
    }

    private void readBack(String location, ReadLiveness read) {
        try {
            hold(
                    location,
                    Twins.either(
                            () -> provenBytes(location, location, read),
                            () -> provenBytes(Twins.of(location), location, read)));
        } catch (DamagedObjectException damage) {
            throw ErrorCode.UNAVAILABLE.error("A job's output was not recorded. " + damage.getMessage());
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
        }
    }

    private byte[] provenBytes(String copy, String location, ReadLiveness read) {
        byte[] bytes = node.store().get(copy);
        ObjectStore alone = new MemoryStore();
        alone.put(location, bytes);
        read.run(node.with(node.scheduler(), alone));
        return bytes;
    }

    private synchronized void hold(String location, byte[] bytes) {
        held.put(location, bytes);
    }

    synchronized Optional<byte[]> bytesOf(String location) {
        return Optional.ofNullable(held.get(location));
    }

    synchronized void release(String location) {
        held.remove(location);
    }
}
