package io.tidemark.timeline.log.terms;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The puts of one slot. The first two take its pair of names, and each repeat a further one. Below level 7 some nodes see only
 * the pair, so until one of those is stored, a repeat is the conditional put of the second.
 */
final class SlotPuts {
    private static final int LEVEL_OF_FURTHER_COPIES = 7;

    private final TermLog log;
    private final Segment segment;
    private final long slot;
    private final byte[] bytes;
    private final boolean needsThePair;
    private final AtomicInteger sent = new AtomicInteger();
    private volatile boolean pairHasIt;

    /** @param level the table's before this slot */
    SlotPuts(TermLog log, Segment segment, long slot, byte[] bytes, int level) {
        this.log = log;
        this.segment = segment;
        this.slot = slot;
        this.bytes = bytes;
        this.needsThePair = level < LEVEL_OF_FURTHER_COPIES;
    }

    void putNext() {
        int number = sent.getAndIncrement();
        if (number == 0) {
            log.putFirstCopy(segment, slot, bytes);
            pairHasIt = true;
        } else if (number == 1 || (needsThePair && !pairHasIt)) {
            log.putOnce(segment.slot(slot).second(), bytes);
            pairHasIt = true;
        } else {
            log.putOnce(segment.furtherCopy(slot, Integer.toString(number)), bytes);
        }
    }

    /** Whether it has two copies, and every node can find one. A put that was answered may have gone to another bucket. */
    boolean areShownBy(Top top) {
        List<String> copies = top.copiesOf(segment, slot);
        pairHasIt = segment.slot(slot).both().stream().anyMatch(copies::contains);
        return copies.size() >= 2 && (pairHasIt || !needsThePair);
    }
}
