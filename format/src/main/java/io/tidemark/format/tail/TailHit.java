package io.tidemark.format.tail;

import java.util.Optional;

/** A key whose hash matches a write in the tail. Only {@link TailSearch#confirm} can tell whether the keys match. */
public final class TailHit {
    final byte[] key;
    final WriteOrder after;
    final boolean wantsLatest;
    TailEntry entry;
    boolean confirmed;

    TailHit(byte[] key, WriteOrder after, boolean wantsLatest, TailEntry entry) {
        this.key = key;
        this.after = after;
        this.wantsLatest = wantsLatest;
        this.entry = entry;
    }

    /** The write of this very key, once confirmed. */
    public Optional<TailEntry> write() {
        return confirmed ? Optional.of(entry) : Optional.empty();
    }
}
