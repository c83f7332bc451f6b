package io.tidemark.timeline.log;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** What a {@link SlotReader} needs of its {@link Timeline}. */
public interface LogView {
    /** An overtaking search leaves more to the one in turn. */
    int MOST_BYTES_TO_REPLAY_TWICE = 256 << 10;

    /** The newest that is known. */
    Head head();

    /**
     * Starts to ask the sequencer that a head names. It never fails.
     *
     * @param evenIfRemote or else only if it runs in this process
     */
    CompletableFuture<Optional<Vouch>> askSequencer(Head from, boolean evenIfRemote);

    /** Tells the lookout of the first few slots after a head, which may be no part of the history. */
    void sight(long after, List<byte[]> batches);

    /** Begins to tell other servers of a slot that is in the store. Running the result waits until it may be shown. */
    Runnable announce(long slot);

    Head replay(Head from, List<byte[]> batches, LongFunction<String> locationOfSlot);

    /** Shows a head that is part of the history. Returns the newest one that is known. */
    Head advance(Head confirmed);

    /** The outcome of a search that begins after this call, and overtakes none. */
    Head awaitSearchInTurn();

    /** A log that ends before this instant is damaged. */
    long promisedInstant();
}
