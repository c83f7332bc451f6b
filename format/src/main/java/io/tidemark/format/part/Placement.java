package io.tidemark.format.part;

import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Twins;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Chooses the name of a part, and so its stores. A part that is still in memory moves on if one of them limps. */
record Placement(ObjectStore store, Scheduler scheduler, PartKind kind) {
    private static final int ATTEMPTS = 3;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    UploadName choose(TableSpec table) {
        TablePaths paths = new TablePaths(table.id());
        return store.health()
                .choose(
                        () -> new UploadName(table.instant(), scheduler.uniqueName()),
                        name -> Stream.concat(
                                        copiesOf(paths.upload(name, "part"), table).stream(),
                                        kind.deletes() ? Stream.empty() : Stream.of(paths.upload(name, "parquet")))
                                .toList());
    }

    /** Returns the token whose objects are all stored. Those of an abandoned attempt are garbage, as any uncommitted part is. */
    PartToken put(TableSpec table, PartToken first, byte[] data, byte[] sidecar) {
        PartToken token = first;
        for (int attempt = 1; !tryPut(table, token, data, sidecar, attempt == ATTEMPTS); attempt++) {
            token = new PartToken(table.id(), choose(table), first.dataSize(), first.sidecarSize());
        }
        return token;
    }

    /** For a part whose data file, if any, is stored apart. */
    void putSidecar(TableSpec table, PartToken token, byte[] sidecar) {
        scheduler.map(copiesOf(token.sidecarLocation(), table), 2, location -> {
            store.put(location, sidecar);
            return location;
        });
    }

    private List<String> copiesOf(String sidecar, TableSpec table) {
        if (kind.deletes()) {
            return List.of(sidecar, Twins.of(sidecar));
        }
        return table.schema().keyed() ? Twins.ofKeysOfRows(store, sidecar) : List.of(sidecar);
    }

    private boolean tryPut(TableSpec table, PartToken token, byte[] data, byte[] sidecar, boolean last) {
        Map<String, CompletableFuture<?>> puts = new LinkedHashMap<>();
        copiesOf(token.sidecarLocation(), table)
                .forEach(location -> puts.put(location, scheduler.start(() -> store.put(location, sidecar))));
        if (token.dataSize() > 0) {
            puts.put(token.dataLocation(), scheduler.start(() -> store.put(token.dataLocation(), data)));
        }
        CompletableFuture<?> all = CompletableFuture.allOf(puts.values().toArray(CompletableFuture<?>[]::new));
        BooleanSupplier heldUp = () -> puts.entrySet().stream()
                .anyMatch(put -> (!put.getValue().isDone() || put.getValue().isCompletedExceptionally())
                        && store.health().shouldPassOver(put.getKey()));
        boolean done;
        do {
            done = scheduler.awaitDone(all, CHECK_INTERVAL);
            if (!last && heldUp.getAsBoolean()) {
                return false;
            }
        } while (!done);
        scheduler.await(all);
        return true;
    }
}
