package io.tidemark.store;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Durable, immutable objects with strong read-after-write consistency.
 *
 * <p>A location is a key such as {@code tables/x/y}, or the {@code file:} or {@code s3:} URI of a file taken in place.
 * Reading an absent object throws {@link MissingObjectException}. Any call may throw {@code unavailable}, and a write
 * that does so may still land, even much later.
 */
public interface ObjectStore extends AutoCloseable {
    byte[] get(String location);

    /** Fills part of {@code target}. Throws {@link DamagedObjectException} if the object is shorter or has another ETag. */
    void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset);

    default byte[] read(Slice slice) {
        byte[] bytes = new byte[Math.toIntExact(slice.length())];
        read(slice, null, bytes, 0);
        return bytes;
    }

    /** For unique names only. */
    void put(String location, byte[] bytes);

    /** Returns false if the object exists, which may be through an earlier attempt of this very call. */
    boolean putIfAbsent(String location, byte[] bytes);

    /** Streams a large object in bounded memory. */
    Upload upload(String location);

    Optional<ObjectInfo> stat(String location);

    /** The first {@code limit} objects, in name order, below a folder whose name ends in a slash. */
    List<ObjectInfo> list(String folder, int limit);

    /** Absent objects are ignored. */
    void delete(List<String> locations);

    /** The absolute URI under which other programs find an object or a folder. */
    default String uriOf(String location) {
        return location;
    }

    @Override
    default void close() {}
}
