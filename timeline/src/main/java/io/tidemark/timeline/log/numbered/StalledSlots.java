package io.tidemark.timeline.log.numbered;

import io.tidemark.core.Envelope;
import io.tidemark.core.MissingObjectException;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.LogNames;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * Takes a log past a put that has stalled in a store that {@linkplain io.tidemark.store.Capabilities#locksNames locks its name}. That put may
 * still land, so the slot can only be decided for the same batch, which its {@linkplain SlotCopies copy} does.
 *
 * <pre>
 * copies/drafts/TOKEN-N  the batch that a sequencer is about to put after the one with that token. It decides nothing.
 * copies/holes/N         the log may have gone on while slot N had only its copy
 * </pre>
 *
 * Both go with the trim. See journal/bugs/minio-locks-a-slot-during-a-put.md.
 */
final class StalledSlots {
    private static final int FEATURE_LEVEL = 5;
    private static final Envelope HOLE = new Envelope("TMGP", 1);

    private final ObjectStore store;
    private final NumberedLog log;
    private final String drafts;
    private final String holes;

    StalledSlots(ObjectStore store, NumberedLog log) {
        this.store = store;
        this.log = log;
        this.drafts = log.nearWitness().folder() + SlotCopies.FOLDER + "drafts/";
        this.holes = log.nearWitness().folder() + SlotCopies.FOLDER + "holes/";
    }

    boolean mayFollow(TableState state) {
        return state.header().level() >= FEATURE_LEVEL
                && SlotCopies.mayFollow(state)
                && store.capabilitiesOf(holes).locksNames();
    }

    void putDraft(Head before, byte[] batch) {
        store.putIfAbsent(draftName(before), batch);
    }

    Optional<byte[]> draftAfter(Head before) {
        try {
            return Optional.of(store.get(draftName(before)))
                    .filter(bytes -> Envelope.isIntact(bytes) && !SlotCopies.isClaim(bytes.length));
        } catch (MissingObjectException absent) {
            return Optional.empty();
        }
    }

    void awaitUnlocked(long slot) {
        store.ping(log.slot(slot));
    }

    /** Returns true if the slot is absent, and is now this batch's. */
    boolean decideByCopy(long slot, byte[] batch) {
        if (log.highestSlotAfter(slot - 1) > 0) {
            return false;
        }
        // An empty one would pass for a claim, and stay for ever.
        store.putIfAbsent(
                holes + LogNames.digits(slot), HOLE.seal(LogNames.digits(slot).getBytes(StandardCharsets.UTF_8)));
        return log.copies().put(slot, batch);
    }

    /** Whether the log may have gone on while this slot was absent. A trim takes the mark, so the boundary is asked after it. */
    boolean mayHavePassed(long slot) {
        return (store.capabilitiesOf(holes).locksNames() || log.mayBeSwapped())
                && (store.stat(holes + LogNames.digits(slot)).isPresent() || log.isBelowBoundary(slot));
    }

    /** Waits for as long as one is locked. */
    void fillHolesThrough(long slot) {
        holes().stream()
                .filter(hole -> hole <= slot && !log.isBelowBoundary(hole))
                .forEach(log::storeFromItsCopy);
    }

    List<Long> holes() {
        return !store.capabilitiesOf(holes).locksNames()
                ? List.of()
                : store.list(holes, Integer.MAX_VALUE).stream()
                        .map(found -> LogNames.number(found.location()))
                        .toList();
    }

    private String draftName(Head before) {
        return draftName(before.token(), before.slot() + 1);
    }

    String draftName(String previousToken, long slot) {
        return drafts + previousToken + "-" + LogNames.digits(slot);
    }
}
