package io.tidemark.engine.liveness;

import io.tidemark.core.CacheKey;
import io.tidemark.format.schema.Column;
import io.tidemark.format.sort.Strides;
import io.tidemark.format.tail.KeyGroup;
import io.tidemark.format.tail.KeySource;
import io.tidemark.format.tail.PackedKeys;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.tail.TailIndex;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** A stretch of the tail, loaded for checking whole files. The tasks that a worker gets of one job share it. */
public record BulkTail(TailIndex index, LongPredicate repeats, KeySource keys) {
    /** Commits are immutable and a stretch has consecutive ones, so the first and the last name them all. */
    private record Stretch(PartKeys origin, PartKeys last) implements CacheKey {}

    /** Does some work with the rule for live rows that these keys make. */
    public static <R> R apply(
            Readers readers, List<Column> keyColumns, List<KeyGroup> groups, Function<Liveness, R> work) {
        if (groups.isEmpty()) {
            return work.apply(new Liveness(readers, keyColumns, TailIndex.EMPTY, 0));
        }
        PartKeys last = groups.getLast().last();
        return readers.cache()
                .forJobs()
                .with(
                        new Stretch(groups.getFirst().first(), last),
                        PackedKeys.bytesOf(groups),
                        budgetBytes -> load(readers, groups, budgetBytes),
                        tail -> work.apply(new Liveness(
                                readers, keyColumns, tail.index, tail.repeats, tail.keys, last.instant())));
    }

    private static BulkTail load(Readers readers, List<KeyGroup> groups, long budgetBytes) {
        TailIndex index = readers.tailLoader().load(groups);
        Strides strides = new Strides(readers.scheduler()::giveWay);
        return new BulkTail(
                index.withFilter(strides),
                index.repeats(strides),
                new PackedKeys(groups, budgetBytes, readers.keySets(), readers.scheduler()));
    }
}
