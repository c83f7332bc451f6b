package io.tidemark.format.parquet;

import io.tidemark.core.HeapGate;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Scheduler;
import java.util.function.Supplier;

/**
 * Bounds the decoded footers that a process has in use at once. So that no wait goes in a circle, work takes its turns in
 * this order: {@link #CHECKING}, the {@link HeapGate}, {@link #DECODING}.
 */
final class FooterTurns {
    /** For work that keeps a footer while it reads the file's pages. */
    static final FooterTurns CHECKING = new FooterTurns(HeapGate.CAPACITY);

    /** For work that waits for nothing but the footer's bytes. */
    static final FooterTurns DECODING = new FooterTurns(HeapGate.CAPACITY / 2);

    /** For the parts of commits, which must not wait behind an import whose store hangs. */
    static final FooterTurns OF_OWN_FILES = new FooterTurns(HeapGate.CAPACITY / 4);

    /** The bytes, Thrift's objects and the footer that is made of them. */
    private static final long HELD_BYTES_PER_BYTE = 16;

    /** Hundreds of these fit at once, so they never wait. */
    private static final int SMALL_FOOTER_BYTES = 16 << 10;

    private final HeapShare share;

    private FooterTurns(long capacity) {
        this.share = new HeapShare(capacity);
    }

    <T> T during(Scheduler scheduler, int footerBytes, Supplier<T> work) {
        return footerBytes > SMALL_FOOTER_BYTES
                ? share.during(scheduler, HELD_BYTES_PER_BYTE * footerBytes, work)
                : work.get();
    }
}
