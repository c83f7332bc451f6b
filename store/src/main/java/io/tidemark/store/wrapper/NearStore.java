package io.tidemark.store.wrapper;

import io.tidemark.core.Scheduler;
import io.tidemark.store.Distance;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;

/** A store that answers in microseconds, such as a local folder. */
public final class NearStore extends ForwardingStore {
    public NearStore(ObjectStore inner) {
        super(inner);
    }

    @Override
    public Distance distance() {
        return Distance.NEAR;
    }

    @Override
    public void visitParts(Excerpt excerpt, Scheduler scheduler, ObjIntConsumer<ByteBuffer> visitor) {
        inner.readInTurn(excerpt, visitor);
    }
}
