package io.tidemark.simulation.check;

import io.tidemark.format.run.Shard;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.VectorRef;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** The objects that a state reads, worked out apart from the product's own idea of garbage. */
final class NeededObjects {
    private NeededObjects() {}

    static Set<String> of(TableState state) {
        Set<String> needed = new LinkedHashSet<>();
        if (state.header().dropped()) {
            return needed;
        }
        for (DataFile file : state.files().all().toList()) {
            if (file.removedAt() > state.horizon()) {
                needed.add(file.source().location());
                if (file.vector() instanceof VectorRef vector) {
                    needed.add(vector.slice().location());
                }
            }
        }
        for (TailCommit commit : state.tail().commits().values()) {
            commit.parts().forEach(keys -> needed.add(keys.slice().location()));
        }
        state.tail()
                .log()
                .runs()
                .values()
                .forEach(run ->
                        run.shards().forEach(shard -> needed.add(shard.slice().location())));
        state.ledger().runs().forEach(receipts -> needed.add(receipts.location()));
        Consumer<Shard> need = shard -> needed.add(shard.slice().location());
        for (Index index : state.indexes().values()) {
            index.coverage()
                    .runs()
                    .values()
                    .forEach(stored -> stored.run().shards().forEach(need));
            index.coverage().merges().values().forEach(merge -> merge.shards().forEach(need));
            index.backfill()
                    .segments()
                    .values()
                    .forEach(segment -> segment.shards().forEach(need));
        }
        return needed;
    }
}
