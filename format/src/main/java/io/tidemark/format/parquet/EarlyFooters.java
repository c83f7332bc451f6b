package io.tidemark.format.parquet;

import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The store as one commit sees it, which asks for its files' footers before it knows its table. */
public final class EarlyFooters extends ForwardingStore {
    private final Scheduler scheduler;
    private final Map<String, CompletableFuture<Optional<ObjectEnd>>> ends = new HashMap<>();

    public EarlyFooters(ObjectStore inner, Scheduler scheduler, List<String> files) {
        super(inner);
        this.scheduler = scheduler;
        files.stream()
                .filter(Locations::isS3Uri)
                .forEach(file ->
                        ends.put(file, scheduler.fork(() -> inner.readEnd(file, Trailer.LEAST_FIRST_READ_BYTES))));
    }

    @Override
    public Optional<ObjectEnd> readEnd(String location, int bytes) {
        CompletableFuture<Optional<ObjectEnd>> early =
                bytes == Trailer.LEAST_FIRST_READ_BYTES ? ends.get(location) : null;
        return early == null ? super.readEnd(location, bytes) : scheduler.await(early);
    }
}
