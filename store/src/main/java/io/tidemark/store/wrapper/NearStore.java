package io.tidemark.store.wrapper;

import io.tidemark.store.Excerpt;
import java.util.List;
import io.tidemark.store.ObjectStore;
import io.tidemark.core.Scheduler;
/** A store that answers in microseconds, such as a local folder. More threads would only fight over the cores. */
public final class NearStore extends ForwardingStore {
    public NearStore(ObjectStore inner) {
        super(inner);
    }

    @Override
    public int usefulParallelism() {
        return Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    }

    @Override
    public List<byte[]> readParts(Excerpt excerpt, Scheduler scheduler) {
        return excerpt.parts().stream().map(part -> read(part, excerpt.etag())).toList();
    }
}
