package io.tidemark.client;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.PartWriter;
import io.tidemark.format.part.TableSpec;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.StoreHealth;
import java.util.Iterator;
import java.util.function.Supplier;

/** Writes parts straight to the store, with entries for the indexes that the table has as each part begins. */
final class StoreUploader implements Uploader {
    private final PartWriter parts;
    private final Scheduler scheduler;
    private final StoreHealth health;
    private final TableSpec first;
    private final Supplier<TableSpec> current;

    StoreUploader(ObjectStore store, Scheduler scheduler, TableSpec first, Supplier<TableSpec> current) {
        this.parts = new PartWriter(store, scheduler);
        this.scheduler = scheduler;
        this.health = store.health();
        this.first = first;
        this.current = current;
    }

    @Override
    public String upload(PartKind kind, Iterator<Object[]> rows, Omissions omissions) {
        return parts.write(first.schema(), scheduler.fork(this::currentSpec), kind, rows, omissions);
    }

    @Override
    public boolean mayDoBetter() {
        return health.hasChoice();
    }

    private TableSpec currentSpec() {
        TableSpec spec = current.get();
        if (!spec.id().equals(first.id())) {
            throw ErrorCode.NOT_FOUND.error("Cannot write: the table was dropped and made again. Make a new writer.");
        }
        return spec;
    }
}
