package io.tidemark.simulation.check;

import io.tidemark.format.run.Shard;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Peaks;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import io.tidemark.timeline.state.VectorRef;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The objects that a state reads, worked out apart from the product's own idea of garbage. */
final class NeededObjects {
    private NeededObjects() {}

    static Set<String> of(TableState state) {
        Set<String> needed = new LinkedHashSet<>();
        if (state.header().dropped()) {
            return needed;
        }
        Consumer<String> needWithTwin = location -> needed.addAll(List.of(location, location + ".twin"));
        for (DataFile file : state.files().all().toList()) {
            if (file.removedAt() > state.horizon()) {
                needed.add(file.source().location());
                if (file.vector() instanceof VectorRef vector) {
                    needWithTwin.accept(vector.slice().location());
                }
            }
        }
        for (TailCommit commit : state.tail().commits().values()) {
            commit.parts().forEach(keys -> needed.add(keys.slice().location()));
        }
        for (PartKeys part : TailCommit.partsOf(state.tail().commits().values())) {
            String location = part.keys().slice().location();
            // The file of a retained commit is retained too, so these are deletes.
            if (location.contains("/work/")
                    || (part.instant() > state.horizon() && state.files().addedBy(part) == null)) {
                needWithTwin.accept(location);
            }
        }
        state.tail()
                .log()
                .runs()
                .values()
                .forEach(run -> run.shards()
                        .forEach(shard -> needWithTwin.accept(shard.slice().location())));
        state.ledger().runs().forEach(receipts -> needed.add(receipts.location()));
        state.ledger().runsOfRecent().forEach(receipts -> needWithTwin.accept(receipts.location()));
        state.tail().ranks().markers().values().stream()
                .flatMap(run -> Stream.ofNullable(run.location()))
                .forEach(needWithTwin);
        if (state.tail().ranks().peaks() instanceof Peaks peaks && peaks.run().location() instanceof String location) {
            needWithTwin.accept(location);
        }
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
