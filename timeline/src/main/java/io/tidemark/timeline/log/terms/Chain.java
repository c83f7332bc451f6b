package io.tidemark.timeline.log.terms;

import io.tidemark.core.MissingObjectException;
import java.util.List;
import java.util.Optional;

/** The slots that lead to the end of one listing. A deposed sequencer's last slot has the number of another, and is left out. */
public final class Chain {
    private final TermLog log;
    private final List<Fence> newestFirst;
    private final long end;

    Chain(TermLog log, List<Fence> newestFirst, long end) {
        this.log = log;
        this.newestFirst = newestFirst;
        this.end = end;
    }

    /** Above {@link #end} if it has none. */
    public long start() {
        return newestFirst.isEmpty() ? end + 1 : newestFirst.getLast().segment().firstSlot();
    }

    Optional<Segment> oldest() {
        return newestFirst.reversed().stream().map(Fence::segment).findFirst();
    }

    public long end() {
        return end;
    }

    /** The batch. Empty if it has been trimmed or lost. */
    public Optional<byte[]> find(long slot) {
        try {
            return slot > end ? Optional.empty() : Optional.of(read(slot));
        } catch (MissingObjectException gone) {
            return Optional.empty();
        }
    }

    byte[] read(long slot) {
        Fence fence = fenceOf(slot).orElseThrow(() -> new MissingObjectException(locationOf(slot)));
        return log.readSlot(fence, slot);
    }

    String locationOf(long slot) {
        return log.locationOf(
                fenceOf(slot).map(fence -> fence.segment().slot(slot).first()).orElse(""));
    }

    private Optional<Fence> fenceOf(long slot) {
        return newestFirst.stream()
                .filter(fence -> fence.segment().firstSlot() <= slot)
                .findFirst();
    }
}
