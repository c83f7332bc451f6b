package io.tidemark.engine.lookup;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.verify.SourceVerdict;
import io.tidemark.engine.verify.Surveyors;
import io.tidemark.format.tail.FreshHashes;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What a reader needs from the server that follows its table. */
public interface TableSource {
    /** In a report of a damaged object that holds only keys. */
    long NO_INDEX = -1;

    /** A state that has every commit that was acknowledged before this call. */
    TableState fresh();

    /** As {@link #fresh}. If that takes a while, the calling thread runs {@code meanwhile} as it waits. */
    default TableState fresh(Runnable meanwhile) {
        return fresh();
    }

    /** A state that has every commit that was acknowledged that long before this call. */
    default TableState within(Duration lag) {
        return fresh();
    }

    /** The newest state that is at hand, which may lack commits. */
    default TableState known() {
        return fresh();
    }

    /**
     * As {@link #within}, for the commits of a followed table's source too. Its last snapshots may be {@linkplain TableState#recordedThrough unrecorded}.
     *
     * @param meanwhile as for {@link #fresh(Runnable)}, if no lag is allowed
     */
    default TableState ofSource(Duration lag, Runnable meanwhile) {
        return lag.isZero() ? fresh(meanwhile) : within(lag);
    }

    /** The newest such state that is at hand. */
    default TableState knownOfSource() {
        return known();
    }

    /** As {@link #fresh}, with the unrecorded snapshot that a read may have given this instant. */
    default TableState freshThrough(long instant) {
        return fresh();
    }

    /** For reading the keys and the deletes that such states name. */
    default ObjectStore withUnrecorded(ObjectStore store) {
        return store;
    }

    /** Whether {@link #known} needs no request. */
    default boolean loaded() {
        return true;
    }

    /** Each reader asks once. */
    default TimeUnits timeUnits() {
        return TimeUnits.MICROSECONDS;
    }

    default FreshHashes freshHashes() {
        return FreshHashes.NONE;
    }

    /**
     * Has the tail settled through an instant, and returns whether that was done.
     *
     * @param atAnyCost otherwise it gives up after a moment
     */
    default boolean settle(long instant, boolean atAnyCost) {
        return false;
    }

    /** Asks for the index's entries in this object to be made again. */
    void reportDamagedRun(long indexId, String location);

    /** Is told of a read that failed with no word of damage, which may yet be the fault of one object. */
    default void noteFailedRead(TidemarkException failure) {}

    /** Returns once the instants that need this object have expired, if a followed table has rightly lost it. */
    default void explainLostFile(String location) {}

    /** It gets the id of each live row's file, and throws {@code unavailable} if a followed table may lack deletes of that file. */
    default LongConsumer checkOfDeletes(TableState state, long instant) {
        return _ -> {};
    }

    /** The oldest instant that is known to have all the commits which a followed table's source had acknowledged that long ago. */
    default long oldestInstantWithin(Duration lag) {
        return Long.MAX_VALUE;
    }

    /** The instant of the last snapshot, up to some instant, that a look within that lag has found as the source's current one. */
    default OptionalLong headWithin(Duration lag, long through) {
        return OptionalLong.empty();
    }

    /** Compares an instant of a followed table with its source, and gives what that adds to a verification. */
    default SourceVerdict compareWithSource(TableState state, long instant) {
        return SourceVerdict.NONE;
    }

    /** The workers for one verification, or null if the reader is to do it alone. */
    default @Nullable Surveyors surveyors(TableState state) {
        return null;
    }

    default ReadWorkers readWorkers() {
        return ReadWorkers.NONE;
    }

    /** Does long work on a fresh state, and keeps cleanup away from what that state names, where it can. */
    default <T> T whilePinned(PinnedWork<T> work) {
        return work.on(fresh(), _ -> {});
    }

    interface PinnedWork<T> {
        /** @param goesNoFurther is given the last state that the work will use, so that cleanup can take what is written later */
        T on(TableState state, Consumer<TableState> goesNoFurther);
    }
}
