package io.tidemark.store.wrapper;

import io.tidemark.store.Distance;
import io.tidemark.store.ObjectStore;

/** A store that answers in microseconds, such as a local folder. */
public final class NearStore extends ForwardingStore {
    public NearStore(ObjectStore inner) {
        super(inner);
    }

    @Override
    public Distance distance() {
        return Distance.NEAR;
    }
}
