package io.tidemark.engine;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.time.Duration;

/** Carries a message to a server's {@code handle} method and brings back its reply. */
public interface Transport {
    /** That node has too little memory for the message. It is still {@code unavailable}, since another may take over. */
    final class TooLong extends TidemarkException {
        public TooLong(String url, String problem) {
            super(ErrorCode.UNAVAILABLE, "Cannot call " + url + ": " + problem, null);
        }
    }

    /** Throws {@code unavailable} if no reply comes in time; the message may still have been delivered. */
    byte[] call(String url, byte[] message, Duration timeout);

    /** As {@link #call}, to a worker's {@code handle} method. */
    default byte[] askWorker(String url, byte[] message, Duration timeout) {
        throw ErrorCode.UNAVAILABLE.error("Cannot call the worker " + url + ": only servers can be reached");
    }
}
