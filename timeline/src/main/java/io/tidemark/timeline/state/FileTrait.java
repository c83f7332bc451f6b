package io.tidemark.timeline.state;

import io.tidemark.store.Locations;
import java.util.function.Predicate;

/** What a {@link FileSet} can select files by. Pages store them by their order, so a new one needs a new form of page, unless no earlier file has it. */
public enum FileTrait {
    REMOVED(DataFile::removed),
    WITH_VECTOR(file -> file.vector() != null),
    OUTSIDE_STORE(file -> file.source().outsideStore()),
    WITH_PATH_VALUES(file -> !file.source().binding().constants().isEmpty()),
    WITH_QUIRK(file -> file.source().binding().quirk() != null),
    NOT_UPSERTED(file -> !file.upserted()),
    REGISTERED(DataFile::registered),
    IN_LAKE_ON_S3(file -> Locations.isS3Uri(file.source().location())),
    NOT_IMPORTED(file -> !file.imported()),
    WITH_STORED_SUMS(file -> file.source().storedSums() != null),
    /** It was taken in place, and nothing has yet taken its sums or found that it needs none. */
    NOT_SUMMED(file -> (file.source().etag() != null || file.source().digest() != null)
            && file.source().blockSums() == null),
    /** Its path may have a folder that is named for a value. */
    WITH_SIGN_IN_PATH(file ->
            file.source().location().contains("=") || file.source().location().contains("%3")),
    OF_FIRST_REVISION(
            file -> file.source().etag() != null && file.source().binding().revision() == 0),
    UNCHECKED(file -> file.source().binding().unchecked()),
    IN_ONE_PARTITION(file -> file.partition() != null);

    private final Predicate<DataFile> test;

    FileTrait(Predicate<DataFile> test) {
        this.test = test;
    }

    boolean isOf(DataFile file) {
        return test.test(file);
    }

    long bit() {
        return 1L << ordinal();
    }

    static long bitsOf(DataFile file) {
        long bits = 0;
        for (FileTrait trait : values()) {
            bits |= trait.isOf(file) ? trait.bit() : 0;
        }
        return bits;
    }
}
