package io.tidemark.store;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.gate.Gates;
import io.tidemark.store.health.StoreHealth;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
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
        return read(slice, null);
    }

    default byte[] read(Slice slice, @Nullable String etag) {
        byte[] bytes = new byte[Math.toIntExact(slice.length())];
        read(slice, etag, bytes, 0);
        return bytes;
    }

    /** The bytes of each part, as windows on arrays. Lookups read this way, so a cache answers it where there is one. */
    default List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
        return distance().reads().read(this, excerpt.etag(), excerpt.parts(), scheduler);
    }

    /**
     * As {@link #readParts}, for many small parts that the visitor checks by itself. It gets each one's bytes, which last until it
     * returns, and its index.
     */
    default void visitParts(Excerpt excerpt, Scheduler scheduler, ObjIntConsumer<ByteBuffer> visitor) {
        List<ByteBuffer> parts = readParts(excerpt, scheduler);
        for (int i = 0; i < parts.size(); i++) {
            visitor.accept(parts.get(i), i);
        }
    }

    /** How a near store does {@link #visitParts}. Unlike that, wrappers pass it on whole. */
    default void readInTurn(Excerpt excerpt, ObjIntConsumer<ByteBuffer> visitor) {
        for (int i = 0; i < excerpt.parts().size(); i++) {
            visitor.accept(ByteBuffer.wrap(read(excerpt.parts().get(i), excerpt.etag())), i);
        }
    }

    /** As {@link #readParts}, for one part of an extent. */
    default byte[] readPart(
            Slice extent, @Nullable String etag, long relativeOffset, long length, Scheduler scheduler) {
        Excerpt excerpt = new Excerpt(extent, etag, List.of(extent.slice(relativeOffset, length)));
        // A lone part shares its array with no other.
        return readParts(excerpt, scheduler).get(0).array();
    }

    default Distance distance() {
        return Distance.FAR;
    }

    /** Names the location's machine, or on AWS its bucket, unless that holds neither the log nor uploads. */
    default Optional<String> sharedEndpointOf(String location) {
        return Optional.of("");
    }

    default Capabilities capabilitiesOf(String location) {
        return Capabilities.MEMORY;
    }

    /** Those that its requests pass, if any of them can go to a bucket. */
    default Optional<Gates> gates() {
        return Optional.empty();
    }

    /** Whether a further copy of a read would take no room that others wait for, and would repeat no refused request. */
    default boolean hasSpareRoom(String location) {
        return true;
    }

    /** Asks once for an object that is absent, to see how long the store takes. */
    default void ping(String location) {
        try {
            get(location);
        } catch (MissingObjectException expected) {
            // That is the answer.
        }
    }

    default StoreHealth health() {
        return StoreHealth.UNWATCHED;
    }

    /**
     * For unique names only. A store may leave an object out of a listing while a repeat of this request lands, so a name that
     * listings must show takes {@link #putIfAbsent}. The exception is a slot of a log, which is sent only once.
     */
    void put(String location, byte[] bytes);

    /** Returns false if the object exists, which may be through an earlier attempt of this very call. */
    boolean putIfAbsent(String location, byte[] bytes);

    /** Streams a large object in bounded memory. */
    Upload upload(String location);

    /** Has the store itself copy that version of an object to a unique name. False if it cannot, or the version is not there. */
    default boolean copyWithin(ObjectInfo original, String location) {
        return false;
    }

    Optional<ObjectInfo> stat(String location);

    /**
     * A {@link #stat} and a read of up to that many last bytes, in one request. Empty if the store does not answer so, for whatever
     * reason, and {@code stat} then tells.
     */
    default Optional<ObjectEnd> readEnd(String location, int bytes) {
        return Optional.empty();
    }

    /** The first {@code limit} objects, in name order, below a folder whose name ends in a slash. */
    List<ObjectInfo> list(String folder, int limit);

    /**
     * Up to {@code limit} objects below a folder. This is how to go through a folder that one {@link #list} should not hold.
     *
     * @param from {@link ListPage#START}, a page's {@code next}, or {@link ListPage#after} a name
     */
    default ListPage page(String folder, String from, int limit) {
        return ListPage.endingByName(
                from.equals(ListPage.START)
                        ? list(folder, limit)
                        : listAfter(folder, ListPage.nameIn(from, folder).orElseThrow(), limit),
                limit);
    }

    /**
     * As {@link #list}, from the first name after {@code after}. A bucket then need not step over what was deleted before it. It is
     * exact only among names of one pattern, such as a log's numbers. Among others a bucket may pass over some, or end early.
     */
    default List<ObjectInfo> listAfter(String folder, String after, int limit) {
        return list(folder, Integer.MAX_VALUE).stream()
                .filter(found -> found.location().compareTo(after) > 0)
                .limit(limit)
                .toList();
    }

    /** Differs between an object and a copy that was put in its place, but not with its owner or mode. Empty if it is absent. */
    default Optional<String> arrivalOf(String location) {
        return stat(location).map(ObjectInfo::etag);
    }

    /** When an object was last written, by its store's clock. Empty if it is absent, or the store keeps no times. */
    default Optional<Instant> modifiedAt(String location) {
        return Optional.empty();
    }

    /** Whether a request for this object that was signed at that time, by the store's clock, is too old for it. It tries one. */
    default boolean refusesRequestsFrom(Instant signed, String location) {
        return false;
    }

    /** Absent objects are ignored. */
    void delete(List<String> locations);

    /**
     * Where deleting only hides an object, as in a versioned bucket, erases those below a folder that were deleted by a
     * time. Returns the hidden ones that are left, other than those that are {@code spared}. Several threads may ask that at once.
     */
    default List<OldVersion> eraseOldVersions(String folder, long deletedByMillis, Predicate<String> spared) {
        return List.of();
    }

    /** Discards some of the unfinished writes below these folders, which fails their writers. Returns the others. Several threads may ask {@code doomed} at once. */
    default List<Unfinished> discardUnfinished(List<String> folders, Predicate<Unfinished> doomed) {
        return List.of();
    }

    /**
     * Has the disk caches in front of this store erase what they have of objects that are gone. One that is out of reach does so within a day.
     *
     * @param alsoFrom they also erase the objects whose locations begin with it
     */
    default void eraseCached(@Nullable String alsoFrom) {}

    /** The absolute URI under which other programs find an object or a folder. */
    default String uriOf(String location) {
        return location;
    }

    @Override
    default void close() {}
}
