package io.tidemark.engine.cluster.server;

import io.tidemark.core.ErrorCode;
import io.tidemark.timeline.state.TableState;
import java.util.Optional;

/**
 * Whoever asked for a change. A request may have lain in a frozen server's socket since before what the server now sees.
 * But if its caller still waits after the server has looked, it had not yet given up and gone on to later requests.
 */
@FunctionalInterface
public interface Caller {
    /** A caller in this process. */
    Caller PRESENT = () -> true;

    boolean waiting();

    /** If so, its request gets a first attempt even when it does not seem to wait. */
    default boolean mayHalfClose() {
        return false;
    }

    /** The caller may have sent its request before it heard of anything after this instant. */
    default long seenInstant() {
        return Long.MAX_VALUE;
    }

    /** 32 random hex digits that all copies of one request share, if its sender gives them. */
    default Optional<String> requestTag() {
        return Optional.empty();
    }

    /**
     * The request gives only a name, and may be a late copy of a drop that meant an earlier table of it. A caller that can be
     * asked throws unless it has seen this one.
     */
    default void confirmDrop(String name, String tableId) {}

    /** As {@link #confirmDrop}, for a creation of a name that has had so many tables. */
    default void confirmCreation(String name, int generation) {}

    /** A copy of the caller's commit was rejected. A caller that cannot show that it has heard so throws. */
    default void confirmRetry(TableState table) {}

    /** Call it after reading what the change is bound to, never before. */
    default void checkWaiting() {
        if (!waiting()) {
            throw ErrorCode.UNAVAILABLE.error(
                    "The client has closed its connection, so the request may be out of date. Keep it open until the reply.");
        }
    }
}
