package io.tidemark.migrate;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.concurrent.atomic.AtomicInteger;

/** Takes so many puts for tables, and then none, as if its server had crashed. */
final class DyingStore extends ForwardingStore {
    private final AtomicInteger putsLeft;

    DyingStore(ObjectStore inner, int puts) {
        super(inner);
        this.putsLeft = new AtomicInteger(puts);
    }

    boolean isDead() {
        return putsLeft.get() < 0;
    }

    @Override
    public void put(String location, byte[] bytes) {
        count(location);
        super.put(location, bytes);
    }

    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        count(location);
        return super.putIfAbsent(location, bytes);
    }

    private void count(String location) {
        if (location.matches("(log|tables|witness/@released)/.*") && putsLeft.decrementAndGet() < 0) {
            throw ErrorCode.UNAVAILABLE.error("The server has crashed");
        }
    }
}
