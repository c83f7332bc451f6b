package io.tidemark.simulation.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import io.tidemark.engine.cluster.rpc.Message;
import io.tidemark.engine.cluster.rpc.Result;
import io.tidemark.simulation.world.Violation;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.log.Smile;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a worker can be unlike the others, for as long as the run lasts. */
public enum Oddity {
    NONE,

    /** It lacks the mount of the imported files. */
    BLIND {
        @Override
        void beforeReading(String location) {
            if (location.startsWith(Cluster.LAKE)) {
                throw new MissingObjectException(location);
            }
        }
    },

    /** Its mount of the imported files gives them other ETags. */
    STALE_MOUNT {
        @Override
        void beforeReading(String location) {
            if (location.startsWith(Cluster.LAKE)) {
                throw new DamagedObjectException(location, "it has changed, by " + Violation.PLANNED);
            }
        }
    },

    /** It runs out of memory whenever it reads rows. */
    SMALL_HEAP {
        @Override
        void beforeReading(String location) {
            if (location.endsWith(".parquet")) {
                throw new OutOfMemoryError(Violation.PLANNED);
            }
        }
    },

    /** It knows none of the server's kinds of task. */
    OTHER_VERSION {
        @Override
        byte[] hear(byte[] message, byte[] reply) {
            if (!(Smile.read(message, Message.class) instanceof Message.Poll)) {
                return reply;
            }
            return Smile.write(Result.of(() -> {
                ObjectNode assignments = Smile.read(reply, Result.class).get(ObjectNode.class);
                assignments
                        .get("tasks")
                        .forEach(task -> ((ObjectNode) task).put("task", Smile.write(Map.of("@type", "Newer"))));
                return assignments;
            }));
        }
    };

    void beforeReading(String location) {}

    byte[] hear(byte[] message, byte[] reply) {
        return reply;
    }

    ObjectStore viewOf(ObjectStore store) {
        return this == NONE
                ? store
                : new ForwardingStore(store) {
                    @Override
                    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                        beforeReading(slice.location());
                        inner.read(slice, etag, target, targetOffset);
                    }
                };
    }
}
