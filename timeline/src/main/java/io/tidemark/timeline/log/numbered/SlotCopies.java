package io.tidemark.timeline.log.numbered;

import io.tidemark.core.Envelope;
import io.tidemark.core.MissingObjectException;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.LogNames;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A second name for each slot, {@code copies/N} in the folder of its {@link Witness}. The sequencer puts its batch there
 * beside the slot itself. A server that would depose it first claims that name, and a claim is never deleted.
 *
 * <p>So a sequencer whose copy wins has not been deposed, whatever was trimmed, and no other batch can get that slot. The
 * copy stands in for a slot that is late or lost, and stays until the trim. See journal/decisions/a-commit-in-two-round-trips.md.
 */
public final class SlotCopies {

    private static final int FEATURE_LEVEL = 4;
    static final String FOLDER = Witness.COPIES;
    static final byte[] CLAIM = new Envelope("TMCL", 1).seal(new byte[0]);

    private final ObjectStore store;
    private final String folder;

    SlotCopies(ObjectStore store, String witnessFolder) {
        this.store = store;
        this.folder = witnessFolder + FOLDER;
    }

    /** Whether the slot after this state may get a copy. All servers must agree on that. */
    static boolean mayFollow(TableState state) {
        return state.header().level() >= FEATURE_LEVEL
                && !state.leader().url().isEmpty()
                && !state.header().dropped();
    }

    public static boolean isClaim(long bytes) {
        return bytes <= CLAIM.length;
    }

    /** Returns false if the name was claimed. */
    boolean put(long slot, byte[] batch) {
        return store.putIfAbsent(name(slot), batch)
                || stored(slot).filter(bytes -> Arrays.equals(bytes, batch)).isPresent();
    }

    /** Returns false if the slot is the sequencer's. Rivals share one claim, and the slot decides between them. */
    boolean claim(long slot) {
        return store.putIfAbsent(name(slot), CLAIM)
                || stored(slot).filter(bytes -> isClaim(bytes.length)).isPresent();
    }

    /** The requests of {@link RightOfWay} are numbered within a term, and stay as claims do. */
    void addRequestToPause(long epoch) {
        int number = 1;
        while (!store.putIfAbsent(requestToPause(epoch, number), CLAIM)) {
            number++;
        }
    }

    boolean hasRequestToPause(long epoch, int number) {
        return store.stat(requestToPause(epoch, number)).isPresent();
    }

    private String requestToPause(long epoch, int number) {
        return folder + "pause-" + number + "-" + LogNames.digits(epoch);
    }

    Optional<byte[]> read(long slot) {
        return stored(slot).filter(bytes -> !isClaim(bytes.length));
    }

    boolean has(long slot) {
        return store.stat(name(slot)).filter(found -> !isClaim(found.size())).isPresent();
    }

    void forgetThrough(long slot) {
        store.delete(through(slot));
    }

    /** With the drafts and the marks of holes. They outlive their slots if a trim is cut short, or if they land late. */
    List<String> through(long slot) {
        return store.list(folder, Integer.MAX_VALUE).stream()
                .filter(found -> !isClaim(found.size()) && isThrough(slot, found.location()))
                .map(ObjectInfo::location)
                .toList();
    }

    boolean isThrough(long slot, String location) {
        return location.startsWith(folder) && LogNames.number(location) <= slot;
    }

    private Optional<byte[]> stored(long slot) {
        try {
            return Optional.of(store.get(name(slot)));
        } catch (MissingObjectException absent) {
            return Optional.empty();
        }
    }

    String name(long slot) {
        return folder + LogNames.digits(slot);
    }
}
