package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/**
 * Packed files in their place in a table.
 *
 * @param packedAt the instant of the record that brought it. With the checksum of its files, that names it for good.
 * @param adoptedAt the instant that added its files, if they were packed beforehand, or else 0
 * @param foldedThrough likewise, what their {@link DataFile#foldedThrough} counts from
 * @param expired the places of the files that have expired since
 * @param packed null only inside a checkpoint, which keeps it in an object of its own
 * @param removals those since it was packed that left the files packed, or null for none
 */
public record FilePage(
        long packedAt,
        int checksum,
        long firstId,
        long adoptedAt,
        long foldedThrough,

        TreePSet<Integer> expired,
        @Nullable PackedFiles packed,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Removal> removals) {

    public static final int LEVEL_OF_REMOVALS = 5;

    /** @param places the words of a bit set */
    public record Removal(long instant, List<Long> places) {
        boolean takes(int place) {
            return place / Long.SIZE < places.size() && (places.get(place / Long.SIZE) & (1L << place)) != 0;
        }
    }

    public static FilePage of(PackedFiles files, long firstId, long instant) {
        int checksum = Envelope.checksum(files.bytes(), 0, files.bytes().length);
        return new FilePage(instant, checksum, firstId, 0, 0, TreePSet.empty(), files, null);
    }

    public PackedFiles files() {
        return Objects.requireNonNull(packed);
    }

    public FilePage withPacked(@Nullable PackedFiles same) {
        return new FilePage(packedAt, checksum, firstId, adoptedAt, foldedThrough, expired, same, removals);
    }

    /** The id after its last file's. */
    public long endId() {
        return idAt(files().count() - 1) + 1;
    }

    /** How many of its files have not expired. */
    public int remaining() {
        return files().count() - expired.size();
    }

    FilePage adopted(long id, long instant, long folded) {
        return new FilePage(packedAt, checksum, id, instant, folded, expired, packed, removals);
    }

    FilePage expiring(int place) {
        return new FilePage(
                packedAt, checksum, firstId, adoptedAt, foldedThrough, expired.plus(place), packed, removals);
    }

    FilePage removing(BitSet places, long instant) {
        List<Removal> all = new ArrayList<>(removals == null ? List.of() : removals);
        all.add(new Removal(instant, Arrays.stream(places.toLongArray()).boxed().toList()));
        return new FilePage(packedAt, checksum, firstId, adoptedAt, foldedThrough, expired, packed, List.copyOf(all));
    }

    long removedAt(int place) {
        for (int i = 0; removals != null && i < removals.size(); i++) {
            if (removals.get(i).takes(place)) {
                return removals.get(i).instant();
            }
        }
        return files().removedAt(place);
    }

    boolean anyHas(FileTrait trait) {
        return files().anyHas(trait) || (trait == FileTrait.REMOVED && removals != null);
    }

    boolean has(int place, FileTrait trait) {
        return trait == FileTrait.REMOVED ? removedAt(place) != DataFile.NOT_REMOVED : files().has(place, trait);
    }

    long idAt(int place) {
        return firstId + files().ids().get(place);
    }

    /** The first place with at least this id. */
    int placeFrom(long id) {
        return id <= firstId ? 0 : files().ids().firstFrom(id - firstId);
    }

    /** Negative if it never had the file, or that has expired. */
    int placeOf(long id) {
        long ifNoGaps = id - firstId;
        int place = ifNoGaps < files().count() && idAt((int) ifNoGaps) == id ? (int) ifNoGaps : placeFrom(id);
        return place < files().count() && idAt(place) == id && !hasExpired(place) ? place : -1;
    }

    boolean hasExpired(int place) {
        return !expired.isEmpty() && expired.contains(place);
    }

    /** See {@link FileQuery#withDeletes}. */
    BitSet placesWithDeletes(Predicate<FileDeletes> test) {
        return files().worstDeletes().stream().anyMatch(test)
                ? files().places(place -> files().has(place, FileTrait.WITH_VECTOR) && test.test(deletesAt(place)))
                : new BitSet(0);
    }

    FileDeletes deletesAt(int place) {
        return files().deletes(place, firstId, foldedThrough);
    }

    DataFile fileAt(int place) {
        return files().file(place, firstId, adoptedAt, foldedThrough, removedAt(place));
    }
}
