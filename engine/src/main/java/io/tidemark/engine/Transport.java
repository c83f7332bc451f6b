package io.tidemark.engine;

import io.tidemark.core.ErrorCode;
import java.time.Duration;

/** Carries a message to a server's {@code handle} method and brings back its reply. */
public interface Transport {
    /** Throws {@code unavailable} if no reply comes in time; the message may still have been delivered. */
    byte[] call(String url, byte[] message, Duration timeout);

    /** As {@link #call}, to a worker's {@code handle} method. */
    default byte[] askWorker(String url, byte[] message, Duration timeout) {
        throw ErrorCode.UNAVAILABLE.error("Cannot call the worker " + url + ": only servers can be reached");
    }
}
