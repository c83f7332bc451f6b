package io.tidemark.node.http;

import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;

/** How long a request has been held up by its client. One that trickles is as stalled as one that has stopped. */
final class ClientPace {
    private static final int PROGRESS_BYTES = 256 << 10;

    interface Transfer {
        /** Returns how many bytes it moved. */
        int run() throws IOException;
    }

    private long bytes;
    private long waitedNanos;
    private volatile OptionalLong stalledSinceNanos = OptionalLong.empty();

    int transfer(Transfer transfer) throws IOException {
        long sinceNanos = System.nanoTime() - waitedNanos;
        stalledSinceNanos = OptionalLong.of(sinceNanos);
        try {
            int count = transfer.run();
            bytes += Math.max(0, count);
            waitedNanos = bytes < PROGRESS_BYTES ? System.nanoTime() - sinceNanos : 0;
            bytes %= PROGRESS_BYTES;
            return count;
        } finally {
            stalledSinceNanos = OptionalLong.empty();
        }
    }

    /** The time spent waiting since the last 256 KiB, or zero unless the request is waiting now. */
    Duration stalledFor() {
        OptionalLong since = stalledSinceNanos;
        return since.isPresent() ? Duration.ofNanos(System.nanoTime() - since.getAsLong()) : Duration.ZERO;
    }
}
