package io.tidemark.store.wrapper;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Excerpt;
import io.tidemark.store.JoinedReads;
import io.tidemark.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.List;

/** A store that answers in microseconds, such as a local folder. More threads would only fight over the cores. */
public final class NearStore extends ForwardingStore {
    private static final JoinedReads IN_TURN = new JoinedReads(16 << 10, 1);

    public NearStore(ObjectStore inner) {
        super(inner);
    }

    @Override
    public int usefulParallelism() {
        return Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    }

    @Override
    public boolean isNear() {
        return true;
    }

    @Override
    public int worthwhileReadBytes() {
        return 32 << 10;
    }

    @Override
    public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
        return IN_TURN.read(inner, excerpt.etag(), excerpt.parts(), scheduler);
    }
}
