package io.tidemark.interop.covered;

import org.jspecify.annotations.Nullable;

/** A postcode or a key, with the right answer for it after each batch. One thread at a time changes it. */
final class Subject {
    private record Version(int batch, Digest rows, @Nullable Version before) {}

    private final String value;
    private volatile Version latest = new Version(Batch.FIRST_FILES, Digest.EMPTY, null);

    Subject(String value) {
        this.value = value;
    }

    String value() {
        return value;
    }

    Digest now() {
        return latest.rows;
    }

    boolean changedIn(int batch) {
        return latest.batch == batch;
    }

    void set(int batch, Digest rows) {
        Version last = latest;
        latest = new Version(batch, rows, last.batch == batch ? last.before : last);
    }

    Digest after(int batch) {
        Version version = latest;
        while (version.batch > batch && version.before != null) {
            version = version.before;
        }
        return version.rows;
    }
}
