package io.tidemark.timeline.state;

import java.util.function.Predicate;

/** What a {@link FileSet} can select files by. Unlike a predicate, a trait can be counted for a range of files in advance. */
public enum FileTrait {
    REMOVED(DataFile::removed),
    WITH_VECTOR(file -> file.vector() != null),
    OUTSIDE_STORE(file -> file.source().outsideStore()),
    WITH_PATH_VALUES(file -> !file.source().binding().constants().isEmpty()),
    WITH_QUIRK(file -> file.source().binding().quirk() != null),
    NOT_UPSERTED(file -> !file.upserted());

    private final Predicate<DataFile> test;

    FileTrait(Predicate<DataFile> test) {
        this.test = test;
    }

    boolean isOf(DataFile file) {
        return test.test(file);
    }
}
