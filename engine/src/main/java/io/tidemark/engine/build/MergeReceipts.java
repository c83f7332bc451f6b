package io.tidemark.engine.build;

import io.tidemark.core.Envelope;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.Job;
import io.tidemark.format.part.HashPrefix;
import io.tidemark.format.run.Shard;
import io.tidemark.store.Slice;
import io.tidemark.store.WholeObjects;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.Segment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * A merging task leaves its result in the store too, so the next sequencer finds those that ended after a takeover.
 * A receipt that is missing or damaged, or whose shards are, costs only that task.
 *
 * <pre>receipt = Envelope("TMRC", 1) of smile(Shards)</pre>
 *
 * @param merge see {@link #nameOf}
 */
record MergeReceipts(Storage node, Job job, String merge) {

    private static final Envelope ENVELOPE = new Envelope("TMRC", 1);
    private static final int PARALLEL_READS = 32;
    private static final Duration PAUSE = Duration.ofMillis(1500);

    /** Together they last longer than a task. */
    private static final int LOOKS = 20;

    /** The task does not wait, since a fixed name cannot pass over a slow store. */
    static void leave(Storage node, String location, Shards result) {
        node.scheduler().start(() -> node.store().putIfAbsent(location, ENVELOPE.seal(Smile.write(result))));
    }

    /** Instants come again after a log is cut back or restored, so the name also says what is merged and where it is cut. */
    static String nameOf(Segment segment) {
        Segment.Cuts cuts = Objects.requireNonNull(segment.cuts());
        List<Slice> sources = segment.pieceRuns().stream()
                .flatMap(piece -> piece.shards().stream())
                .map(Shard::slice)
                .toList();
        return cuts.instant() + "-" + UUID.nameUUIDFromBytes(Smile.write(List.of(sources, cuts.points())));
    }

    static String locationOf(String prefix, String merge, int range) {
        return HashPrefix.tagged(prefix + merge + "-" + range + ".receipt");
    }

    String locationOf(int range) {
        return locationOf(job.output().prefix(), merge, range);
    }

    /** Completes the ranges whose receipts are there, or soon come. */
    void collect(Map<Integer, CompletableFuture<List<Shard>>> merged) {
        for (int look = 0; look < LOOKS && !job.failed(); look++) {
            List<Map.Entry<Integer, CompletableFuture<List<Shard>>>> open = merged.entrySet().stream()
                    .filter(range -> !range.getValue().isDone())
                    .toList();
            if (open.isEmpty()) {
                return;
            }
            node.scheduler()
                    .map(open, PARALLEL_READS, range -> read(range.getKey()).map(range.getValue()::complete));
            node.scheduler().sleep(PAUSE);
        }
    }

    private Optional<List<Shard>> read(int range) {
        String location = locationOf(range);
        try {
            if (node.store().stat(location).isEmpty()) {
                return Optional.empty();
            }
            ByteBuffer body = ENVELOPE.open(node.store().get(location), location);
            byte[] encoded = new byte[body.remaining()];
            body.get(encoded);
            Shards merged = Smile.read(encoded, Shards.class);
            return WholeObjects.firstFlaw(node.store(), node.scheduler(), merged.slices())
                            .isEmpty()
                    ? Optional.of(merged.list())
                    : Optional.empty();
        } catch (TidemarkException unusable) {
            return Optional.empty();
        }
    }
}
