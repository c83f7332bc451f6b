package io.tidemark.simulation.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.format.part.TablePaths;
import io.tidemark.simulation.world.Violation;
import io.tidemark.store.Locations;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.NearStore;
import io.tidemark.timeline.log.Smile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How a node can be unlike the others, for as long as the run lasts. */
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

    /** What it writes for tables is acknowledged and lands elsewhere, or nowhere. */
    LOST_WRITES {
        @Override
        ObjectStore viewOf(ObjectStore store) {
            ObjectStore elsewhere = new MemoryStore();
            return new ForwardingStore(store) {
                @Override
                public void put(String location, byte[] bytes) {
                    (location.startsWith(TablePaths.ALL) ? elsewhere : inner).put(location, bytes);
                }

                @Override
                public Upload upload(String location) {
                    return elsewhere.upload(location);
                }

                @Override
                protected ObjectStore holder(String location) {
                    return elsewhere.stat(location).isPresent() ? elsewhere : inner;
                }
            };
        }
    },

    /** It takes the store for a near one, as a node on a folder does if only the others have {@code --store-delay}. */
    NEAR_STORE {
        @Override
        ObjectStore viewOf(ObjectStore store) {
            return new NearStore(store);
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
    },

    /** Its store is a copy that is synced all the time. It sees whatever the cluster writes, but nobody sees what it writes. */
    COPIED_STORE {
        @Override
        byte[] hear(byte[] message, byte[] reply) {
            Violation.unless(
                    !(Smile.read(message, Message.class) instanceof Message.Report),
                    () -> "A worker on a copy of the store did one of the cluster's tasks");
            return reply;
        }

        @Override
        ObjectStore viewOf(ObjectStore store) {
            ObjectStore own = new MemoryStore();
            return new ForwardingStore(own) {
                @Override
                public byte[] get(String location) {
                    return source(location).get(location);
                }

                @Override
                public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                    source(slice.location()).read(slice, etag, target, targetOffset);
                }

                @Override
                public Optional<ObjectInfo> stat(String location) {
                    return source(location).stat(location);
                }

                @Override
                public List<ObjectInfo> list(String folder, int limit) {
                    return store.list(folder, limit);
                }

                private ObjectStore source(String location) {
                    return !Locations.isUri(location) && own.stat(location).isPresent() ? own : store;
                }
            };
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
