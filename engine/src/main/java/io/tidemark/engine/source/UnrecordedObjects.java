package io.tidemark.engine.source;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects that the records of unrecorded snapshots name. They lie only in one server's memory. Safe to share. */
public final class UnrecordedObjects {
    private static final String FOLDER = "unrecorded/";

    /** What a slice holds is in these bytes, from the offset on. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Held(Slice slice, byte[] bytes, long offset) {
        boolean has(Slice part) {
            return part.offset() >= slice.offset() && part.offset() + part.length() <= slice.offset() + slice.length();
        }
    }

    private final Map<String, List<Held>> byLocation = new ConcurrentHashMap<>();

    public static String newLocation(Scheduler scheduler, String kind) {
        return FOLDER + scheduler.uniqueName() + "." + kind;
    }

    /** Such an object that is missing has been let go, and a later state does without it. */
    public static boolean isOne(String location) {
        return location.startsWith(FOLDER);
    }

    /** Returns the step that lets it go. */
    public Runnable hold(String location, byte[] bytes) {
        return hold(new Held(new Slice(location, 0, bytes.length), bytes, 0));
    }

    /** Spares the read of a stored slice that has the same bytes as one that is held. */
    public Runnable standIn(Slice held, Slice stored) {
        return find(held) instanceof Held whole ? hold(new Held(stored, whole.bytes, held.offset())) : () -> {};
    }

    private Runnable hold(Held added) {
        String location = added.slice.location();
        byLocation.merge(
                location,
                List.of(added),
                (old, one) -> Stream.concat(old.stream(), one.stream()).toList());
        return () -> byLocation.computeIfPresent(location, (_, all) -> {
            List<Held> left = all.stream().filter(other -> !other.equals(added)).toList();
            return left.isEmpty() ? null : left;
        });
    }

    private @Nullable Held find(Slice part) {
        for (Held held : byLocation.getOrDefault(part.location(), List.of())) {
            if (held.has(part)) {
                return held;
            }
        }
        return null;
    }

    /** @param addStandIns runs before a read, while anything is held */
    public ObjectStore beside(ObjectStore store, Runnable addStandIns) {
        return new ForwardingStore(store) {
            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                if (!byLocation.isEmpty()) {
                    addStandIns.run();
                }
                if (find(slice) instanceof Held held) {
                    int start = Math.toIntExact(held.offset + slice.offset() - held.slice.offset());
                    System.arraycopy(held.bytes, start, target, targetOffset, (int) slice.length());
                } else if (isOne(slice.location())) {
                    throw new MissingObjectException(slice.location());
                } else {
                    inner.read(slice, etag, target, targetOffset);
                }
            }

            @Override
            public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
                return isOne(excerpt.extent().location())
                        ? excerpt.parts().stream()
                                .map(part -> ByteBuffer.wrap(read(part)))
                                .toList()
                        : inner.readParts(excerpt, scheduler);
            }
        };
    }
}
