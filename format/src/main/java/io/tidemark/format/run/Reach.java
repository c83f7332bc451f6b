package io.tidemark.format.run;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tells from directories alone how far a read of some blocks gets, so that an answer in key order can go in steps. */
final class Reach {
    private Reach() {}

    /** A key above the spans' start that lies about that many blocks into them, or null if they have no more. */
    static byte @Nullable [] keyAfter(int blocks, Run run, List<Span> spans, Function<Shard, Directory> open) {
        int left = blocks;
        for (Shard shard : run.shards()) {
            List<Span> touching = touching(spans, shard);
            if (touching.isEmpty() || shard.entries() == 0) {
                continue;
            }
            Directory directory = open.apply(shard);
            int counted = 0;
            for (Span span : touching) {
                int first = Math.max(counted, directory.firstBlockFrom(span.from()));
                counted = Math.max(first, directory.endBlockBefore(span.to()));
                if (counted - first > left
                        && directory.floor(first + left).compareTo(spans.get(0).from()) > 0) {
                    return directory.floor(first + left).key();
                }
                left = Math.max(0, left - (counted - first));
            }
        }
        return null;
    }

    /** A key below the spans' end that lies about that many blocks before it, or null if they have no more. */
    static byte @Nullable [] keyBefore(int blocks, Run run, List<Span> spans, Function<Shard, Directory> open) {
        int left = blocks;
        for (int number = run.shards().size() - 1; number >= 0; number--) {
            Shard shard = run.shards().get(number);
            List<Span> touching = touching(spans, shard);
            if (touching.isEmpty() || shard.entries() == 0) {
                continue;
            }
            Directory directory = open.apply(shard);
            int counted = directory.blocks();
            for (int span = touching.size() - 1; span >= 0; span--) {
                int end = Math.min(
                        counted, directory.endBlockBefore(touching.get(span).to()));
                counted = Math.min(
                        end, directory.firstBlockFrom(touching.get(span).from()));
                if (end - counted > left) {
                    return directory.floor(end - Math.max(1, left)).key();
                }
                left -= end - counted;
            }
        }
        return null;
    }

    private static List<Span> touching(List<Span> spans, Shard shard) {
        return spans.subList(
                Search.first(0, spans.size(), span -> spans.get(span).endsAfter(shard.first())),
                Search.first(0, spans.size(), span -> spans.get(span).from().compareTo(shard.last()) > 0));
    }
}
