package io.tidemark.format.tail;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A key that may have a write in the tail. Only {@link TailSearch#confirm} can tell whether it has. */
public final class TailHit {
    /** With all that a search keeps for it. */
    public static final int HEAP_BYTES = 256;

    final long hash;
    private final byte[] key;
    private final boolean digested;
    private final boolean wantsLatest;
    private final Predicate<PartKeys> parts;
    private WriteOrder after;
    private WriteOrder through;
    private @Nullable TailEntry candidate;
    private boolean confirmed;

    /**
     * @param digested the key's digest stands in for it
     * @param parts those whose writes count, in a search for the first
     */
    TailHit(
            byte[] key,
            boolean digested,
            long hash,
            WriteOrder after,
            WriteOrder through,
            boolean wantsLatest,
            Predicate<PartKeys> parts,
            @Nullable TailEntry candidate) {
        this.key = key;
        this.digested = digested;
        this.hash = hash;
        this.after = after;
        this.through = through;
        this.wantsLatest = wantsLatest;
        this.parts = parts;
        this.candidate = candidate;
    }

    /** The write of this very key, once confirmed. */
    public Optional<TailEntry> write() {
        return confirmed ? Optional.of(candidate()) : Optional.empty();
    }

    boolean hasCandidate() {
        return candidate != null;
    }

    TailEntry candidate() {
        return Objects.requireNonNull(candidate);
    }

    void seekIn(TailIndex tail) {
        candidate = wantsLatest ? tail.last(hash, after, through) : tail.first(hash, after, through, parts);
    }

    /** Takes writes with its hash, in any order. */
    synchronized void consider(TailEntry write) {
        WriteOrder order = write.order();
        if (order.compareTo(after) > 0
                && order.compareTo(through) <= 0
                && parts.test(write.part())
                && !write.ignored()
                && (candidate == null || wantsLatest == (order.compareTo(candidate.order()) > 0))) {
            candidate = write;
        }
    }

    /** Takes what the candidate's key set holds. If that is another key, the search must go on beyond it. */
    void compareWith(byte[] written) {
        boolean erased = candidate().part().keys().digested();
        confirmed = Arrays.equals(digestIf(digested && !erased, written), digestIf(erased && !digested, key));
        if (!confirmed) {
            WriteOrder tried = candidate().order();
            if (wantsLatest) {
                through = tried.previous();
            } else {
                after = tried;
            }
            candidate = null;
        }
    }

    private static byte[] digestIf(boolean needed, byte[] key) {
        return needed ? KeySetFormat.digestOf(key, 0, key.length) : key;
    }
}
