package io.tidemark.store;

import io.tidemark.core.DamagedObjectException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The checks that every store makes of a ranged read. */
public final class ReadChecks {
    private ReadChecks() {}

    public static void requireValid(Slice slice, byte[] target, int targetOffset) {
        if (slice.offset() < 0 || slice.length() < 0 || slice.offset() + slice.length() < 0) {
            throw new DamagedObjectException(slice.location(), "it cannot hold " + range(slice));
        }
        Objects.checkFromIndexSize(targetOffset, slice.length(), target.length);
    }

    /** Checks that the object is the expected one and holds the whole slice. */
    public static void requireMatch(Slice slice, @Nullable String expectedEtag, ObjectInfo found) {
        if (expectedEtag != null && !expectedEtag.equals(found.etag())) {
            throw new DamagedObjectException(
                    slice.location(),
                    "it has changed: its ETag is " + found.etag() + " and was " + expectedEtag
                            + ". If it was only touched or restored, run `tidemark repair TABLE`.");
        }
        if (slice.offset() + slice.length() > found.size()) {
            throw tooShort(slice);
        }
    }

    public static DamagedObjectException tooShort(Slice slice) {
        return new DamagedObjectException(slice.location(), "it is too short to hold " + range(slice));
    }

    private static String range(Slice slice) {
        return slice.length() + " bytes at offset " + slice.offset();
    }
}
